package feed

import "tallyfold.org/tallyfold/internal/clock"

// OutOfTouch is Stale for a reason other than that counting is behind, or has stopped, or that it is Hasty. A peer that is stale only for that has all that has been listed.
func (s Standing) OutOfTouch(now clock.Time) bool {
	s.CurrentUntil, s.Behind, s.Hasty = max(s.CurrentUntil, s.Head.FreshUntil()), false, false
	return s.Stale(now) != ""
}
