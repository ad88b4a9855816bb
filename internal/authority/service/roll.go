package service

// A stranger who keeps the door full stops the clock of absence, but cannot stop the authority from dialling out.

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/wires"
)

// maxCalls is how many members are dialled at once.
const maxCalls = 128

// callRoll dials every member, if that is due.
func (s *service) callRoll(ctx context.Context) error {
	s.mu.Lock()
	base, due := s.base, s.attendance.RollIsDue(s.config.Absence.Duration)
	s.mu.Unlock()
	if base == nil || !due {
		return nil
	}
	var calls sync.WaitGroup
	var unreachable []roster.ID
	lines := make(chan struct{}, maxCalls)
	for _, id := range base.Roster.IDs() {
		m, _ := base.Roster.Member(id)
		lines <- struct{}{}
		calls.Go(func() {
			defer func() { <-lines }()
			if nobodyAt(ctx, m.Address) {
				s.mu.Lock()
				defer s.mu.Unlock()
				unreachable = append(unreachable, id)
			}
		})
	}
	if calls.Wait(); ctx.Err() != nil {
		return nil
	}
	s.mu.Lock()
	s.attendance.EndRoll(unreachable, s.config.Absence.Duration)
	s.mu.Unlock()
	return s.saveAttendance()
}

// nobodyAt asks no more than a connection, since a stranger can fill a member's door too. A failure that may be this machine's proves nothing.
func nobodyAt(ctx context.Context, address string) bool {
	c, err := wires.Dial(ctx, &net.Dialer{Timeout: remote.Timeout / 2}, address)
	if err == nil {
		c.Close()
		return false
	}
	if lookup, failed := errors.AsType[*net.DNSError](err); failed {
		return lookup.IsNotFound
	}
	dial, _ := errors.AsType[*net.OpError](err)
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EHOSTUNREACH) || dial != nil && dial.Timeout()
}
