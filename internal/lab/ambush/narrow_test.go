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

// Liars sign every listing, ahead of half of the honest jurors. They neither propose nor sign a recount.
func TestLiarsWhoSignOnlyListingsKeepNoCountLow(t *testing.T) {
	a := newArena(t, 34, 20*time.Second)
	recounts := map[[8]byte]bool{}
	a.Tap(func(from, _ roster.ID, m wire.Message) bool {
		switch {
		case scene.Proposals.Has(m):
			p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
			digest := p.Digest()
			recounts[[8]byte(digest[:])] = slices.ContainsFunc(p.Entries, func(e rules.Entry) bool { return e.Count > 4 })
			return !a.lies(from) || !recounts[[8]byte(digest[:])]
		case scene.Votes.Has(m) && recounts[[8]byte(m.Body)]:
			return !a.lies(from)
		}
		return !scene.Votes.Has(m) || slices.Index(a.honest, from) < len(a.honest)/2
	})
	item := a.item(evidence.Stamp)
	a.deliver(item, a.honest...)
	low := func(id roster.ID) bool {
		e, _ := a.peers[id].List().Lookup(item)
		return e.Count < len(a.honest)
	}
	a.await("every honest peer has the whole count", a.Genesis.Epoch, func() bool { return !slices.ContainsFunc(a.honest, low) })
}

// narrowTown has a jury of 48, of whose first 24 ranks 15 can certify alone. It has listed an item, and so is narrow.
func narrowTown(t *testing.T) (w *world, narrow, rest []roster.ID) {
	w = newTown(t, 96, time.Minute, func(s *roster.Sizes) { s.CommitteeSize, s.JurySize, s.NarrowSize = 12, 48, 24 })
	w.timeListing()
	return w, w.jury.Jurors[:w.jury.NarrowRanks], w.jury.Jurors[w.jury.NarrowRanks:]
}

// timeListing returns how long it takes all running peers to list a new item of eight holders, none of them a juror.
func (w *world) timeListing() (item evidence.Item, took time.Duration) {
	w.Helper()
	item, began := w.item(evidence.Stamp), w.elapsed
	w.deliver(item, w.others(8, w.jury.Jurors)...)
	w.await("a listing", params.Fresh, func() bool { return w.allCount(item, 4) })
	return item, w.elapsed - began
}

func (w *world) allCount(item evidence.Item, least int) bool {
	return !slices.ContainsFunc(w.peers, func(p *node) bool {
		e, _ := p.List().Certified(item)
		return !p.down && e.Count < least
	})
}

func TestTheRestOfAJuryIsSparedWhileItsNarrowPartWorks(t *testing.T) {
	w, _, rest := narrowTown(t)
	w.run(params.Fresh + params.Idle) // for the first item's recount
	w.Watch(scene.Proofs|scene.Proposals, scene.To(rest...)).MayBeIdle().Do(func(_, to roster.ID, m wire.Message) {
		t.Errorf("juror %d was sent a %v", to, m.Kind)
	})
	item, _ := w.timeListing()
	w.await("the count", 2*params.Fresh, func() bool { return w.allCount(item, 8) })
}

// One vote too few is left in the narrow part, and its lead is among those that go. Only the first item may wait for that.
func TestAJuryWidensWhenItsNarrowPartIsKnockedOut(t *testing.T) {
	w, narrow, _ := narrowTown(t)
	w.kill(append([]roster.ID{narrow[0]}, narrow[w.jury.NarrowQuorum():]...)...)
	first, took := w.timeListing()
	if _, next := w.timeListing(); took > 3*time.Second || next > time.Second {
		t.Errorf("the first item took %v, and the next %v", took, next)
	}
	w.await("the count", 2*params.Fresh, func() bool { return w.allCount(first, 8) })
}

// Liars are just over two fifths of the narrow part. They vote only while the whole jury is asked, and so have it narrow, and then fall short.
func TestLiarsMakeAJuryFallShortOnlyAFewTimesInAnEpoch(t *testing.T) {
	w, narrow, rest := narrowTown(t)
	liars, whole := narrow[w.jury.NarrowQuorum()-1:], map[[8]byte]time.Duration{}
	w.Watch(scene.Proposals).Do(func(_, to roster.ID, m wire.Message) {
		p := rulestest.Must(rules.ReadProposal(m.Period, m.Body))
		if digest := p.Digest(); to == rest[0] && w.wall().Sub(p.Time) <= params.Tick {
			whole[[8]byte(digest[:])] = w.elapsed
		}
	})
	w.Drop(scene.Votes, scene.From(liars...), scene.If(func(_, _ roster.ID, m wire.Message) bool { return whole[[8]byte(m.Body)] == 0 }))
	slow := 0
	for range 20 {
		if _, took := w.timeListing(); took > 3*time.Second {
			t.Errorf("an item took %v", took)
		} else if took > time.Second {
			slow++
		}
	}
	if slow == 0 || slow > 3 {
		t.Errorf("%d items took over a second", slow)
	}
}

// Both the narrow part and the whole are left one vote short.
func TestTheStandByListsForANarrowJuryThatIsKnockedOut(t *testing.T) {
	w, narrow, rest := narrowTown(t)
	left := w.jury.NarrowQuorum() - 1
	w.kill(slices.Concat(narrow[left:], rest[w.jury.Majority()-1-left:])...)
	item, _ := w.timeListing()
	w.await("the count", 2*params.Fresh, func() bool { return w.allCount(item, 8) })
}

// The lead stays, and sees the others' links close.
func TestALeadThatLosesItsNarrowQuorumAsksTheRestAtOnce(t *testing.T) {
	w, narrow, rest := narrowTown(t)
	w.kill(narrow[w.jury.NarrowQuorum()-1:]...)
	w.Watch(scene.Proposals, scene.To(rest[0])).Do(func(_, _ roster.ID, m wire.Message) {
		if waited := w.wall().Sub(rulestest.Must(rules.ReadProposal(m.Period, m.Body)).Time); waited > params.Tick {
			t.Errorf("the rest were asked after %v", waited)
		}
	})
	w.timeListing()
}

// The narrow part has its quorum only with jurors on starved machines, whose votes trickle in. The rest have time to spare.
func TestAJuryDoesNotWaitForTheLastFewOfItsNarrowPart(t *testing.T) {
	w, narrow, _ := narrowTown(t)
	quorum := w.jury.NarrowQuorum()
	w.Drop(scene.Votes, scene.From(narrow[quorum:]...))
	for i, id := range narrow[quorum-3 : quorum] {
		w.Delay(time.Duration(i+1)*600*time.Millisecond, scene.Votes, scene.From(id))
	}
	var total time.Duration
	for range 10 {
		_, took := w.timeListing()
		total += took
	}
	if total > 10*time.Second {
		t.Errorf("ten items took %v", total)
	}
}
