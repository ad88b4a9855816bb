package proof

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestThoseWhoHavePaidLeastPay(t *testing.T) {
	holders := []roster.ID{0, 1, 2, 3}
	for _, tc := range []struct {
		name          string
		before, after []int
		cost, level   int
	}{
		{"equals share", []int{0, 0, 0, 0}, []int{0, 1, 2, 2}, 5, 2},
		{"a large relay weighs nothing", []int{900, 3, 4, 6}, []int{900, 3, 6, 7}, 4, 7},
		{"padding ranks in full, and is paid in part", []int{900, 0, 0, 900}, []int{900, 0, 20, 900}, 40, 40},
		{"liars pay for claiming what one relay has", []int{900, 900, 0, 900}, []int{901, 901, 0, 902}, 4, 902},
		{"stamps are free", []int{7, 7, 7, 7}, []int{7, 7, 7, 7}, 0, 0},
	} {
		b := NewBills(len(holders))
		for i, paid := range tc.before {
			b.paid[holders[i]] = paid
		}
		level := b.Level(holders, tc.cost)
		b.Pay(holders, tc.cost)
		if after := []int{b.paid[0], b.paid[1], b.paid[2], b.paid[3]}; level != tc.level || !slices.Equal(after, tc.after) {
			t.Errorf("%s: a level of %d, and bills of %v", tc.name, level, after)
		}
	}
}
