package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/follower"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func (s *server) roster(r *http.Request) (any, error) {
	version, err := number(r.URL.Query(), "version", 0)
	if err != nil {
		return nil, err
	}
	var found *roster.Roster
	s.node.With(func(_ clock.Time, m peer.Machine) { found = m.Roster(version) })
	if found == nil {
		return nil, refuse(http.StatusNotFound, "this node has no roster version %d", version)
	}
	return document{binaryType, found}, nil
}

func (s *server) addRoster(r *http.Request) (any, error) {
	if r.ContentLength > roster.MaxSize {
		return nil, tooLarge(roster.MaxSize)
	}
	var latest *roster.Roster
	s.node.With(func(_ clock.Time, m peer.Machine) { latest = m.Roster(0) })
	next, err := roster.Read(r.Body, roster.MaxSize, latest)
	if err != nil {
		return nil, malformed("the body is not a roster: %v", err)
	}
	standing := s.standing()
	s.node.With(func(now clock.Time, m peer.Machine) {
		if slices.Contains(m.Status(now).Roles, "follower") { // It could pass it on to nobody.
			err = follower.ErrNotMember
		} else if err = inTime(next, m.Roster(0), standing); err == nil {
			err = m.AddRoster(next)
		}
	})
	switch {
	case err == nil, errors.Is(err, roster.ErrKnown):
		if err := s.node.KeepRosters(); err != nil {
			return nil, fmt.Errorf("%w: %v", peer.ErrDisk, err)
		}
		return client.RosterAccepted{Standing: s.standing(), Version: next.Version, FromEpoch: next.FromEpoch}, nil
	case errors.Is(err, roster.ErrLate), errors.Is(err, roster.ErrOld), errors.Is(err, roster.ErrConflict), errors.Is(err, roster.ErrGap):
		return nil, refusal{http.StatusConflict, err}
	case nodesFault(err):
		return nil, err
	}
	return nil, refusal{http.StatusBadRequest, err}
}

// inTime refuses a new version that would take effect before all peers have
// it. A stale node may be stale for want of it, and takes it however late.
func inTime(next, latest *roster.Roster, s client.Standing) error {
	if s.Stale || next.Version <= latest.Version {
		return nil
	}
	return next.CheckNotice(s.Epoch)
}
