package role

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// Width is how much of a jury is put to work. Each epoch begins with all of it. Once its narrow part has certified
// some entries alone, only that is sent proofs and proposals, until a certificate has others' votes again.
//
// Peers need not agree on it: a ballot that falls short goes to the whole jury, and so does a proof that is sent again.
type Width struct {
	epoch  uint64
	narrow bool
	// narrowings is bounded, as liars can vote only until the jury is narrow, and each widening takes a while.
	narrowings int
}

// Take takes an update of a jury.
func (w *Width) Take(verified rules.VerifiedUpdate) {
	u := verified.Update()
	if narrow := verified.Signers().IsNarrow(u.Certificate); !narrow || !u.IsPulse() { // Liars who bury an item still vote for pulses.
		w.Set(u.Epoch, narrow)
	}
}

// Set narrows an epoch's jury if it may, or widens it.
func (w *Width) Set(epoch uint64, narrow bool) {
	if epoch > w.epoch {
		*w = Width{epoch: epoch}
	}
	if epoch == w.epoch && narrow != w.narrow {
		if w.narrow = narrow && w.narrowings < params.MaxNarrowings; w.narrow {
			w.narrowings++
		}
	}
}

// Narrow says whether the narrow part of an epoch's jury will do.
func (w Width) Narrow(epoch uint64) bool { return w.narrow && w.epoch == epoch }
