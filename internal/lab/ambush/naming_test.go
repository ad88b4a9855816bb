package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// siege is a network whose first eleven ranks but one lie. They send nothing but heartbeats, and what the test says for them.
type siege struct {
	*world
	crew, honest []roster.ID // by rank
	votes        *scene.Rule // that the crew has been sent
}

func besiege(t *testing.T) *siege {
	s := &siege{world: start(t)}
	s.crew = slices.Concat(s.jury.Jurors[:4], s.jury.Jurors[5:12])
	s.honest = slices.Concat(s.jury.Jurors[4:5], s.jury.Jurors[12:])
	s.votes = s.Watch(scene.Votes|scene.HeadVotes, scene.From(s.honest...), scene.To(s.crew...)).MayBeIdle()
	s.mute(s.crew...)
	s.run(10 * time.Second)
	return s
}

func (s *siege) entry() rules.Entry {
	return rules.Entry{Item: s.item(evidence.Stamp, 0), Count: 4, CountedIn: epoch}
}

// hoarded returns an update that was certified a while ago.
func (s *siege) hoarded(ago time.Duration, entries ...rules.Entry) rules.Update {
	return s.Update(rules.Proposal{Period: s.Period(epoch), Time: s.wall().Add(-ago), Entries: entries}).Update()
}

// head returns a firm one that the first rank proposes. The jury is all the witnesses, and ranks them alike.
func (s *siege) head(named ...rules.Update) rules.Proposal {
	p := s.Head(rules.FirmHead, s.wall())
	for _, u := range named {
		p.Names = append(p.Names, u.Name())
	}
	return p
}

// ask has the first rank propose a head twice a second, and returns how many honest votes it gets.
// The head's past is true, and its parent is recent but covers nothing. So only its other names can cost it a vote.
func (s *siege) ask(d time.Duration, named ...rules.Update) int {
	return s.askFor(d, func() rules.Proposal { return s.child(s.parent(5*time.Second), named...) })
}

func (s *siege) askFor(d time.Duration, head func() rules.Proposal) int {
	s.votes.Count = 0
	for range 2 * d / time.Second {
		s.say(s.crew[0], s.proposed(head()), s.honest...)
		s.run(time.Second / 2)
	}
	return s.votes.Count
}

// parent shows the honest peers a certified head of a while ago, which has a past and names nothing.
func (s *siege) parent(ago time.Duration) rules.Update {
	p := s.Head(rules.BareHead, s.wall().Add(-ago))
	p.Past, _ = rules.Sum(nil, nil, p.Time)
	u := s.Update(p).Update()
	s.say(s.crew[0], u.Message(), s.honest...)
	return u
}

func (s *siege) child(parent rules.Update, named ...rules.Update) rules.Proposal {
	head := s.head(append(named, parent)...)
	var refs []rules.Ref
	for _, u := range named {
		refs = append(refs, rules.SummaryOf(u.Proposal, s.peers[s.honest[0]].List().Bars()).Ref())
	}
	head.Past, _ = rules.Sum(parent.Past, refs, head.Time)
	return head
}

// withstand fails if an honest peer is ever stale.
func (s *siege) withstand(d time.Duration, strike func()) {
	s.Helper()
	s.during(d, func() {
		strike()
		if i := slices.IndexFunc(s.honest, s.stale); i >= 0 {
			s.Fatalf("at %v a peer is stale: %s", s.elapsed, s.peers[s.honest[i]].Standing().Stale(s.now(s.honest[i])))
		}
	})
}

func (s *siege) awaitCurrent(limit time.Duration) {
	s.Helper()
	s.await("every honest peer to be current", limit, func() bool { return !slices.ContainsFunc(s.honest, s.stale) })
}

func TestAHeadGetsNoVoteIfItLeavesOutOrMakesUp(t *testing.T) {
	s := besiege(t)
	u := s.hoarded(0, s.entry())
	s.say(s.crew[0], u.Message(), s.honest...)
	s.run(params.OweAfter + time.Second)
	if votes := s.ask(4 * time.Second); votes > 0 {
		t.Errorf("heads that leave an update out got %d votes", votes)
	}
	if votes := s.ask(4*time.Second, u, s.hoarded(0, s.entry())); votes > 0 {
		t.Errorf("heads that name what nobody has got %d votes", votes)
	}
	if s.ask(4*time.Second, u) == 0 {
		t.Error("true heads got none")
	}
}

