package cluster

import (
	"bytes"
	"testing"
	"time"
)

// A failure of a real run can be played again only on the committees that it had.
func TestATraceAndAStartGiveOneRoster(t *testing.T) {
	seedOf := func(start time.Time) []byte {
		c, o := new(Cluster), Options{Header: small, Start: start, Partitions: None}
		defer func() { check(t, c.Close()) }()
		check(t, c.makeDir(t.TempDir(), false))
		check(t, c.wire(o))
		check(t, c.found(o))
		return c.Roster().Seed
	}
	start := time.Now()
	// Another cluster on this machine may hold the addresses for one of the two, but hardly in three pairs.
	for range 3 {
		if start = start.Add(time.Millisecond); bytes.Equal(seedOf(start), seedOf(start)) {
			return
		}
	}
	t.Error("the same trace and start gave two rosters")
}
