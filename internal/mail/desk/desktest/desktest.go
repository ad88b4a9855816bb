// Package desktest stands in for a desk, in the tests of the protocols that use one.
package desktest

import (
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/mail/desk"
)

// Epoch is that of every verdict.
const Epoch = 7

// Desk gives the verdicts that it was told to.
type Desk struct {
	// Verdicts is by the item's String.
	Verdicts map[string]desk.Verdict
	Stale    string
	Full     bool
	// Sighted has the String of each sighting that there was room for.
	Sighted []string
}

// Standing is as [desk.Desk.Standing].
func (d *Desk) Standing() desk.Verdict { return desk.Verdict{Epoch: Epoch, Stale: d.Stale} }

// Look is as [desk.Desk.Look].
func (d *Desk) Look(item evidence.Item) desk.Verdict {
	if v, ok := d.Verdicts[item.String()]; ok && d.Stale == "" {
		v.Epoch = Epoch
		return v
	}
	return d.Standing()
}

// Sight is as [desk.Desk.Sight].
func (d *Desk) Sight(item evidence.Item) bool {
	if !d.Full {
		d.Sighted = append(d.Sighted, item.String())
	}
	return !d.Full
}
