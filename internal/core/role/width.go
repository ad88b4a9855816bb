package role

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// Width is how much of a jury is sent proofs: its narrow part, unless a certificate of its epoch has lately needed the rest.
// Peers need not agree on it, since whoever is asked for a vote fetches what it lacks.
type Width struct {
	wideIn uint64
	wideAt time.Time
}

// Take takes an update of a jury. Liars who bury some items still vote for pulses, and for the others.
func (w *Width) Take(verified rules.VerifiedUpdate) {
	switch u := verified.Update(); {
	case u.Epoch < w.wideIn, u.Time.Before(w.wideAt) && u.Epoch == w.wideIn:
	case !verified.Signers().NarrowCarries(u.Signed):
		w.wideIn, w.wideAt = u.Epoch, u.Time
	case !u.IsPulse() && u.Time.Sub(w.wideAt) >= params.Idle:
		w.wideIn = 0
	}
}

// WideSince says whether a jury has needed the rest for a proposal of some time or later, and has not done without them since.
func (w Width) WideSince(jury *rules.Jury, t time.Time) bool {
	return !w.Narrow(jury) && (jury.NarrowRanks == 0 || !w.wideAt.Before(t))
}

// Narrow says whether a jury's narrow part will do.
func (w Width) Narrow(jury *rules.Jury) bool { return jury.NarrowRanks > 0 && jury.Epoch != w.wideIn }
