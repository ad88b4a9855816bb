package service

// A version is dated by its signers' clocks, and each must begin after the last. So one that is signed while those clocks
// are far ahead holds up every other until its date. An authority therefore compares its clock with the members'.

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// maxUnwitnessed is for how long after a reseed is due an authority believes its own clock with no member's word.
const maxUnwitnessed = 24 * time.Hour

var (
	errClockAhead       = errors.New("its clock is ahead of the members'; set it right")
	errClockUnwitnessed = errors.New("by its clock the next version is over a day overdue, and too few members have checked in to confirm the date; see to its clock, or wait for them")
)

// sighting is a member's latest check-in.
type sighting struct {
	at       time.Time
	listened time.Duration // the service's, at that time
	epoch    uint64        // by the member's clock; 0 if it did not say
}

// clocks counts the members who have checked in after a time, by whether this authority's clock is now ahead of theirs.
// A sighting lasts for an epoch of listening, so one from just before a leap shows it.
func (s *service) clocks(after, now time.Time) (level, behind int) {
	for _, seen := range s.checkedIn {
		switch {
		case !seen.at.After(after):
		case seen.epoch == 0 || seen.epoch+roster.Notice >= s.Genesis.EpochAt(now):
			level++
		default:
			behind++
		}
	}
	return level, behind
}

// halfOfThoseExpected says whether so many are half of the members who check in during an epoch.
func (s *service) halfOfThoseExpected(members int) bool {
	return 2*members >= min(s.base.Roster.Len(), registry.CheckInsPerEpoch)
}

// checkClock says why the authority must not vote by its clock. Liars cannot stop it while half of the members check in.
func (s *service) checkClock(now time.Time) error {
	if s.base == nil {
		return nil
	}
	if level, behind := s.clocks(time.Time{}, now); behind > level && !s.halfOfThoseExpected(level) {
		return errClockAhead
	}
	if overdue := s.inForceSince().Add(s.config.Reseed.Duration + maxUnwitnessed); now.After(overdue) && !s.inTouchSince(overdue, now) {
		return errClockUnwitnessed
	}
	return nil
}

// inTouchSince says whether a time has passed, and a version would reach the members, since they have checked in after it.
// One that came late would void what was certified meanwhile. Members that have never run have certified nothing.
func (s *service) inTouchSince(due, now time.Time) bool {
	if !now.After(due) {
		return false
	}
	level, _ := s.clocks(due, now)
	return s.halfOfThoseExpected(level) || !s.halfOfThoseExpected(s.attendance.EverHeard())
}
