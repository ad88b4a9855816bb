package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// comeback is a peer that has become reachable again.
type comeback struct {
	peer int
	at   Time
}

func (c comeback) deadline() Time { return c.at + catchUpWithin }

// unhindered reports whether a peer had all its time to catch up: it stayed
// reachable and watched, in a working network, with most neighbours helping.
func (r *run) unhindered(c comeback) bool {
	hindered := func(ss spans) bool { return ss.touches(c.at, c.deadline()) }
	if r.feed.lastAsked[c.peer] < c.deadline() || hindered(r.reach.out[c.peer]) || hindered(r.reach.unchecked) {
		return false
	}
	helped := func(e *era) bool {
		neighbours, helping := e.neighbours[c.peer], 0
		for _, q := range neighbours {
			if r.attacking[q] > c.deadline() && !hindered(r.reach.out[q]) {
				helping++
			}
		}
		return len(neighbours) == 0 || 2*helping > len(neighbours)
	}
	return helped(r.eraAt(c.at)) && helped(r.eraAt(c.deadline()))
}

// stuck reports whether a peer stayed stale or silent with no excuse.
func (r *run) stuck(c comeback) bool {
	return r.feed.freshAgain(c.peer, c.at) > c.deadline() && r.unhindered(c)
}

// checkHeals checks that a peer that was cut off has the full list ten seconds after the heal.
func (r *run) checkHeals(res *Result) {
	var healed []comeback
	for _, s := range r.reach.splits {
		for _, p := range r.honest {
			if c := (comeback{p, s.maybe.To}); s.cutsOff(p) && r.unhindered(c) {
				healed = append(healed, c)
			}
		}
	}
	for _, p := range r.honest {
		for _, s := range r.reach.oneWay[p] {
			if c := (comeback{p, s.To}); r.unhindered(c) {
				healed = append(healed, c)
			}
		}
	}
	if len(healed) == 0 {
		return
	}
	shown := r.showings()
	res.Summary.Heals = len(healed)
	for _, violation := range each(len(healed), func(i int) string { return r.judgeHeal(healed[i], shown) }) {
		res.blame(Listed, violation)
	}
}

// judgeHeal takes as the full list all that any honest peer had shown by the
// heal, but for what a sound clock may have expired by the deadline.
func (r *run) judgeHeal(c comeback, shown []showing) string {
	healed := fmt.Sprintf("peer %d was cut off until %s, and at %s", c.peer, at(c.at), at(c.deadline()))
	if r.stuck(c) {
		return healed + " it had been stale or silent ever since"
	}
	has, epoch := r.listOf(c.peer, c.deadline()), r.epochAt(c.deadline()+clockBound)
	i := slices.IndexFunc(shown, func(s showing) bool {
		return s.first.Received <= c.at && !r.expired(s.Entry, epoch) && !standsFor(has[s.Item], s.Entry)
	})
	if i < 0 {
		return ""
	}
	s := shown[i]
	return fmt.Sprintf("%s its list had count %d for %s, which %s had shown with count %d in epoch %d",
		healed, has[s.Item].Count, r.name(s.Item), asked(s.first), s.Count, s.CountedIn)
}

// listOf returns the entries that a peer's client knew at t.
func (r *run) listOf(peer int, t Time) map[history.ItemID]history.Entry {
	has := map[history.ItemID]history.Entry{}
	for _, l := range r.feed.listsOf[peer] {
		if l.Received > t {
			break
		}
		if l.Whole {
			clear(has)
		}
		for _, id := range l.Entries {
			has[r.Entries[id].Item] = r.Entries[id]
		}
	}
	return has
}
