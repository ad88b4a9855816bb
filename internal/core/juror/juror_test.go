package juror_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/juror"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

var (
	network = roletest.Network
	jury    = network.Juries(roletest.FirstEpoch)[0]
)

// stage has a juror. Other jurors are named by their ranks. Package roletest has the shared verbs.
type stage struct {
	roletest.Stage
	j       *juror.Juror
	reaches int              // it has links to the ranks under this
	heard   []rules.Proposal // others'
	own     rules.Proposal   // its latest
	// showsMates has fetches from mates shown, which go on for as long as a proof is lacking.
	showsMates bool
	// toldUntil keeps a name that is told in several ticks running from being shown again.
	toldUntil map[gossip.ID]time.Duration
}

func begin() (*stage, transcript.Verbs) {
	s := &stage{reaches: len(jury.Jurors)}
	return s, s.Begin(jury.Jurors[0], s, transcript.Verbs{
		"rank": s.seat, "proof": s.proof, "proposal": s.proposal, "votes": s.votes, "update": s.update,
		"certified": s.certified, "copied": s.copied, "offer": s.offer, "announce": s.gossip(wire.Announce), "fetch": s.gossip(wire.Fetch),
		"mates": func(*transcript.Command) { s.showsMates = true },
		"links": func(c *transcript.Command) { s.reaches = c.Int("1", 0) },
		"jury": func(c *transcript.Command) {
			c.Printf("%d jurors; a majority is %d", len(jury.Jurors), jury.Majority())
		},
	})
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		_, verbs := begin()
		return verbs
	})
}

// Start makes a juror that has just seen an update, so that it does not begin by saying that the jury is idle.
func (s *stage) Start() {
	s.toldUntil = map[gossip.ID]time.Duration{}
	s.j = juror.New(s.Seat, jury, s.List, roletest.Book{}, s.Random, s.Now)
	s.j.TakeUpdate(s.Now, network.Update(network.Proposal(s.Now.Wall)))
}

// seat starts afresh as another rank.
func (s *stage) seat(c *transcript.Command) {
	s.Begin(jury.Jurors[c.Int("1", 0)], s, transcript.Verbs{})
}

func describe(entries []rules.Entry) string {
	if len(entries) == 0 {
		return "no entries"
	}
	var items, counts []int
	for _, e := range entries {
		items, counts = append(items, roletest.Number(e.Item)), append(counts, e.Count)
	}
	return fmt.Sprintf("item %s with count %s", transcript.List(items), transcript.List(counts))
}

func (s *stage) Tick() (lines []string) {
	out := s.j.Tick(s.Now, func(id roster.ID) bool { return slices.Index(jury.Jurors, id) < s.reaches })
	if out.Relink {
		lines = append(lines, "links to the whole jury")
	}
	var sent roletest.Groups
	for _, m := range out.Messages {
		switch rank := slices.Index(jury.Jurors, m.To); m.Kind {
		case wire.Announce:
			if news := slices.DeleteFunc(gossip.IDs(m), func(id gossip.ID) bool { return s.Now.Mono < s.toldUntil[id] }); len(news) > 0 {
				lines = append(lines, fmt.Sprintf("verified %d, and tells some mates", len(news)))
			}
			for _, id := range gossip.IDs(m) {
				s.toldUntil[id] = s.Now.Mono + 2*params.Tick
			}
		case wire.Fetch:
			if !s.Seat.Router.IsMate(m.To) || s.showsMates {
				sent.Add("fetch from rank", rank)
			}
		case wire.Request:
			sent.Add("requests item", roletest.Number(evidence.ReadItem(wire.NewReader(m.Body))))
		case wire.Proposal:
			s.own = rulestest.Must(rules.ReadProposal(m.Period, m.Body))
			what := describe(s.own.Entries)
			if s.own.Pulse {
				what += ", and a pulse"
			}
			sent.Add(fmt.Sprintf("proposal of %s; to ranks", what), rank)
		case wire.Vote:
			i := slices.IndexFunc(s.heard, func(p rules.Proposal) bool { return bytes.Equal(m.Body, vote(s.Seat.Self, p)) })
			sent.Add(fmt.Sprintf("vote for %s; to rank", describe(s.heard[i].Entries)), rank)
		}
	}
	for _, liar := range out.Liars {
		sent.Add(fmt.Sprintf("a false %v came from rank", liar.Kind), slices.Index(jury.Jurors, liar.Link))
	}
	lines = append(lines, sent.Lines(transcript.List)...)
	for _, u := range out.Certified {
		s.j.TakeUpdate(s.Now, u)
		lines = append(lines, fmt.Sprintf("update of %s, with %d votes", describe(u.Update().Entries), len(u.Update().Voters(jury))))
	}
	return lines
}

