//go:build mail

package mail

import (
	"regexp"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/lab/interfaces"
)

// It is not parallel, since the measurement moves this process from core to core.
func TestEachInterfaceIsTimedAndAnswersRightly(t *testing.T) {
	o := interfaces.Options{Bin: clustertest.Bin(t), Only: regexp.MustCompile(""), Length: 50 * time.Millisecond, Quick: true, Remembered: 1000}
	for _, part := range []string{"roofline", "calls", "commands"} {
		must(t, interfaces.Measure(t.Context(), part, o, func(r interfaces.Row) {
			if t.Log(r); r.Wrong > 0 {
				t.Errorf("%s: %d answers were wrong", r.Name, r.Wrong)
			}
		}))
	}
}