// Or it could let peers deny an entry for 25 s, and not 21.
func TestAHeadThatIsDatedAheadMustCoverMore(t *testing.T) {
	s := besiege(t)
	s.Drop(scene.Heads, scene.From(s.honest...)) // Once a head has named the update, none may leave it out.
	s.say(s.crew[0], s.hoarded(0, s.entry()).Message(), s.honest...)
	s.run(params.OweAfter - 3*time.Second)
	votes := func(ahead time.Duration) int {
		return s.askFor(time.Second/2, func() rules.Proposal {
			head := s.child(s.parent(0))
			head.Time = head.Time.Add(ahead)
			return head
		})
	}
	if ahead, timely := votes(3500*time.Millisecond), votes(0); ahead > 0 || timely == 0 {
		t.Errorf("of two heads that leave a recent update out, the one dated ahead got %d votes, and the other %d", ahead, timely)
	}
}

// It takes a captured jury, or the loss of every copy of an update.
func TestACertifiedHeadThatNamesNothingRealMakesNobodyStale(t *testing.T) {
	s := besiege(t)
	s.withstand(30*time.Second, func() {
		if s.elapsed%time.Second < step {
			s.say(s.crew[0], s.Update(s.head(s.hoarded(0, s.entry()))).Update().Message(), s.honest...)
		}
	})
}

// Each is shown to the one early honest proposer, or to a few late ranks, or is one of two with the same entry.
func TestHoardsShownToSomeJurorsMakeNobodyStale(t *testing.T) {
	s := besiege(t)
	s.withstand(40*time.Second, func() {
		s.say(s.crew[0], s.hoarded(params.Fresh, s.entry()).Message(), s.honest[0])
		s.say(s.crew[1], s.hoarded(params.Fresh, s.entry()).Message(), s.honest[16:]...)
		twin := s.entry()
		x, y := s.hoarded(params.Fresh, twin), s.hoarded(params.Fresh+time.Millisecond, twin)
		s.say(s.crew[2], x.Message(), s.honest[:11]...)
		s.say(s.crew[2], y.Message(), s.honest[11:]...)
		if s.elapsed%time.Second < step { // Each half is also shown an old head of its own twin.
			for i, u := range []rules.Update{x, y} {
				head := s.head(u)
				head.Time = u.Time
				s.say(s.crew[3], s.Update(head).Update().Message(), s.honest[11*i:11*i+11]...)
			}
		}
	})
	s.boot(s.honest[0])
	s.awaitCurrent(10 * time.Second)
}

func TestAnUpdateThatAddsNothingIsServedOnceAHeadNamesIt(t *testing.T) {
	s := besiege(t)
	e := s.entry()
	s.say(s.crew[0], s.hoarded(0, e).Message(), s.honest...)
	s.run(params.OweAfter)
	useless, news := s.hoarded(params.Fresh, e), s.hoarded(0, s.entry())
	for _, u := range []rules.Update{useless, news, s.Update(s.head(useless, news)).Update()} {
		s.say(s.crew[0], u.Message(), s.honest...)
		s.run(step)
	}
	for _, id := range s.honest { // In the end no peer has the copy that it was given.
		s.boot(id)
		s.awaitCurrent(10 * time.Second)
	}
}

// Or liars could gather such heads for twenty minutes, and then have every peer fetch all that they name at once.
func TestWhatAVotedHeadNamesSpreadsAtOnce(t *testing.T) {
	s := besiege(t)
	e := s.entry()
	first := s.hoarded(0, e)
	s.say(s.crew[0], first.Message(), s.honest...)
	s.run(params.OweAfter)
	useless, fetched := s.hoarded(params.Fresh, e), false
	s.Watch(scene.To(s.honest[0])).Do(func(_, _ roster.ID, m wire.Message) {
		fetched = fetched || slices.Equal(m.Body, useless.Message().Body)
	})
	s.say(s.crew[0], useless.Message(), s.honest[12:]...)
	if s.run(4 * time.Second); fetched {
		t.Fatal("it spread before any head named it")
	}
	if votes := s.ask(6*time.Second, first, useless); votes == 0 || !fetched {
		t.Errorf("the heads got %d votes; what they name has spread: %v", votes, fetched)
	}
}