func from(c *transcript.Command) roster.ID { return jury.Jurors[c.Int("from", 50)] }

// proof ITEMS brings one for each, from rank from=N. The word "forged" makes one report of each false.
func (s *stage) proof(c *transcript.Command) {
	for _, e := range s.Entries(c) {
		p := network.Proof(e.Item, e.Count, e.CountedIn)
		if c.Word("2") == "forged" {
			p.Reports[1] = rulestest.Forged(p.Reports[1])
		}
		s.j.TakeProof(s.Now, from(c), network.Message(p, jury.Epoch), p)
	}
}

// offer ITEMS comes down a path for each.
func (s *stage) offer(c *transcript.Command) {
	for _, e := range s.Entries(c) {
		if s.requests(network.Proof(e.Item, e.Count, e.CountedIn)) {
			c.Printf("requests item %d", roletest.Number(e.Item))
		}
	}
}

func (s *stage) requests(p rules.Proof) bool {
	m := network.OfferOf(p, jury.Epoch)
	return len(s.j.TakeOffer(s.Now, m, rulestest.Must(network.ReadOffer(m)))) > 0
}

// proposal ITEMS comes from rank from=N, with the time now or dated=DURATION from now. The word "pulse" makes it one too.
func (s *stage) proposal(c *transcript.Command) {
	p := network.Proposal(s.Now.Wall.Add(c.Duration("dated", 0)), s.Entries(c)...)
	p.Period, p.Pulse = jury.Period, c.Word("2") == "pulse"
	s.heard = append(s.heard, p)
	s.j.TakeProposal(s.Now, from(c), p, false)
}

func vote(id roster.ID, p rules.Proposal) []byte {
	digest := p.Digest()
	return slices.Concat(digest[:8], network.Vote(id, p))
}

// votes RANKS come for the juror's latest proposal, true or "forged".
func (s *stage) votes(c *transcript.Command) {
	for _, rank := range c.Ints("1") {
		body := vote(jury.Jurors[rank], s.own)
		if c.Word("2") == "forged" {
			body[len(body)-1]++
		}
		s.j.TakeVote(jury.Jurors[rank], body)
	}
}

// update ITEMS has been certified by another proposer, with the time now or dated=DURATION from now.
func (s *stage) update(c *transcript.Command) {
	s.List.Add(s.Entries(c)...)
	s.j.TakeUpdate(s.Now, network.Update(network.Proposal(s.Now.Wall.Add(c.Duration("dated", 0)), s.Entries(c)...)))
}

// certified makes an update of the last proposal that came.
func (s *stage) certified(*transcript.Command) {
	p := s.heard[len(s.heard)-1]
	s.j.TakeUpdate(s.Now, network.Update(p))
	s.List.Add(p.Entries...)
}

// copied has the last proposal come again, from rank from=N.
func (s *stage) copied(c *transcript.Command) {
	s.j.TakeProposal(s.Now, from(c), s.heard[len(s.heard)-1], false)
}

func (s *stage) gossip(kind wire.Kind) func(*transcript.Command) {
	return func(c *transcript.Command) {
		var names []gossip.ID
		for _, e := range s.Entries(c) {
			names = append(names, juror.NameOf(jury.Epoch, e))
		}
		for _, m := range s.j.TakeGossip(s.Now, from(c), gossip.Names(kind, gossip.Proofs, jury.Period, names)) {
			c.Printf("%v of %s", m.Kind, roletest.Describe(rulestest.Must(network.ReadProof(m)).Reports))
		}
	}
}

func TestOneProposerGetsOnlySoManyVotes(t *testing.T) {
	const proposals = 100
	s, _ := begin()
	proof, votes := network.Proof(roletest.Item(1), 4, jury.Epoch), 0
	s.j.TakeProof(s.Now, 0, network.Message(proof, jury.Epoch), proof)
	for range proposals {
		s.Now.Time = s.Now.Add(time.Millisecond)
		s.j.TakeProposal(s.Now, jury.Jurors[0], network.Proposal(s.Now.Wall, network.EntryOf(proof)), false)
		for _, m := range s.j.Tick(s.Now, func(roster.ID) bool { return true }).Messages {
			if m.Kind == wire.Vote {
				votes++
			}
		}
	}
	if votes == 0 || votes > proposals/4 {
		t.Errorf("%d proposals in a tenth of a second got %d votes", proposals, votes)
	}
}

