//go:build mail

package mail

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/compare"
)

// It is not parallel, since the comparison moves this process from core to core.
func TestTheComparisonRunsEveryServer(t *testing.T) {
	o := compare.Options{Cores: 1, Rounds: 1, Length: 200 * time.Millisecond, Bin: clustertest.Bin(t)}
	must(t, compare.Speed(t.Context(), o, func(turn compare.Turn) {
		// A rival that is short of time may miss a listing, which is no fault of ours.
		if turn.Server == "Tallyfold" && turn.Wrong > 0 {
			t.Errorf("%+v", turn)
		}
	}))
}
