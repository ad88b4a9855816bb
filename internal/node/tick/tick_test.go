package tick

import (
	"context"
	"testing"
	"time"
)

func TestTicksArePacedAndStop(t *testing.T) {
	const period, want = 5 * time.Millisecond, 10
	for name, every := range map[string]func(context.Context, time.Duration, func()){"Every": Every, "Go timer": Portable} {
		ctx, cancel := context.WithCancel(t.Context())
		start, ticks := time.Now(), 0
		every(ctx, period, func() {
			if ticks++; ticks == want {
				cancel()
			}
		})
		cancel()
		if took := time.Since(start); ticks != want || took < (want-1)*period {
			t.Errorf("%s: %d ticks in %v, want %d at %v apart", name, ticks, took, want, period)
		}
	}
}
