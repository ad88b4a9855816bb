package check

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// audience is the honest peers' view of one item, at one instant.
type audience struct {
	peers     []viewer
	reachable int
	current   int     // of the reachable
	failing   int     // of the reachable: those that have no excuse, and are stale or lack the item
	levels    []level // in order of count, highest first
}

type viewer struct {
	out, excused bool
	// speaking says that its list counts. It is not stale, or is only doubting.
	speaking, doubting bool
	count              int
}

// level is how many reachable peers, not stale, list the item with one count.
type level struct{ count, peers int }

func (r *run) newAudience() *audience {
	return &audience{peers: make([]viewer, r.Header.Nodes), reachable: len(r.honest), failing: len(r.honest)}
}

func (a *audience) set(peer int, v viewer) {
	a.weigh(a.peers[peer], -1)
	a.peers[peer] = v
	a.weigh(v, +1)
}

func (a *audience) weigh(v viewer, by int) {
	if v.out {
		return
	}
	a.reachable += by
	if !v.excused && (!v.speaking || v.count <= 0) {
		a.failing += by
	}
	if !v.speaking {
		return
	}
	if !v.doubting {
		a.current += by
	}
	if v.count <= 0 {
		return
	}
	i, found := slices.BinarySearchFunc(a.levels, v.count, func(l level, count int) int { return count - l.count })
	if !found {
		a.levels = slices.Insert(a.levels, i, level{count: v.count})
	}
	if a.levels[i].peers += by; a.levels[i].peers == 0 {
		a.levels = slices.Delete(a.levels, i, i+1)
	}
}

func (a *audience) take(t turn) {
	v := a.peers[t.peer]
	switch t.kind {
	case leaves, returns:
		v.out = t.kind == leaves
	case excused, obliged:
		v.excused = t.kind == excused
	case speaks, doubts, falters:
		v.speaking, v.doubting = t.kind != falters, t.kind == doubts
	case forgets:
		v.count = 0
	}
	a.set(t.peer, v)
}

// agreed is the highest count that 95% of the reachable peers list the item
// with, or exceed. It is 0 if fewer than that list it.
func (a *audience) agreed() int {
	listing := 0
	for _, l := range a.levels {
		if listing += l.peers; listing*100 >= listingPercent*a.reachable {
			return l.count
		}
	}
	return 0
}

// audiencesBetween returns the audience of an item that nobody lists, before
// every so many turns. A replay starts from one of these, not from the run's start.
func (r *run) audiencesBetween() []*audience {
	a := r.newAudience()
	kept := []*audience{a.clone()}
	for i, t := range r.feed.turns {
		if a.take(t); (i+1)%r.Header.Nodes == 0 {
			kept = append(kept, a.clone())
		}
	}
	return kept
}

func (a *audience) clone() *audience {
	return &audience{slices.Clone(a.peers), a.reachable, a.current, a.failing, slices.Clone(a.levels)}
}

// replay plays an item's sightings up to a time. From the first sighting on, or
// sooner, it calls moved after each instant at which anything happened, until that returns false.
func (r *run) replay(item history.ItemID, until Time, moved func(Time, *audience) bool) *audience {
	return r.replayWith(item, nil, until, moved)
}

// replayWith also plays answers that called the item certified, each as a count of 1 at least.
func (r *run) replayWith(item history.ItemID, certified []*history.Answer, until Time, moved func(Time, *audience) bool) *audience {
	sightings, first := r.feed.sightings.of(item), until
	if len(certified) > 0 {
		first = min(first, certified[0].Received)
	}
	if len(sightings) > 0 {
		first = min(first, r.feed.lists[sightings[0].list].Received)
	}
	earlier, _ := slices.BinarySearchFunc(r.feed.turns, first, func(t turn, at Time) int { return cmp.Compare(t.at, at) })
	skipped := earlier / r.Header.Nodes
	a, turns := r.unlisted[skipped].clone(), r.feed.turns[skipped*r.Header.Nodes:]
	for {
		now := forever
		if len(turns) > 0 {
			now = turns[0].at
		}
		if len(sightings) > 0 {
			now = min(now, r.feed.lists[sightings[0].list].Received)
		}
		if len(certified) > 0 {
			now = min(now, certified[0].Received)
		}
		if now > until || now == forever {
			return a
		}
		for ; len(turns) > 0 && turns[0].at == now; turns = turns[1:] {
			a.take(turns[0])
		}
		for ; len(sightings) > 0 && r.feed.lists[sightings[0].list].Received == now; sightings = sightings[1:] {
			peer := r.feed.lists[sightings[0].list].Peer
			v := a.peers[peer]
			v.count = r.Entries[sightings[0].entry].Count
			a.set(peer, v)
		}
		for ; len(certified) > 0 && certified[0].Received == now; certified = certified[1:] {
			v := a.peers[certified[0].Peer]
			v.count = max(v.count, 1)
			a.set(certified[0].Peer, v)
		}
		if !moved(now, a) {
			return a
		}
	}
}

// agreement is an item's agreed count over time, as its changes in order.
type agreement []step

type step struct {
	at    Time
	count int
	held  bool // no more than 5% of the honest peers fail to list it without an excuse
}

// agreementOn ends once, at or after a time, the count has been enough and the
// item has then been held for an epoch: nothing later can bear on a duty.
func (r *run) agreementOn(item history.ItemID, after Time, enough int) agreement {
	steps, metAt := agreement{{at: -forever}}, forever
	r.replay(item, forever, func(now Time, a *audience) bool {
		if now > metAt+r.Header.Epoch {
			return false
		}
		s := step{now, a.agreed(), a.failing*100 <= (100-listingPercent)*len(r.eraAt(now).honest)}
		if last := steps[len(steps)-1]; s.count != last.count || s.held != last.held {
			steps = append(steps, s)
		}
		if !s.held {
			metAt = forever
		} else if now >= after && s.count >= enough {
			metAt = min(metAt, now)
		}
		return true
	})
	return steps
}

// lasts reports whether the item was listed at some instant from from to to, and
// then held for so long, or until the end of the watch.
func (ag agreement) lasts(from, to, length, watched Time) bool {
	since := forever
	for _, s := range ag.from(from) {
		switch {
		case since < forever && s.at >= min(since+length, watched):
			return true
		case !s.held:
			since = forever
		case s.count > 0 && s.at <= to:
			since = min(since, max(s.at, from))
		}
	}
	return since < forever
}

// from returns the step in force at t and those after it.
func (ag agreement) from(t Time) agreement {
	for len(ag) > 1 && ag[1].at <= t {
		ag = ag[1:]
	}
	return ag
}

// best is the highest count agreed at any instant from from to to.
func (ag agreement) best(from, to Time) int {
	best := 0
	for _, s := range ag.from(from) {
		if s.at <= to {
			best = max(best, s.count)
		}
	}
	return best
}

// listedAt is the first instant, from t on, at which the item was listed.
func (ag agreement) listedAt(t Time) (Time, bool) {
	for _, s := range ag.from(t) {
		if s.count > 0 {
			return max(s.at, t), true
		}
	}
	return 0, false
}
