package figure

import (
	"errors"
	"fmt"
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/scale"
)

// tolerance is how far a simulation may be from real processes.
const tolerance = 0.25

// Calibrate sets a replay beside the history of real processes on the same trace.
// It returns a table, and an error for each figure that is too far off.
func Calibrate(simulated *scale.Result, real *history.History) (string, error) {
	o := simulated.Outcomes[scale.Popular]
	if o == nil || simulated.Peers != real.Header.Nodes || len(simulated.Loads) != real.Header.Epochs {
		return "", errors.New("the result is not of the history's trace; make it with `tallylab sim large TRACE`")
	}
	var replayed, measured scale.Load
	for i, loads := range simulated.Loads {
		each := 1 / float64(len(simulated.Loads))
		replayed, measured = replayed.Plus(loads.ByRole[scale.Ordinary], each), measured.Plus(medianLoad(real, i), each)
	}
	var took []float64
	for _, f := range check.Run(real).Flags {
		took = append(took, max(0, f.Took.Seconds()))
	}
	flag, replayedFlag := scale.QuantilesOf(took), scale.QuantilesOf(o.Flags)

	var t tables
	var err error
	t.table("Calibration", fmt.Sprintf("%d of %d committees were played. Times are of %d items on processes, and %d in the simulator.",
		simulated.Slice, simulated.Committees, len(took), o.Due), "", "real processes", "simulated", "difference")
	compare := func(name string, real, simulated float64) {
		off := simulated/real - 1
		t.row("%s | %.1f | %.1f | %+.0f%%", name, real, simulated, 100*off)
		if !(math.Abs(off) <= tolerance) {
			err = errors.Join(err, fmt.Errorf("%s is off by %+.0f%%", name, 100*off))
		}
	}
	compare("frames a second", measured.Frames, replayed.Frames)
	compare("kB/s received", measured.KB, replayed.KB)
	compare("time to flag, p50", flag.P50, replayedFlag.P50)
	compare("time to flag, p90", flag.P90, replayedFlag.P90)
	compare("time to flag, p99", flag.P99, replayedFlag.P99)
	return t.String(), err
}

// medianLoad is between each peer's first and last status in one of the trace's epochs. The median peer is no juror.
func medianLoad(h *history.History, epoch int) scale.Load {
	first, last := map[int]history.Status{}, map[int]history.Status{}
	for _, s := range h.Statuses {
		if from := time.Duration(epoch) * h.Header.Epoch; s.Received >= from && s.Received < from+h.Header.Epoch {
			if _, ok := first[s.Peer]; !ok {
				first[s.Peer] = s
			}
			last[s.Peer] = s
		}
	}
	var frames, kb []float64
	for peer, a := range first {
		if b := last[peer]; b.Frames > a.Frames {
			seconds, n := (b.Received - a.Received).Seconds(), b.Frames-a.Frames
			frames, kb = append(frames, float64(n)/seconds), append(kb, float64(b.Bytes-a.Bytes+n*scale.FrameOverhead)/1000/seconds)
		}
	}
	return scale.Load{Frames: scale.QuantilesOf(frames).P50, KB: scale.QuantilesOf(kb).P50}
}
