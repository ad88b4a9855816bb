package roster

import (
	"errors"
	"fmt"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// ErrLate marks a roster that could take effect before every peer has it.
var ErrLate = errors.New("roster comes too late")

// Review reports why, in this epoch, an authority should neither draw for r nor
// sign it as the next version. r need not have its seed yet.
//
// Peers take two things on the authorities' word: that r comes in time, which
// Review checks, and that each new vote key has a proof of possession, which
// is on its owner's card.
func (c *Chain) Review(r *Roster, epoch uint64) error {
	if err := c.checkDraft(r); err != nil {
		return err
	}
	return r.CheckNotice(epoch)
}

// ReviewFirst is Review for version 1, which needs no notice.
func ReviewFirst(g *genesis.Genesis, net *sig.Network, r *Roster) error {
	return (&Chain{genesis: g, net: net}).checkDraft(r)
}

// CheckNotice reports whether r, if submitted in this epoch, has time to spread.
func (r *Roster) CheckNotice(epoch uint64) error {
	if r.FromEpoch < epoch+Notice {
		return fmt.Errorf("%w: it starts in epoch %d, this is epoch %d, and peers need %d epochs' notice", ErrLate, r.FromEpoch, epoch, Notice)
	}
	return nil
}
