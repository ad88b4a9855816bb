//go:build !streams

package check

import "tallyfold.org/tallyfold/internal/lab/history"

// drawSeed returns what a claim's ticket is drawn from, beside its item and its holder's key.
func (r *run) drawSeed(v history.Version) []byte { return v.Seed }
