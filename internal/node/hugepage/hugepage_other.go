//go:build !linux

package hugepage

import "context"

// Gather does nothing on this system.
func Gather(ctx context.Context, heapBytes int) {}