func TestARealItemOvertakesAQueueFullOfJunk(t *testing.T) {
	s, _ := begin()
	junk, full := 0, false
	for !full {
		for range 1000 {
			junk++
			p := network.Proof(rulestest.Item(junk), 4, jury.Epoch)
			s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		}
		s.Tick()
		full = s.j.Queues()[0].Dropped > 0
	}
	real := rules.Proof{Item: rulestest.Item(0), CountedIn: jury.Epoch, Reports: network.Reports(rulestest.Item(0), 8, jury.Epoch)[4:]}
	s.j.TakeProof(s.Now, 0, network.Message(real, jury.Epoch), real)
	s.Tick()
	fetch := gossip.Names(wire.Fetch, gossip.Proofs, jury.Period, []gossip.ID{juror.NameOf(jury.Epoch, network.EntryOf(real))})
	if len(s.j.TakeGossip(s.Now, jury.Jurors[1], fetch)) == 0 {
		t.Errorf("behind %d junk items, it is not verified in the next tick", junk)
	}
}

func TestAFullQueueRequestsOnlyProofsWithQuieterHolders(t *testing.T) {
	const length = 40
	s, _ := begin()
	junk := 1
	fill := func() {
		for dropped := s.j.Queues()[1].Dropped; s.j.Queues()[1].Dropped < dropped+4000; {
			junk++
			p := network.Proof(rulestest.Item(junk), length, jury.Epoch)
			s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		}
	}
	fill()
	s.Tick() // The junk's holders become loud.
	requests := func(item int, reports []evidence.Report) bool {
		fill()
		return s.requests(rules.Proof{Item: rulestest.Item(item), CountedIn: jury.Epoch, Reports: reports})
	}
	if !requests(0, network.Reports(rulestest.Item(0), 2*length, jury.Epoch)[length:]) {
		t.Error("a proof with quiet holders is not requested")
	}
	if requests(1, network.Reports(rulestest.Item(1), length, jury.Epoch)) {
		t.Error("one more proof with the junk's holders is requested")
	}
}

func TestCasesAreBounded(t *testing.T) {
	const length, perTick = 200, params.TickReports / 200
	s := &stage{reaches: len(jury.Jurors)}
	s.Begin(jury.Jurors[100], s, transcript.Verbs{})
	cases, item := func() int { return s.j.Queues()[2].Waiting }, 0
	for before := -1; cases() > before; s.Tick() {
		before = cases()
		for range perTick {
			item++
			p := network.Proof(rulestest.Item(item), length, jury.Epoch)
			s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		}
	}
	if bytes := cases() * length * evidence.Bytes; bytes < params.DocketBytes/4 || bytes > params.DocketBytes/2 {
		t.Errorf("it stops at %d cases, with %d bytes of evidence", cases(), bytes)
	}
}

func TestAnEarlierRankHoldsALaterOneBackOnce(t *testing.T) {
	// waits returns for how many ticks rank 3 waits, if rank 0 proposes the same entry in so many, from its own turn on.
	waits := func(proposals int) (ticks int) {
		s := &stage{reaches: len(jury.Jurors)}
		s.Begin(jury.Jurors[3], s, transcript.Verbs{})
		proof := network.Proof(roletest.Item(1), 4, jury.Epoch)
		s.j.TakeProof(s.Now, 0, network.Message(proof, jury.Epoch), proof)
		for ; len(s.own.Entries) == 0; ticks++ {
			if s.Now.Time = s.Now.Add(params.Tick); ticks >= int(params.Beat(1)/params.Tick) && len(s.heard) < proposals {
				s.heard = append(s.heard, network.Proposal(s.Now.Wall, network.EntryOf(proof)))
				s.j.TakeProposal(s.Now, jury.Jurors[0], s.heard[len(s.heard)-1], false)
			}
			s.Tick()
		}
		return ticks
	}
	if never, once, always := waits(0), waits(1), waits(20); once <= never || always != once {
		t.Errorf("it waits %d ticks after no proposal, %d after one, and %d after one in every tick", never, once, always)
	}
}

