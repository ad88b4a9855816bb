package role

import (
	"cmp"
	"slices"
)

// maxRecentCalls is how many calls gather in a map before they are sorted in with the rest.
const maxRecentCalls = 3000

// callTable is a map that takes half the memory. Every peer has one for each epoch, of all the items that were called.
type callTable struct {
	recent map[uint64]call
	sorted []keyedCall
}

type keyedCall struct {
	key uint64
	call
}

func (t *callTable) search(key uint64) (int, bool) {
	return slices.BinarySearchFunc(t.sorted, key, func(c keyedCall, key uint64) int { return cmp.Compare(c.key, key) })
}

func (t *callTable) get(key uint64) (call, bool) {
	if i, found := t.search(key); found {
		return t.sorted[i].call, true
	}
	c, found := t.recent[key]
	return c, found
}

func (t *callTable) put(key uint64, c call) {
	if i, found := t.search(key); found {
		t.sorted[i].call = c
		return
	}
	if t.recent == nil {
		t.recent = map[uint64]call{}
	}
	if t.recent[key] = c; len(t.recent) < maxRecentCalls {
		return
	}
	all := append(make([]keyedCall, 0, len(t.sorted)+len(t.recent)), t.sorted...)
	for key, c := range t.recent {
		all = append(all, keyedCall{key, c})
	}
	slices.SortFunc(all, func(a, b keyedCall) int { return cmp.Compare(a.key, b.key) })
	t.recent, t.sorted = nil, all
}
