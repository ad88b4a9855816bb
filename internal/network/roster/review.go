package roster

import (
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/beacon"
)

// maxSeedAge, in epochs, bounds the beacons that a drafter can choose among, while
// leaving time for a ceremony and for the signing.
const maxSeedAge = 288

// ErrLate marks a roster that could take effect before every peer has it.
var ErrLate = errors.New("roster comes too late")

// Review reports why, in this epoch, an authority should not sign r as the next
// version. It goes beyond Check to what peers take on the authorities' word: that
// r comes in time, and that nobody picked its seed or its keepers.
//
// If r has NewKeepers, the authority must also see that a ceremony made their key.
func (c *Chain) Review(r *Roster, epoch uint64) error {
	if err := c.Check(r); err != nil {
		return err
	}
	if err := r.CheckNotice(epoch); err != nil {
		return err
	}
	if r.SeedEpoch+maxSeedAge < epoch || !beacon.BLS.Verify(c.At(r.SeedEpoch).Beacon, c.net.ID, r.SeedEpoch, r.Seed) {
		return fmt.Errorf("the seed of roster %d is not the beacon of one of the last %d epochs; draft it again", r.Version, maxSeedAge)
	}
	return c.CheckKeepers(r)
}

// CheckNotice reports whether r, if submitted in this epoch, has time to spread.
func (r *Roster) CheckNotice(epoch uint64) error {
	if r.FromEpoch < epoch+Notice {
		return fmt.Errorf("%w: it starts in epoch %d, this is epoch %d, and peers need %d epochs' notice", ErrLate, r.FromEpoch, epoch, Notice)
	}
	return nil
}

// NewKeepers reports whether r has other keepers, or another key, than the latest version.
func (c *Chain) NewKeepers(r *Roster) bool {
	return r.Beacon != c.Latest().Beacon || !slices.Equal(r.Keepers, c.Latest().Keepers)
}

// CheckKeepers reports whether the keepers of r, a draft of the next version, were
// either drawn by its seed or kept on in sufficient number.
func (c *Chain) CheckKeepers(r *Roster) error {
	if c.NewKeepers(r) {
		if !slices.Equal(r.Keepers, DrawKeepers(r.Seed, r.ids, c.genesis.Keepers(r.Len()))) {
			return fmt.Errorf("the keepers of roster %d are not those that its seed draws", r.Version)
		}
		return nil
	}
	gone := 0
	for _, id := range r.Keepers {
		if _, ok := r.position(id); !ok {
			gone++
		}
	}
	// With a sixth gone, a silent third could stop the beacon, and only it can seed a new draw.
	if 6*gone >= len(r.Keepers) {
		return fmt.Errorf("%d of the %d keepers would have left, which puts the beacon at risk; draft with --new-keepers", gone, len(r.Keepers))
	}
	return nil
}
