package list

import (
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// awaited has the latest items that got a new status which had to be held, in order.
type awaited struct {
	items []evidence.Item
	// next is the place after the last.
	next uint64
}

func (a *awaited) add(item evidence.Item) {
	if len(a.items) == 2*maxChanges {
		a.items = slices.Clone(a.items[maxChanges:])
	}
	a.items = append(a.items, item)
	a.next++
}

// rank orders the statuses: not listed, reported and popular.
func (l *List) rank(e Entry) int {
	switch {
	case e.Count <= 0:
		return 0
	case l.bars.Reported(e):
		return 1
	}
	return 2
}

// noteAwaited takes an entry that is about to be held.
func (l *List) noteAwaited(k key, e Entry) {
	if before, _ := l.best(k, 0); l.rank(e) > l.rank(before) {
		l.awaited.add(e.Item)
	}
}

// noteUncovered takes an item that is no longer shown as it was. An entry that only made that status last is now awaited.
func (l *List) noteUncovered(k key, was, is Entry) {
	if l.rank(was) <= l.rank(is) {
		return
	}
	if held, _ := l.best(k, 0); l.rank(held) > l.rank(is) {
		l.awaited.add(evidence.Item(strings.Clone(string(k.item)))) // Or it would keep its table's memory.
	}
}

// AwaitedCursor returns the place after the latest item of Awaited.
func (l *List) AwaitedCursor() uint64 { return read(l, &l.awaited.next) }

// Awaited returns the items whose new status has been held since a cursor, though it may be shown by now.
// For a cursor that is of no use it returns all that are kept.
func (l *List) Awaited(cursor uint64) (items []evidence.Item, next uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	items, next = l.awaited.items, l.awaited.next
	if cursor <= next && next-cursor < uint64(len(items)) {
		items = items[uint64(len(items))-(next-cursor):]
	}
	return slices.Clone(items), next
}
