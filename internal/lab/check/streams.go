//go:build streams

package check

import "tallyfold.org/tallyfold/internal/lab/history"

// drawSeed returns what a claim's ticket is drawn from, beside its item and its holder's key. It is the same under every version.
func (r *run) drawSeed(history.Version) []byte { return r.Header.Network[:] }