// A member sends a choice in place of an offer, and only a choice gets past liars who are loud at the jury.
func TestAStandByAtWorkAnswersAChoice(t *testing.T) {
	net := rulestest.New(200, func(s *roster.Sizes) { s.JurySize, s.Juries = 60, 1 })
	s, _ := begin()
	standBy := net.WithStandBy(jury.Epoch)[1]
	self := standBy.Jurors[0]
	j := juror.New(role.Seat{Rules: net.Version, Router: route.NewRouter(net.Layout, self), Self: self, Key: net.Key(self)}, standBy, s.List, roletest.Book{}, s.Random, s.Now)
	choice := rules.Offer{Entry: rules.Entry{Item: rulestest.Item(1), Count: 4, CountedIn: jury.Epoch}, Holders: net.Roster.IDs()[:8], Choice: true}
	for silent := range 2 {
		j.Silent = uint64(silent)
		if requests := len(j.TakeOffer(s.Now, net.PackOffer(choice, jury.Epoch), choice)); requests != silent {
			t.Errorf("with %d silent juries, the stand-by makes %d requests", silent, requests)
		}
	}
}

// The jury would refuse a proof of as many as its own version needs.
func TestAnOldJurorChoosesAsManyHoldersAsARaisedThresholdTakes(t *testing.T) {
	const raised = 30
	net := rulestest.New(200)
	next := net.Next(jury.Epoch+2, func(d *roster.Draft) {
		d.Sizes = net.Roster.Sizes
		d.Sizes.Need, d.Sizes.PopularPPM, d.Sizes.RarePPM = raised, 500_000, 100_000
	})
	net.Later = []*roster.Roster{next.Roster}
	s, _ := begin()
	old := net.Juries(next.Roster.FromEpoch)[0]
	self := old.Jurors[0]
	j := juror.New(role.Seat{Rules: net.Version, Router: route.NewRouter(net.Layout, self), Self: self, Key: net.Key(self)}, old, s.List, roletest.Book{}, s.Random, s.Now)
	entry := rules.Entry{Item: rulestest.Item(1), Count: net.Roster.Sizes.Threshold(), CountedIn: old.Epoch}
	choice := rules.Offer{Entry: entry, Holders: net.Roster.IDs()[:2*raised], Choice: true}
	requests := j.TakeOffer(s.Now, net.PackOffer(choice, old.Epoch), choice)
	if len(requests) != 1 {
		t.Fatalf("it makes %d requests", len(requests))
	}
	in := wire.NewReader(requests[0].Body)
	if evidence.ReadItem(in); len(rules.ReadHolders(in, rules.MaxChoice)) < raised {
		t.Errorf("it requests under %d holders", raised)
	}
}

func TestABusyJurorTellsFewMatesInATickAndManyOfEachProof(t *testing.T) {
	s := &stage{}
	s.Begin(jury.Jurors[100], s, transcript.Verbs{})
	first, toldOfFirst := juror.NameOf(jury.Epoch, rules.Entry{Item: rulestest.Item(0), Count: 4, CountedIn: jury.Epoch}), map[roster.ID]bool{}
	for item := range 20 {
		p, told := network.Proof(rulestest.Item(item), 4, jury.Epoch), map[roster.ID]bool{}
		s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		for _, m := range s.j.Tick(s.Now, func(roster.ID) bool { return true }).Messages {
			if told[m.To] = true; slices.Contains(gossip.IDs(m), first) {
				toldOfFirst[m.To] = true
			}
		}
		if len(told) > params.TellMates {
			t.Fatalf("one tick tells %d mates", len(told))
		}
	}
	if len(toldOfFirst) < 8 {
		t.Errorf("%d mates are told of a proof", len(toldOfFirst))
	}
}

// 1,000 peers make 120 recounts a second. A lead that proposes fewer never catches up, and members send them all again.
func TestAPressedLeadKeepsUpWithRecounts(t *testing.T) {
	const perTick, ticks = 6, 400
	s, _ := begin()
	s.Now.Pressed = true
	holders, listed := network.Roster.IDs(), 0
	for tick := range ticks + int(4*time.Second/params.Tick) {
		for i := tick * perTick; i < min(tick+1, ticks)*perTick; i++ {
			p := rules.Proof{Item: rulestest.Item(i), CountedIn: jury.Epoch}
			for _, holder := range holders[5*i%(len(holders)-5):][:5] {
				p.Reports = append(p.Reports, network.Report(p.Item, holder, jury.Epoch))
			}
			s.List.Add(rules.Entry{Item: p.Item, Count: 4, CountedIn: jury.Epoch})
			s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		}
		s.Now.Time = s.Now.Add(params.Tick)
		out := s.j.Tick(s.Now, func(roster.ID) bool { return true })
		for _, m := range out.Messages {
			if m.Kind == wire.Proposal {
				s.j.TakeVote(m.To, vote(m.To, rulestest.Must(rules.ReadProposal(m.Period, m.Body))))
			}
		}
		for _, u := range out.Certified {
			s.j.TakeUpdate(s.Now, u)
			listed += len(u.Update().Entries)
		}
	}
	if listed != perTick*ticks {
		t.Errorf("4 s after the last of %d recounts, %d are certified", perTick*ticks, listed)
	}
}

