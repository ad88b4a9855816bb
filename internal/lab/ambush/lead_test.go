package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// slowestListing gives four of some peers a new item in every other step, and returns the longest that one took to be certified.
func (a *world) slowestListing(d time.Duration, up []roster.ID, delivered func(evidence.Item)) (slowest time.Duration) {
	waiting, until := map[evidence.Item]time.Duration{}, a.elapsed+d
	a.await("every item is certified", d+params.Fresh, func() bool {
		if turn := int(a.elapsed / step); a.elapsed < until && turn%2 == 0 {
			item := a.item(evidence.Stamp)
			a.deliver(item, up[turn%(len(up)-4):][:4]...)
			waiting[item] = a.elapsed
			delivered(item)
		}
		for item, since := range waiting {
			if slowest = max(slowest, a.elapsed-since); a.certified(item, up...) {
				delete(waiting, item)
			}
		}
		return a.elapsed >= until && len(waiting) == 0
	})
	return slowest
}

// Every liar proposes each item as it comes, and keeps the votes. The honest lead dies, twice.
func TestRivalsGetNoVotesAndADeadLeadCostsOneWait(t *testing.T) {
	a := newArena(t, 34, 2*time.Minute)
	jury := a.Juries(1)[0]
	up := slices.DeleteFunc(slices.Clone(jury.Jurors), a.lies)
	rivalled, votes := map[[8]byte]bool{}, 0
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		if scene.Votes.Has(m) && !a.lies(from) && a.lies(to) && rivalled[[8]byte(m.Body)] {
			votes++
		}
		return !scene.Votes.Has(m) || !a.lies(to)
	})
	rival := func(item evidence.Item) {
		p := rules.Proposal{Period: a.Period(1), Time: a.wall(), Entries: []rules.Entry{{Item: item, Count: 4, CountedIn: 1}}}
		digest := p.Digest()
		rivalled[[8]byte(digest[:])] = true
		for _, liar := range a.liars {
			a.say(liar, wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}, up...)
		}
	}
	for deaths := range 3 {
		if slowest := a.slowestListing(3*time.Second, up, rival); slowest > 3*time.Second {
			t.Errorf("after %d deaths, a listing took %v", deaths, slowest)
		}
		votes = 0
		if slowest := a.slowestListing(3*time.Second, up, rival); slowest > time.Second || votes > 0 {
			t.Errorf("well after %d deaths, a listing took %v, and rivals had %d votes", deaths, slowest, votes)
		}
		a.kill(up[0])
		up = up[1:]
	}
}

// Honest ballots are slow, as on full machines, so something is always overdue. Every liar proposes one new item at a time, as often as it can.
func TestDawdlersCannotMultiplyUpdates(t *testing.T) {
	t.Parallel()
	s := &stage{world: found(t)}
	for rank, id := range s.jury.Jurors {
		if rank%3 == 1 {
			s.liars = append(s.liars, id)
		} else {
			s.honest = append(s.honest, id)
		}
	}
	s.begin()
	s.give(trace.Line{Attack: trace.Dawdle})
	s.Delay(time.Second, scene.Proposals, scene.From(s.honest...))
	const lasts = 15 * time.Second
	updates := map[[32]byte]bool{}
	s.Watch(scene.Updates, scene.To(s.honest[0])).Do(func(_, _ roster.ID, m wire.Message) {
		updates[rulestest.Must(rules.ReadUpdate(m)).Digest()] = true
	})
	s.acts = func() {
		for i := 0; i < 3 && s.elapsed < lasts+3*time.Second; i++ {
			s.deliver(s.item(evidence.Stamp), s.honest[s.items%(len(s.honest)-4):][:4]...)
		}
	}
	slowest := s.slowestListing(lasts, s.honest, func(evidence.Item) {})
	if perSecond := float64(len(updates)) / lasts.Seconds(); perSecond > 9 || slowest > 3*time.Second {
		t.Errorf("a peer took %.1f updates a second, and a listing took %v", perSecond, slowest)
	}
}

// staleInAMinute returns for how long a peer says stale of an item that nobody has.
func (w *world) staleInAMinute(id roster.ID, strike func()) (stale time.Duration) {
	rare := w.item(evidence.Stamp)
	w.during(time.Minute, func() {
		strike()
		stale += step * time.Duration(w.verdicts(rare, id)["stale"])
	})
	return stale
}

func TestPeersStayCurrentWithoutTheFirstProposersOfHeads(t *testing.T) {
	w := newTown(t, 36, 5*time.Minute)
	ranks := w.Witnesses(1).Jurors
	w.kill(ranks[:params.Proposers]...)
	w.run(10 * time.Second)
	if stale := w.staleInAMinute(ranks[len(ranks)-1], func() {}); stale > 5*time.Second {
		t.Errorf("with a third down, a peer is stale for %v of a minute", stale)
	}
}
