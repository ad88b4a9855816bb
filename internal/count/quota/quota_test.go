package quota_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Ten peers share 100: each may have 30 of the first half, and is sure of 5.
func TestQuota(t *testing.T) {
	for _, tc := range []struct {
		name      string
		asks, get []int // by peer, in turn
	}{
		{"a large peer gets its most", []int{99}, []int{30}},
		{"large peers share the first half", []int{99, 99, 99}, []int{30, 20, 5}},
		{"a flood leaves the last its share", slices.Repeat([]int{99}, 10), []int{30, 20, 5, 5, 5, 5, 5, 5, 5, 5}},
		{"the total holds", slices.Repeat([]int{99}, 13), []int{30, 20, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 0}},
	} {
		q, got := quota.New(100, 30, 10), make([]int, len(tc.asks))
		for id, asks := range tc.asks {
			for got[id] < asks && q.Take(roster.ID(id)) {
				got[id]++
			}
		}
		if !slices.Equal(got, tc.get) {
			t.Errorf("%s: %v, want %v", tc.name, got, tc.get)
		}
	}
}
