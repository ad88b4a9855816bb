package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkDenials checks that a peer stands by what it has shown: until the entry expires, every
// answer that is not stale has it, whatever restarts came between. A peer is blamed once for an item.
func (r *run) checkDenials(res *Result) {
	said := make([][]statement, r.Header.Nodes)
	for _, l := range r.feed.lists {
		said[l.Peer] = append(said[l.Peer], statement{Answer: &l.Answer, list: l})
	}
	for i := range r.Lookups {
		if l := &r.Lookups[i]; r.answered(l.Answer) {
			said[l.Peer] = append(said[l.Peer], statement{Answer: &l.Answer, lookup: l})
		}
	}
	for _, violations := range each(len(said), func(p int) []string { return r.judgeDenials(said[p]) }) {
		for _, v := range violations {
			res.blame(Listed, v)
		}
	}
}

// statement is an answer about the list: either a part of it, or a lookup.
type statement struct {
	*history.Answer
	list   *history.List
	lookup *history.Lookup
}

// shown is the entry that expires last of those that a peer has shown for an item.
type shown struct {
	countedIn uint64
	at        Time
	blamed    bool
}

// memory is what a client that had heard all of one peer's answers would know.
type memory struct {
	*run
	shown      map[history.ItemID]shown
	missing    map[history.ItemID]bool // shown once, and dropped from the client's copy of the list
	violations []string
}

func (r *run) judgeDenials(said []statement) []string {
	slices.SortStableFunc(said, func(a, b statement) int { return cmp.Compare(a.Received, b.Received) })
	m := &memory{run: r, shown: map[history.ItemID]shown{}, missing: map[history.ItemID]bool{}}
	for _, s := range said {
		switch {
		case s.list != nil:
			m.hearList(s.list)
		case s.lookup.Listed():
			m.remember(s.lookup.Entry, s.Received)
		case !s.Stale:
			m.deny(s.lookup.Entry.Item, *s.Answer, fmt.Sprintf("%q at", s.lookup.Status))
		}
	}
	return m.violations
}

func (m *memory) hearList(l *history.List) {
	if l.Whole {
		for item := range m.shown {
			m.missing[item] = true
		}
	}
	for _, id := range l.Entries {
		if e := m.Entries[id]; e.Count == 0 {
			m.missing[e.Item] = true
		} else {
			m.remember(e, l.Received)
			delete(m.missing, e.Item)
		}
	}
	if l.Stale || len(m.missing) == 0 {
		return
	}
	for _, item := range slices.Sorted(maps.Keys(m.missing)) {
		m.deny(item, l.Answer, "not in the list of")
	}
	clear(m.missing)
}

func (m *memory) remember(e history.Entry, at Time) {
	if s, known := m.shown[e.Item]; !known || e.CountedIn > s.countedIn {
		m.shown[e.Item] = shown{e.CountedIn, at, s.blamed}
	}
}

// deny judges an answer that is not stale, and does not have an item.
func (m *memory) deny(item history.ItemID, a history.Answer, how string) {
	s, known := m.shown[item]
	switch {
	case !known || s.blamed || s.at >= a.Sent:
	case m.expired(history.Entry{CountedIn: s.countedIn}, a.Epoch):
		delete(m.shown, item)
	case m.lostDisk(a.Peer, s.at, a.Received) && !m.keptByMost(item, s.countedIn, a):
	default:
		m.shown[item] = shown{s.countedIn, s.at, true}
		m.violations = append(m.violations, fmt.Sprintf("%s was %s %s in epoch %d, which at %s had shown an entry from epoch %d",
			m.name(item), how, asked(a), a.Epoch, at(s.at), s.countedIn))
	}
}

// lostDisk allows for a machine whose history ends early, and so may lack a wipe.
func (r *run) lostDisk(peer int, from, to Time) bool {
	unrecorded := func(l history.Loss) bool { return l.From <= to && slices.Contains(l.Peers, peer) }
	return r.reach.wipes[peer].touches(from, to) || slices.ContainsFunc(r.Losses, unrecorded)
}

// keptByMost reports whether a peer that lost its disk could have had an entry back
// before it answered: most honest peers had shown it, and still had their disks.
func (r *run) keptByMost(item history.ItemID, countedIn uint64, a history.Answer) bool {
	kept := map[int]bool{}
	for _, s := range r.feed.sightings.of(item) {
		l, e := r.feed.lists[s.list], r.Entries[s.entry]
		shown := e.Count > 0 && e.CountedIn >= countedIn && l.Received < a.Sent
		if shown && r.isMember(l.Peer, a.Sent) && !r.lostDisk(l.Peer, l.Received, a.Received) {
			kept[l.Peer] = true
		}
	}
	return 2*len(kept) > len(r.eraAt(a.Sent).honest)
}
