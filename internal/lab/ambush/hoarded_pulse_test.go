package ambush

import (
	"fmt"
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

// voteOnlyForPulses returns a tap under which the liars propose nothing else either.
func (a *world) voteOnlyForPulses() func(from, to roster.ID, m wire.Message) bool {
	empty := map[[8]byte]bool{}
	return func(from, _ roster.ID, m wire.Message) bool {
		if scene.Proposals.Has(m) {
			p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
			digest := p.Digest()
			empty[[8]byte(digest[:])] = p.IsPulse()
			return !a.lies(from) || p.IsPulse()
		}
		return !scene.Votes.Has(m) || !a.lies(from) || empty[[8]byte(m.Body)]
	}
}

// lastDenial returns how far into a stretch of time some peer last said that an item is not popular.
func (a *world) lastDenial(d time.Duration, item evidence.Item, ids []roster.ID, strike func()) (last time.Duration) {
	began := a.elapsed
	a.within(d, func() bool {
		if strike(); a.verdicts(item, ids...)["not_popular"] > 0 {
			last = a.elapsed - began
		}
		return false
	})
	return last
}

// Honest jurors are no majority. A liar keeps the last pulse that they voted for, and lets it out once
// every peer is stale. That looks like the end of a stall, after which a juror's waits begin again.
func TestALatePulseGivesAJuryThatListsNothingNoFreshStart(t *testing.T) {
	a := newArena(t, 34, 2*time.Minute)
	up := a.honest[:len(a.peers)/2]
	a.kill(a.honest[len(up):]...)
	jury := a.Juries(1)[0]
	liar := jury.Jurors[slices.IndexFunc(jury.Jurors, a.lies)]
	var hoard *rules.Proposal
	asked, votes, stall := map[[8]byte]rules.Proposal{}, map[[8]byte]int{}, a.voteOnlyForPulses()
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		if scene.Votes.Has(m) && to == liar && !a.lies(from) {
			name := [8]byte(m.Body)
			if p, own := asked[name]; own {
				if votes[name]++; votes[name]+len(a.liars) == jury.Majority() {
					hoard = &p
				}
			}
		}
		return stall(from, to, m)
	})
	item := a.item(evidence.Stamp)
	a.run(12 * time.Second)
	a.deliver(item, up...)
	last := a.lastDenial(90*time.Second, item, up, func() {
		if a.elapsed%(time.Second/2) == 0 {
			p := rules.Proposal{Period: a.Period(1), Time: a.wall().Add(3 * time.Second)}
			digest := p.Digest()
			asked[[8]byte(digest[:])] = p
			a.say(liar, wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}, up...)
		}
		if hoard != nil && a.countStale(up...) == len(up) {
			a.run(step)
			a.say(liar, a.Update(*hoard).Update().Message(), a.Roster.IDs()...)
			hoard = nil
		}
	})
	if last > 3*params.Fresh {
		t.Errorf("some peer denied the item %v after all had it", last)
	}
}

// A sixth of each jury and of each stand-by gives no votes, so the honest are no majority in either.
func TestAStandByThatListsNothingKeepsNoPeerCurrent(t *testing.T) {
	a := newArena(t, 72, 20*time.Second, func(s *roster.Sizes) { s.CommitteeSize, s.JurySize = 12, 24 })
	stall := a.voteOnlyForPulses()
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		if scene.Votes.Has(m) && !a.lies(from) {
			for _, jury := range a.WithStandBy(m.Epoch) {
				if honest := slices.DeleteFunc(slices.Clone(jury.Jurors), a.lies); slices.Index(honest, from) >= jury.Majority()-2 {
					return false
				}
			}
		}
		return stall(from, to, m)
	})
	item := a.item(evidence.Stamp)
	a.run(2 * time.Second)
	a.deliver(item, a.honest...)
	last := a.lastDenial(3*a.Genesis.Epoch-a.elapsed, item, a.honest, func() {})
	if last > params.Stuck+params.Fresh+time.Second/2 {
		t.Errorf("some peer denied the item %v after all had it", last)
	}
}

