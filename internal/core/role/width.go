package role

import "tallyfold.org/tallyfold/internal/rules"

// Width is how much of a jury is sent proofs: its narrow part, unless the epoch's last certificate needed the rest.
// Peers need not agree on it, since whoever is asked for a vote fetches what it lacks.
type Width struct{ wideIn uint64 }

// Take takes an update of a jury.
func (w *Width) Take(verified rules.VerifiedUpdate) {
	switch u := verified.Update(); {
	case u.Epoch < w.wideIn:
	case !verified.Signers().NarrowCarries(u.Signed):
		w.wideIn = u.Epoch
	case !u.IsPulse(): // Liars who bury an item still vote for pulses.
		w.wideIn = 0
	}
}

// Narrow says whether a jury's narrow part will do.
func (w Width) Narrow(jury *rules.Jury) bool { return jury.NarrowRanks > 0 && jury.Epoch != w.wideIn }
