package flow

import (
	"cmp"
	"slices"
)

// Sorted is a small map that keeps its keys in order, so that a run can be replayed; and together,
// so that a search touches little memory. The zero value is empty.
type Sorted[K cmp.Ordered, V any] struct {
	keys []K
	// Values is in the order of the keys.
	Values []*V
}

// Get returns a key's value, or nil.
func (s *Sorted[K, V]) Get(key K) *V {
	if i, found := slices.BinarySearch(s.keys, key); found {
		return s.Values[i]
	}
	return nil
}

// Of returns a key's value, which begins as first if it had none.
func (s *Sorted[K, V]) Of(key K, first V) *V {
	i, found := slices.BinarySearch(s.keys, key)
	if !found {
		s.keys, s.Values = slices.Insert(s.keys, i, key), slices.Insert(s.Values, i, new(first))
	}
	return s.Values[i]
}

// Delete removes a key.
func (s *Sorted[K, V]) Delete(key K) {
	if i, found := slices.BinarySearch(s.keys, key); found {
		s.keys, s.Values = slices.Delete(s.keys, i, i+1), slices.Delete(s.Values, i, i+1)
	}
}