// Recounts must neither starve behind late listings and slow ballots, nor take more than was planned for them.
func TestAPressedLeadProposesRecountsAtThePlannedRate(t *testing.T) {
	s, _ := begin()
	s.Now.Pressed = true
	if proposed, planned := s.offerTooManyRecounts(4 * time.Second); 5*proposed < 4*planned || proposed > planned+rules.MaxEntries/2 {
		t.Errorf("it proposed %d recounts, where %d were planned", proposed, planned)
	}
}

func TestAPressedLeadWhoseListingsAreOnTimeWorksOffABacklog(t *testing.T) {
	s, _ := begin()
	s.Now.Pressed = true
	if proposed, planned := s.offerTooManyRecounts(time.Second); 10*proposed < 11*planned {
		t.Errorf("it proposed %d recounts, where %d were planned", proposed, planned)
	}
}

// offerTooManyRecounts brings a lead 220 a second, and 20 listings.
func (s *stage) offerTooManyRecounts(ballotTakes time.Duration) (proposed, planned int) {
	const seconds, perTick = 20, 12
	holders, votes := network.Roster.IDs(), map[time.Duration][]wire.Message{}
	for tick := range int(seconds * time.Second / params.Tick) {
		for i := tick * perTick; i < (tick+1)*perTick; i++ {
			p, count := rules.Proof{Item: rulestest.Item(i), CountedIn: jury.Epoch}, 4
			if i%perTick > 0 {
				s.List.Add(rules.Entry{Item: p.Item, Count: count, CountedIn: jury.Epoch})
				count++
			}
			for _, holder := range holders[5*i%(len(holders)-5):][:count] {
				p.Reports = append(p.Reports, network.Report(p.Item, holder, jury.Epoch))
			}
			s.j.TakeProof(s.Now, 0, network.Message(p, jury.Epoch), p)
		}
		s.Now.Time = s.Now.Add(params.Tick)
		for _, m := range votes[s.Now.Mono] {
			s.j.TakeVote(m.To, vote(m.To, rulestest.Must(rules.ReadProposal(m.Period, m.Body))))
		}
		out := s.j.Tick(s.Now, func(roster.ID) bool { return true })
		for _, m := range slices.DeleteFunc(out.Messages, func(m wire.Message) bool { return m.Kind != wire.Proposal }) {
			votes[s.Now.Mono+ballotTakes] = append(votes[s.Now.Mono+ballotTakes], m)
			if p := rulestest.Must(rules.ReadProposal(m.Period, m.Body)); m.To == s.Seat.Self && len(p.Entries) > 0 && p.Entries[0].Count > 4 {
				proposed += len(p.Entries)
			}
		}
		for _, u := range out.Certified {
			s.j.TakeUpdate(s.Now, u)
		}
	}
	return proposed, seconds * network.Roster.Sizes.PlannedListings
}

// A liar offers the same recount after an honest member, and never sends it.
func TestALaterOfferDoesNotKeepAnEarlierOneFromBeingRequested(t *testing.T) {
	t.Run("one liar", func(t *testing.T) { offerAfterAnHonestMember(t, 1) })
	t.Run("many", func(t *testing.T) { offerAfterAnHonestMember(t, 60) })
}

