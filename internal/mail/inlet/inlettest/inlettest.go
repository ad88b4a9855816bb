// Package inlettest stands in for an inlet, in the tests of the protocols that use one.
package inlettest

import (
	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Epoch is that of every verdict.
const Epoch = 7

// Inlet gives the verdicts that it was told to.
type Inlet struct {
	// Verdicts is by the item's String.
	Verdicts map[string]inlet.Verdict
	Stale    string
	Full     bool
	// Ending is the String of an item that ends another.
	Ending string
	// Unsaved is what becomes of the sightings that are to be saved.
	Unsaved error
	// Sighted has the String of each sighting that there was room for.
	Sighted []string
}

// Standing is as [inlet.Inlet.Standing].
func (in *Inlet) Standing() inlet.Verdict { return inlet.Verdict{Epoch: Epoch, Stale: in.Stale} }

// Look is as [inlet.Inlet.Look].
func (in *Inlet) Look(item evidence.Item) inlet.Verdict {
	if v, ok := in.Verdicts[item.String()]; ok && in.Stale == "" {
		v.Epoch = Epoch
		return v
	}
	return in.Standing()
}

// Sight is as [inlet.Door.Sight].
func (in *Inlet) Sight(item evidence.Item) bool {
	if !in.Full {
		in.Sighted = append(in.Sighted, item.String())
	}
	return !in.Full
}

// Save is as [inlet.Door.Save], but calls done before it returns.
func (in *Inlet) Save(items []evidence.Item, done func(error)) error {
	for _, item := range items {
		if !in.Sight(item) {
			return inlet.ErrFull
		}
	}
	done(in.Unsaved)
	return nil
}

// Check is as [inlet.Door.Check] within the node's rate, but tells before it returns.
func (in *Inlet) Check(item evidence.Item, later func() func(inlet.Verdict, error)) (inlet.Verdict, error) {
	v := in.Look(item)
	switch room := in.Sight(item); {
	case v.Stale != "":
		return v, nil
	case !room:
		return inlet.Verdict{}, inlet.ErrFull
	case in.Unsaved == inlet.ErrNotMember:
		later()(v, nil)
	default:
		later()(v, in.Unsaved)
	}
	return inlet.Verdict{}, inlet.ErrLater
}

// EndsAnother is as [inlet.Inlet.EndsAnother].
func (in *Inlet) EndsAnother(item evidence.Item) bool { return item.String() == in.Ending }