// An update's only entry is about to expire. Late ranks get it just before, and so are owed it. The rest get it just after.
func TestUpdatesShownAsTheirEntriesExpireMakeNobodyStale(t *testing.T) {
	a := newArena(t, 34, 30*time.Second)
	const certifiedIn, lastIn = 1 + rules.Window, 1 + rules.Retain
	a.run(a.Genesis.StartOf(lastIn+1).Sub(a.wall()) + 2*step)
	jurors := slices.DeleteFunc(slices.Clone(a.Juries(lastIn + 1)[0].Jurors), a.lies)
	a.mute(a.liars...)
	for range 2 * params.FetchWindow {
		entry := rules.Entry{Item: a.item(evidence.Stamp), Count: 4, CountedIn: 1}
		p := rules.Proposal{Period: a.Period(certifiedIn), Time: a.Genesis.StartOf(certifiedIn), Entries: []rules.Entry{entry}}
		a.say(a.liars[0], a.Update(p).Update().Message(), jurors[len(jurors)-8:]...)
	}
	if a.within(a.Genesis.Epoch, func() bool { return a.countStale(a.honest...) > 0 }) {
		a.run(5 * time.Second)
		t.Errorf("at %v, %d of %d honest peers are stale", a.elapsed, a.countStale(a.honest...), len(a.honest))
	}
}

// The item comes at some time before an epoch ends. The liars vote for pulses, and perhaps for items of their own.
func TestANewJuryGivesAStallNoFreshStart(t *testing.T) {
	const epoch, way = time.Minute, time.Second / 2
	for _, tc := range []struct {
		before  time.Duration
		others  bool
		showsIn time.Duration
	}{
		{time.Second / 2, false, params.Stuck + params.Fresh},
		{2 * time.Second, false, params.Stuck + params.Fresh},
		{4 * time.Second, false, params.Stuck + params.Fresh},
		{7 * time.Second, false, params.Stuck + params.Fresh},
		{7 * time.Second, true, 3 * params.Fresh},
		{10 * time.Second, true, 3 * params.Fresh},
	} {
		t.Run(fmt.Sprintf("%v before, others listed: %v", tc.before, tc.others), func(t *testing.T) {
			a := newArena(t, 34, epoch)
			a.run(epoch - a.elapsed - tc.before)
			up := a.honest[:len(a.peers)/2]
			a.kill(a.honest[len(up):]...)
			item := a.item(evidence.Stamp)
			a.Tap(a.voteForAllBut(item))
			a.deliver(item, up...)
			last := a.lastDenial(40*time.Second, item, up, func() {
				if tc.others && a.elapsed%(2*time.Second) == 0 {
					a.deliver(a.item(evidence.Claim), a.liars...)
				}
			})
			if last > tc.showsIn+way {
				t.Errorf("some peer denied the item %v after all had it", last)
			}
			a.LiftAll()
			if !a.within(epoch, func() bool { return a.flagged(item, up...) }) {
				t.Errorf("with the liars' votes, the peers say %v", a.verdicts(item, up...))
			}
		})
	}
}

// voteForAllBut returns a tap under which the liars neither propose an item nor vote for it.
func (a *world) voteForAllBut(item evidence.Item) func(from, to roster.ID, m wire.Message) bool {
	return a.voteUnless(func(e rules.Entry) bool { return e.Item == item })
}

func (a *world) voteUnless(buried func(rules.Entry) bool) func(from, to roster.ID, m wire.Message) bool {
	wanted := map[[8]byte]bool{}
	return func(from, _ roster.ID, m wire.Message) bool {
		if scene.Proposals.Has(m) {
			p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
			digest := p.Digest()
			wanted[[8]byte(digest[:])] = !slices.ContainsFunc(p.Entries, buried)
			return !a.lies(from) || wanted[[8]byte(digest[:])]
		}
		return !scene.Votes.Has(m) || !a.lies(from) || wanted[[8]byte(m.Body)]
	}
}
