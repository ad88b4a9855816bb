// Package tick wakes one goroutine at a steady rate, as cheaply as the system allows.
//
// Each firing of a Go timer also wakes the runtime's monitor thread, which then
// polls for as long as the process is busy. With hundreds of nodes on a machine
// that is a cost worth avoiding (journal/transport.md), so on Linux the kernel
// keeps the time. Ticks that are missed are dropped.
package tick

import (
	"context"
	"time"
)

// Portable is Every on a Go timer, which also works under a fake clock.
func Portable(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for ctx.Err() == nil {
		do()
		<-ticker.C
	}
}
