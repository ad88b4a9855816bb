package check

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func TestARunSaysWhereItWasShortOfRoom(t *testing.T) {
	r := history.NewRecorder(history.Header{Nodes: 2, Epochs: 1, Popular: 0.5, Epoch: 20 * time.Second, Hold: 2})
	for i, busy := range []float64{0, 10, 50} { // of 4 cores
		at := sec(10 * float64(i))
		r.Effort(history.Effort{Machine: 0, At: at, All: 4 * at, Busy: at})
		r.Effort(history.Effort{Machine: 1, At: at, All: 4 * at, Busy: sec(busy), Honest: at, Liars: at / 2})
	}
	for i, dropped := range []uint64{5, 7, 3} { // It starts again before the last.
		queue := history.Queue{Name: "proofs", Waiting: 9 - i, Dropped: dropped}
		r.Status(history.Status{Answer: history.Answer{Sent: sec(float64(i))}, Queues: []history.Queue{queue}})
	}
	r.Watched(sec(60))

	var out strings.Builder
	if err := Run(r.History()).Print(&out); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"number 1, 62% (peak 100%); number 0, 25%", "honest 1.0, liars 0.5, lab 0.0, other 2.0", "proofs 10 at 1 peers", "proofs 9, 7",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
