package check

import (
	"cmp"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// feed is what clients knew of the honest peers' lists. A change counts from
// when a client received it: a list that cannot be read protects nobody.
type feed struct {
	lists     []*history.List   // those answered 200, in order of Received
	listsOf   [][]*history.List // the same, by peer
	sightings groups[sighting]
	turns     []turn // in order
	fresh     [][]history.Answer
	lastAsked []Time  // by peer
	doubts    []spans // the same: see findDoubts
}

// sighting is an entry, or its removal, in one answer.
type sighting struct {
	list  uint32 // an index into feed.lists
	entry history.EntryID
}

// turn is a change in a peer that bears on every item.
type turn struct {
	at   Time
	peer int
	kind turnKind
}

type turnKind int

const (
	leaves  turnKind = iota // becomes unreachable
	returns                 // becomes reachable
	excused                 // has a fault to explain being stale
	obliged                 // has none
	speaks                  // answers, and is not stale
	doubts                  // answers, and is stale while it may doubt its whole list
	falters                 // is stale otherwise, or does not answer
	forgets                 // has none of its list until it shows it again
)

func newFeed(r *run) *feed {
	n := r.Header.Nodes
	f := &feed{listsOf: make([][]*history.List, n), fresh: make([][]history.Answer, n), lastAsked: make([]Time, n)}
	var all []*history.List
	for i := range r.Lists {
		if !r.liar[r.Lists[i].Peer] {
			all = append(all, &r.Lists[i])
		}
	}
	slices.SortStableFunc(all, func(a, b *history.List) int { return cmp.Compare(a.Received, b.Received) })
	f.readFaults(r)
	f.readLists(r, all)
	slices.SortStableFunc(f.turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	f.sightings = group(len(r.Items), func(add func(history.ItemID, sighting)) {
		for i, l := range f.lists {
			for _, e := range l.Entries {
				add(r.Entries[e].Item, sighting{uint32(i), e})
			}
		}
	})
	return f
}

func (f *feed) readFaults(r *run) {
	excuses := r.findExcuses()
	f.doubts = r.findDoubts(excuses)
	for _, p := range r.honest {
		for _, s := range excuses[p] {
			f.turns = append(f.turns, turn{s.From, p, excused}, turn{s.To, p, obliged})
		}
		for _, s := range r.reach.out[p] {
			f.turns = append(f.turns, turn{s.From, p, leaves}, turn{s.To, p, returns})
		}
		for _, o := range r.reach.crashes[p] {
			f.turns = append(f.turns, turn{min(o.surely.From, o.surely.To), p, forgets})
		}
	}
}

func (f *feed) readLists(r *run, all []*history.List) {
	last := slices.Repeat([]turnKind{falters}, len(f.fresh))
	for _, l := range all {
		f.lastAsked[l.Peer] = max(f.lastAsked[l.Peer], l.Sent)
		ok := l.Code == http.StatusOK
		if ok {
			f.lists, f.listsOf[l.Peer] = append(f.lists, l), append(f.listsOf[l.Peer], l)
		}
		if ok && l.Whole {
			f.turns = append(f.turns, turn{l.Received, l.Peer, forgets})
		}
		now := turn{falteredAt(l), l.Peer, falters}
		if r.hasJustLeft(l.Answer) {
			f.turns = append(f.turns, turn{now.at, l.Peer, leaves})
		}
		switch {
		case ok && !l.Stale:
			now.kind = speaks
		case ok && f.doubts[l.Peer].touches(l.Sent, l.Received):
			now.kind = doubts
		}
		if now.kind != falters {
			f.fresh[l.Peer] = append(f.fresh[l.Peer], l.Answer)
		}
		if now.kind != last[l.Peer] {
			f.turns, last[l.Peer] = append(f.turns, now), now.kind
		}
	}
}

// falteredAt dates an answer that was stale or never came. A peer that hangs is
// silent from when its answer was due, and not from when the client gave up.
func falteredAt(l *history.List) Time {
	if l.Code == 0 {
		return min(l.Received, l.Sent+history.ChangesWait)
	}
	return l.Received
}

// freshAgain returns when a peer first answered, and was not stale or only doubting, from t on.
func (f *feed) freshAgain(peer int, t Time) Time {
	answers := f.fresh[peer]
	i, _ := slices.BinarySearchFunc(answers, t, func(a history.Answer, t Time) int { return cmp.Compare(a.Sent, t) })
	if i == len(answers) {
		return forever
	}
	return answers[i].Received
}
