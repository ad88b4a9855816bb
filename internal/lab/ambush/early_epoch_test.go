package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func TestAPeerWithoutTheListHasAnEpochForMailIfItsNeighboursBearItsClockOut(t *testing.T) {
	const epoch = 20 * time.Second
	for ahead, want := range map[time.Duration]uint64{0: 4, epoch: 0, -epoch: 0} {
		t.Run(ahead.String(), func(t *testing.T) {
			w := newTown(t, 7, epoch)
			w.runInto(4, epoch/4)
			w.Drop(scene.To(0), scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Update }))
			w.bootAhead(0, ahead)
			w.run(2 * time.Second)
			if s := w.peers[0].Standing(); s.Epoch != 0 || s.EarlyEpoch != want {
				t.Errorf("its epoch is %d, and that for mail %d; want 0 and %d", s.Epoch, s.EarlyEpoch, want)
			}
		})
	}
}
