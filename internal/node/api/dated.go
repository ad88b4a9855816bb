package api

// This file confirms no claim that has no date. After a reboot, nothing could say how long ago that came.

import (
	"context"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxWaitClock is enough for a node that has just started to hear its neighbours.
const maxWaitClock = 2 * time.Second

// confirm submits some sightings, and returns nil once those that were accepted are on disk with their dates.
func (s *server) confirm(ctx context.Context, sightings []sighting, wait client.Wait) error {
	isClaim := func(o sighting) bool { return o.err == nil && o.item.Scheme() == evidence.Claim }
	dated := !slices.ContainsFunc(sightings, isClaim) || s.awaitClock(ctx)
	mark, err := s.submit(sightings, wait)
	if err == nil {
		err = s.awaitDisk(ctx, mark)
	}
	if err == nil && !dated && slices.ContainsFunc(sightings, isClaim) {
		return peer.ErrUndated
	}
	return err
}

// awaitClock says whether the peer is soon sure of its clock.
func (s *server) awaitClock(ctx context.Context) (sure bool) {
	for by := time.Now().Add(maxWaitClock); ; time.Sleep(peer.TickEvery) {
		s.node.With(func(now clock.Time, m peer.Machine) { sure = m.SureOfClock(now) })
		if sure || time.Now().After(by) || ctx.Err() != nil || s.calls.crowded() {
			return sure
		}
	}
}
