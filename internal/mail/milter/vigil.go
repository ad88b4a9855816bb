package milter

import (
	"context"
	"sync"
	"time"
)

const (
	watchEvery = 100 * time.Millisecond
	// leastPause is the shortest that is noticed.
	leastPause = time.Second
	// catchUp is ample time to begin reading all that came during a pause.
	catchUp = 5 * time.Second
)

// A vigil notices when this process has not been running. The kernel does not date what waits in a Unix socket.
type vigil struct {
	mu   sync.Mutex
	seen time.Time
	// dozed and woke are the ends of the latest pause. Those with no time to catch up between them are one.
	dozed, woke time.Time
}

func keepVigil(ctx context.Context) *vigil {
	v := &vigil{seen: time.Now()}
	go func() {
		for ticks := time.Tick(watchEvery); ; {
			select {
			case <-ticks:
				v.earliest()
			case <-ctx.Done():
				return
			}
		}
	}()
	return v
}

// earliest returns since when the bytes that are read now may have been waiting.
func (v *vigil) earliest() time.Time {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	if now.Sub(v.seen) > leastPause {
		if v.seen.Sub(v.woke) > catchUp {
			v.dozed = v.seen
		}
		v.woke = now
	}
	if v.seen = now; now.Sub(v.woke) > catchUp {
		return now
	}
	return v.dozed
}