func TestMoreUpdatesThanAHeadCanNameAreWorkedOff(t *testing.T) {
	s := besiege(t)
	stale := 0
	for i := range 4 * rules.MaxNames {
		if s.say(s.crew[i%len(s.crew)], s.hoarded(params.Fresh, s.entry()).Message(), s.honest...); i%32 == 0 {
			s.run(step)
		}
	}
	s.during(25*time.Second, func() {
		if slices.ContainsFunc(s.honest, s.stale) {
			stale++
		}
	})
	if time.Duration(stale)*step > 5*time.Second {
		t.Errorf("some peer was stale for %v", time.Duration(stale)*step)
	}
}

// With the liars, seven wiped jurors would be a majority that knows of no update.
func TestWipedWitnessesVoteForNoHeadThatLeavesOut(t *testing.T) {
	s := besiege(t)
	s.say(s.crew[0], s.hoarded(0, s.entry()).Message(), s.honest...)
	s.run(params.OweAfter + time.Second)
	for _, id := range s.honest[16:] {
		s.boot(id)
	}
	if votes := s.ask(10 * time.Second); votes > 0 {
		t.Errorf("heads that leave an update out got %d votes", votes)
	}
}

// The proof goes only to late ranks, and their mates are not told of it. They are too many for a pulse to do without.
func TestAProofShownToLateRanksMakesNobodyStale(t *testing.T) {
	s := besiege(t)
	late := s.honest[13:]
	toldAt := s.elapsed + time.Second + params.Tick
	s.Drop(scene.Announcements, scene.OfProofs, s.before(&toldAt))
	s.withstand(30*time.Second, func() {
		if s.elapsed%(5*time.Second) < step {
			toldAt = s.elapsed + time.Second + params.Tick
			s.say(s.crew[0], s.Message(s.proof(s.item(evidence.Stamp, 0), span(0, 4)), epoch), late...)
		}
	})
}

// The first rank asks in every tick, and shows nobody the updates that it gets. So each time, its proposal seems to be needed.
func TestARankThatHidesItsUpdatesGetsFewVotesForNothingNew(t *testing.T) {
	for _, what := range []string{"a pulse", "a head", "an entry"} {
		t.Run(what, func(t *testing.T) { hideUpdates(t, what) })
	}
}

func hideUpdates(t *testing.T, what string) {
	const lasting = 15 * time.Second
	s := besiege(t)
	proof := s.proof(s.item(evidence.Stamp, 0), span(0, 4))
	s.say(s.crew[0], s.Message(proof, epoch), s.honest...)
	s.run(3 * time.Second) // An honest rank has it listed.
	var honest rules.Proposal
	s.Tap(func(_, _ roster.ID, m wire.Message) bool {
		if scene.Heads.Has(m) {
			honest = headIn(m)
		}
		return what != "an entry" || !scene.Proposals.Has(m) || rulestest.Must(rules.ReadProposal(m.Period, m.Body)).IsPulse()
	})
	s.await("an honest head", 5*time.Second, func() bool { return len(honest.Names) > 0 })
	proof = s.proof(s.item(evidence.Stamp, 0), span(0, 4))
	if what == "an entry" {
		s.say(s.crew[0], s.Message(proof, epoch), s.honest...)
	}
	s.votes.Count = 0
	s.during(lasting, func() {
		if what == "a head" {
			head := s.Head(rules.FirmHead, s.wall(), honest.Names...)
			head.Past = honest.Past
			s.say(s.crew[0], s.proposed(head), s.honest...)
			return
		}
		p := rules.Proposal{Period: s.Period(epoch), Time: s.wall()}
		if what == "an entry" {
			p.Entries = []rules.Entry{s.EntryOf(proof)}
		}
		s.say(s.crew[0], s.message(wire.Proposal, p.Pack()), s.honest...)
	})
	if each := s.votes.Count / len(s.honest); each == 0 || each > int(lasting/time.Second) {
		t.Errorf("in %v each juror voted %d times for %s", lasting, each, what)
	}
}
