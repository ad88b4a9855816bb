package service

// Absence is counted only while half of the members search for the silent. Over a sixth of all are then honest searchers,
// so one that they can reach is found, whatever the network's size.

import (
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	peerlink "tallyfold.org/tallyfold/internal/node/link"
)

// attend takes a member's check-in, and returns those for whom it must search before that counts in full.
func (s *service) attend(id roster.ID, hello remote.Hello, now time.Time) (sought []roster.ID) {
	s.checkedIn[id] = sighting{at: now, listened: s.listened, epoch: hello.Epoch}
	if s.session != nil && !s.awake && hello.Latest == s.base.Roster.Version {
		s.session.level[id] = true
	}
	if hello.Searched || len(s.missing) == 0 {
		s.attendance.Hear(id)
		s.takeNotes(hello.Notes, now)
		return nil
	}
	s.attendance.HearOf(id)
	first := rand.IntN(len(s.missing))
	for i := range min(len(s.missing), remote.MaxSought) {
		if other := s.missing[(first+i)%len(s.missing)]; other != id {
			sought = append(sought, other)
		}
	}
	return sought
}

// takeNotes checks at most one signature in vain, since an honest searcher has checked them all.
func (s *service) takeNotes(notes []peerlink.Note, now time.Time) {
	absence := s.config.Absence.Duration
	for _, note := range notes {
		id, signed := note.Says()
		if now.Sub(signed).Abs() > registry.Lately(absence) || s.attendance.Silence(id) <= registry.Lately(absence) {
			continue
		}
		if !note.Verify(s.Network, s.base.Roster) {
			return
		}
		s.attendance.HearOf(id)
	}
}
