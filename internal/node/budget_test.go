package node

import "testing"

func TestReportsTakeHalfOfTheRoomOnADisk(t *testing.T) {
	for roomGiB, wantGiB := range map[int64]int64{0: 1, 20: 10, 1000: 64} {
		if got := budgetOf(roomGiB<<30) >> 30; got != wantGiB {
			t.Errorf("with %d GiB of room the budget is %d, want %d", roomGiB, got, wantGiB)
		}
	}
}
