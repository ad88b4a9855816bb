//go:build !linux

package tick

import (
	"context"
	"runtime"
	"time"
)

// Every calls do at once and then each period, until ctx is done.
func Every(ctx context.Context, period time.Duration, do func()) {
	Portable(ctx, period, do)
}

func stepAside() { runtime.Gosched() }
