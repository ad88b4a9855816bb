package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// wholeWithin is how far a list that is not stale may be behind most others: what a
// head may leave out, the time for which it is fresh, and the error of two clocks.
const wholeWithin = 8*time.Second + 9*time.Second + 2*clockBound

// common is an entry, and when most honest peers had shown it.
type common struct {
	history.Entry
	at Time
}

// checkWhole checks that a list which is not stale has what most honest peers have long shown. No
// fault excuses that, and no attack, unless most of those peers have lost their disks. A peer is blamed once.
func (r *run) checkWhole(res *Result) {
	entries := r.commonEntries()
	for _, violation := range each(len(r.honest), func(i int) string { return r.judgeWhole(r.honest[i], entries) }) {
		res.blame(Listed, violation)
	}
}

// commonEntries returns them in order of time.
func (r *run) commonEntries() (entries []common) {
	type view struct {
		entry history.EntryID
		peer  int
	}
	for item := range history.ItemID(len(r.Items)) {
		sightings := r.feed.sightings.of(item)
		if !slices.ContainsFunc(r.eras, func(e era) bool { return 2*len(sightings) > len(e.honest) }) {
			continue
		}
		seen, peers, found := map[view]bool{}, map[history.EntryID]int{}, map[history.EntryID]bool{}
		for _, s := range sightings {
			l, e := r.feed.lists[s.list], r.Entries[s.entry]
			if e.Count == 0 || seen[view{s.entry, l.Peer}] || !r.isMember(l.Peer, l.Received) {
				continue
			}
			seen[view{s.entry, l.Peer}] = true
			if peers[s.entry]++; !found[s.entry] && 2*peers[s.entry] > len(r.eraAt(l.Received).honest) {
				found[s.entry] = true
				entries = append(entries, common{e, l.Received})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b common) int { return cmp.Compare(a.at, b.at) })
	return entries
}

func (r *run) judgeWhole(peer int, entries []common) string {
	has, judged := map[history.ItemID]history.Entry{}, 0
	for _, l := range r.feed.listsOf[peer] {
		if l.Whole {
			clear(has)
			judged = 0
		}
		for _, id := range l.Entries {
			has[r.Entries[id].Item] = r.Entries[id]
		}
		for ; !l.Stale && judged < len(entries) && entries[judged].at+wholeWithin <= l.Sent; judged++ {
			e := entries[judged]
			if !standsFor(has[e.Item], e.Entry) && !r.expired(e.Entry, l.Epoch) && r.keptByMost(e.Item, e.CountedIn, l.Answer) {
				return fmt.Sprintf("%s was not stale, and had count %d for %s, which most honest peers had shown with count %d by %s",
					asked(l.Answer), has[e.Item].Count, r.name(e.Item), e.Count, at(e.at))
			}
		}
	}
	return ""
}
