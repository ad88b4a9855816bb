package api

import (
	"fmt"
	"maps"
	"net/http"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/node/answer"
)

func (s *server) status(*http.Request) (any, error) { return s.describe(), nil }

func (s *server) load(*http.Request) (any, error) {
	return client.Load{Standing: s.standing(), Samples: s.node.Load()}, nil
}

func (s *server) describe() client.Status {
	counters := s.node.Counters()
	maps.Copy(counters, s.local.Mail.Counters())
	var own peer.Status
	var disk error
	s.node.With(func(now clock.Time, m peer.Machine) {
		own = m.Status(now)
		maps.Copy(counters, own.Counters)
		_, disk = m.Durable()
	})
	standing, now := s.node.Standing()
	status := answer.Status(answer.Standing(standing, now), own)
	network := s.genesis.ID()
	status.Why, status.Counters = standing.Stale(now), counters
	status.Network, status.Schemes = network[:], s.genesis.Schemes
	status.EpochSeconds, status.ListAgeSeconds = s.genesis.Epoch.Seconds(), standing.ListAge(now).Seconds()
	if disk != nil {
		status.DiskError = disk.Error()
	}
	if status.Epoch == 0 {
		status.Error = peer.ErrNoEpoch.Error()
	}
	return status
}

func (s *server) ready(*http.Request) (any, error) {
	switch status := s.describe(); {
	case status.Epoch == 0:
		return nil, fmt.Errorf("%w: %s", peer.ErrNoEpoch, status.Why)
	case status.Stale:
		return nil, refuse(http.StatusServiceUnavailable, "this node is stale: %s", status.Why)
	case status.DiskError != "":
		return nil, refuse(http.StatusServiceUnavailable, "this node's disk has failed: %s", status.DiskError)
	case status.CatchingUp:
		return nil, refuse(http.StatusServiceUnavailable, "this node is still catching up with its committee")
	default:
		return status.Standing, nil
	}
}
