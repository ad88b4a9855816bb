package list

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Dispute puts the items of some entries in doubt, until they are listed or those entries would have expired.
func (l *List) Dispute(entries ...Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dispute(entries)
}

func (l *List) dispute(entries []Entry) {
	for _, e := range entries {
		if _, listed := l.best(keyOf(e.Item), e.CountedIn); !listed && e.CountedIn >= l.oldest {
			l.disputed[e.Item] = max(l.disputed[e.Item], e.CountedIn)
			l.stillDisputed[e.Item] = max(l.stillDisputed[e.Item], e.CountedIn)
		}
	}
}

// Withdraw is Dispute for entries that have been added. Their items keep the counts that others has for the same epochs.
func (l *List) Withdraw(entries []Entry, others *List) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.losses++
	before, lowered := map[evidence.Item]Entry{}, map[*table]map[evidence.Item]Entry{}
	for _, e := range entries {
		before[e.Item], _ = l.bestShown(keyOf(e.Item))
		t := l.tableOf(e)
		if lowered[t] == nil {
			lowered[t] = map[evidence.Item]Entry{}
		}
		lowered[t][e.Item] = others.tableOf(e).entry(keyOf(e.Item))
	}
	for i, t := range l.epochs {
		if lowered[t] != nil {
			l.epochs[i] = t.with(lowered[t])
		}
	}
	for _, item := range slices.Sorted(maps.Keys(before)) {
		if after, listed := l.bestShown(keyOf(item)); after != before[item] {
			l.noteUncovered(keyOf(item), before[item], after)
			if l.changed(after); !listed {
				l.items--
			}
		}
	}
	l.dispute(entries)
}

func (l *List) isDisputed(item evidence.Item) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, found := l.disputed[item]
	return found
}

// Withdrawn says whether an item is disputed, and not listed.
func (l *List) Withdrawn(item evidence.Item) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, has := l.best(keyOf(item), 0)
	_, disputed := l.disputed[item]
	return disputed && !has
}

// with returns a copy of a table in which some items have lower counts, or none.
func (t *table) with(entries map[evidence.Item]Entry) *table {
	c := newTable(t.epoch, t.version)
	for item := range t.items {
		k := keyOf(item)
		e, lowered := entries[item]
		if !lowered {
			e = t.entry(k)
		}
		if e.Count > 0 {
			c.add(k, e)
		}
		for g := range stages {
			c.pass(g, k, t.entryAt(g, k).Count)
		}
	}
	return c
}
