package stopwatch

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAStageIsRecordedOnceAndOnlyForTheSample(t *testing.T) {
	var file bytes.Buffer
	w := New(&file)
	followed, other := evidence.Item("\x01sixteen bytes of\x04"), evidence.Item("\x01sixteen bytes of\x05")
	for _, stage := range []Stage{Gathered, Gathered, Proved, Gathered} {
		w.Pass(stage, followed)
		w.Pass(stage, other)
	}
	w.recorded = w.recorded.Add(-spentEvery)
	w.Sleep(0, time.Sleep)
	file.WriteString(`{"At":"20`) // as a crash leaves it
	var got []Stage
	for _, r := range Read(file.Bytes()) {
		got = append(got, r.Stage)
	}
	if want := []Stage{Gathered, Proved, 0}; !slices.Equal(got, want) {
		t.Errorf("stages = %v, want %v", got, want)
	}
}

func TestWaitsAreToldApart(t *testing.T) {
	const step = 20 * time.Millisecond
	w := New(&bytes.Buffer{})
	time.Sleep(2 * step)
	w.Sleep(step, func(d time.Duration) { time.Sleep(d + step) })
	if s := w.spent; s.Stalled+s.Computing < 2*step || s.Stalled < step || s.Asleep != step || s.Late < step {
		t.Errorf("spent %+v", s)
	}
}
