package list

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Top returns the matching entries with the highest counts, highest first and
// then in the order of items, and how many match in all.
//
// It scans the whole list but gathers little more than it returns.
func (l *List) Top(match func(evidence.Item) bool, limit int) (top []Entry, matches int) {
	var last Entry // The first to be left out, once there is one.
	cut := func() {
		if slices.SortFunc(top, byRank); len(top) > limit {
			top, last = top[:limit], top[limit]
		}
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, t := range l.epochs {
		for item := range t.items {
			if !match(item) {
				continue
			}
			e, listed := l.bestShown(keyOf(item))
			if !listed || !t.isFor(e) {
				continue // It is met in that epoch's table too.
			}
			if matches++; byRank(e, last) > 0 {
				continue
			}
			if top = append(top, e); len(top)/2 > limit {
				cut()
			}
		}
	}
	cut()
	return top, matches
}

func byRank(a, b Entry) int {
	return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Item, b.Item))
}
