package peer

import (
	"errors"
	"time"

	"github.com/samber/lo"
)

// A Refusal is the ErrFull for a batch.
type Refusal struct {
	// Delay is for how long the answer should be kept back. A relay that does not wait would otherwise keep its node busy refusing.
	Delay  time.Duration
	spared []int // places in the batch
}

func (*Refusal) Error() string { return ErrFull.Error() }

func (*Refusal) Unwrap() error { return ErrFull }

// Spared returns what is to be observed of a batch, given Screen's result. Part of a refused one may be, and is confirmed only with
// the rest: new mail that a relay has put among much that was refused, or the head of a batch that is too large ever to be sent in time.
func Spared[T any](screened error, batch []T) []T {
	if screened == nil {
		return batch
	}
	if r, refused := errors.AsType[*Refusal](screened); refused {
		return pick(batch, r.spared)
	}
	return nil
}

func pick[T any](all []T, places []int) []T {
	return lo.Map(places, func(place, _ int) T { return all[place] })
}