func offerAfterAnHonestMember(t *testing.T, liars int) {
	s := &stage{}
	s.Begin(jury.Jurors[100], s, transcript.Verbs{})
	proof := network.Proof(roletest.Item(1), 40, jury.Epoch)
	s.List.Add(rules.Entry{Item: proof.Item, Count: 4, CountedIn: jury.Epoch})
	var sent []wire.Message
	honest, path := roster.ID(1), 0
	if liars > 1 {
		path = s.Seat.Router.Place.Seat
		honest = network.Layout.At(network.Assign(proof.Item).Home, path)
	}
	for _, origin := range append([]roster.ID{honest}, lo.Without(network.Roster.IDs()[2:], honest)[:liars]...) {
		m := network.OfferOf(proof, jury.Epoch).Along(path, origin, s.Seat.Self)
		sent = append(sent, s.j.TakeOffer(s.Now, m, rulestest.Must(network.ReadOffer(m)))...)
	}
	s.j.TakeProposal(s.Now, jury.Jurors[0], network.Proposal(s.Now.Wall, network.EntryOf(proof)), false)
	for range params.BallotLife / params.Tick {
		s.Now.Time = s.Now.Add(params.Tick)
		sent = append(sent, s.j.Tick(s.Now, func(roster.ID) bool { return true }).Messages...)
	}
	var asked []roster.ID
	for _, m := range sent {
		if m.Kind == wire.Request {
			asked = append(asked, m.To)
		}
	}
	if !slices.Contains(asked, honest) {
		t.Errorf("peer %d has the proof, and in a ballot's life it asks only peers %v", honest, asked)
	}
}

// The proofs' holders are far too loud for the ration. One juror appeals for two of them at once, and another for a third.
func TestAFirstRankProposesOneAppealOfEachJurorApart(t *testing.T) {
	network := rulestest.NewDistrustful(sigtest.Backend{}, 48, func(s *roster.Sizes) { s.PlannedListings = 1 })
	jury, items := network.Juries(1)[0], 0
	self := jury.Jurors[0]
	seat := role.Seat{Rules: network.Version, Router: route.NewRouter(network.Layout, self), Self: self, Key: network.Key(self)}
	now := role.Moment{Time: clock.Time{Wall: network.Genesis.StartOf(1)}, Epoch: 1, Connected: true}
	j := juror.New(seat, jury, list.New(), roletest.Book{}, rand.New(rand.NewPCG(1, 1)), now)
	prove := func(holders int) rules.Proof {
		items++
		return network.Proof(rulestest.Must(evidence.NewItem(evidence.Claim, rulestest.Item(items).Fingerprint())), holders, 1)
	}
	var proposed []rules.Entry
	flood := func(length time.Duration) {
		for range length / params.Tick {
			for range 5 {
				junk := prove(20)
				j.TakeProof(now, jury.Jurors[40], network.Message(junk, 1), junk)
			}
			now.Time = now.Add(params.Tick)
			for _, m := range j.Tick(now, func(roster.ID) bool { return true }).Messages {
				if m.Kind == wire.Proposal && !m.Loud && m.To == jury.Jurors[1] {
					proposed = append(proposed, rulestest.Must(rules.ReadProposal(m.Period, m.Body)).Entries...)
				}
			}
		}
	}
	flood(20 * time.Second)
	var granted []rules.Entry
	for _, rank := range []int{20, 20, 21} {
		proof := prove(20)
		if entry := network.EntryOf(proof); j.TakeAppeal(now, jury.Jurors[rank], juror.NameOf(1, entry)) != nil {
			j.TakeProof(now, jury.Jurors[rank], network.Message(proof, 1), proof)
			granted = append(granted, entry)
		}
	}
	proposed = nil
	if flood(params.Stuck); len(granted) != 2 || !slices.Equal(proposed, granted) {
		t.Errorf("it fetched %d proofs, and proposed %d entries apart from the junk", len(granted), len(proposed))
	}
}

func TestAnOutrunJurorSendsForLoudProofsOnlyOnceTheirBallotWaits(t *testing.T) {
	for pressed, least := range map[bool]time.Duration{false: 0, true: params.BallotLife / 2} {
		s, _ := begin()
		s.Begin(jury.Jurors[50], s, transcript.Verbs{})
		s.Now.Pressed = pressed
		propose := func(number int) rules.Proposal {
			proof := network.Proof(rulestest.Item(number), network.Roster.Sizes.Need, jury.Epoch)
			p := network.Proposal(s.Now.Wall, network.EntryOf(proof))
			p.Period = jury.Period
			s.j.TakeProposal(s.Now, jury.Jurors[0], p, true)
			return p
		}
		s.j.TakeUpdate(s.Now, network.Update(propose(1)))
		propose(2)
		var waited time.Duration
		isFetch := func(m wire.Message) bool { return m.Kind == wire.Fetch }
		for waited < params.BallotLife && !slices.ContainsFunc(s.j.Tick(s.Now, func(roster.ID) bool { return true }).Messages, isFetch) {
			s.Now.Time, waited = s.Now.Add(params.Tick), waited+params.Tick
		}
		if waited < least || waited > least+3*params.BallotLife/10 {
			t.Errorf("pressed %v: it sent for the proof after %v", pressed, waited)
		}
	}
}
