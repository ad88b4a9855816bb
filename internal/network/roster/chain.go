package roster

import (
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Notice is how many epochs after the one in which it is submitted a version may
// take effect at the soonest: time for it to spread and for its links to open.
const Notice = 3

// Reasons why Chain.Add refuses a roster, besides ErrUnsigned and ErrSeed.
var (
	ErrKnown    = errors.New("roster is already the latest")
	ErrOld      = errors.New("roster is old")
	ErrConflict = errors.New("roster conflicts with an accepted one")
	ErrGap      = errors.New("roster skips a version")
)

// Chain is every accepted version, from the first. Add must not run
// beside any other method.
type Chain struct {
	genesis     *genesis.Genesis
	net         *sig.Network
	versions    []*Roster
	differences [][]byte // of each version from the one before
}

// NewChain checks rosters, which are versions 1, 2 and so on, and returns their chain.
func NewChain(g *genesis.Genesis, net *sig.Network, rosters ...*Roster) (*Chain, error) {
	if len(rosters) == 0 {
		return nil, errors.New("the network's first roster is missing")
	}
	c := &Chain{genesis: g, net: net}
	for _, r := range rosters {
		if err := c.Add(r); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Add accepts r if the authorities signed it and it follows the latest version.
// It does not look at the time, since a peer that was away must catch up.
func (c *Chain) Add(r *Roster) error {
	// Signatures come first, so that only the authorities can cause ErrConflict.
	if err := c.checkSigned(r); err != nil {
		return err
	}
	if err := c.Check(r); err != nil {
		return err
	}
	var difference []byte
	if r.Version > 1 {
		difference = r.Difference(c.Latest())
	}
	c.versions, c.differences = append(c.versions, r), append(c.differences, difference)
	return nil
}

// Check reports why Add would refuse r even with its signatures, if it would.
func (c *Chain) Check(r *Roster) error {
	if err := c.checkDraft(r); err != nil {
		return err
	}
	return r.checkSeeded(c.Signers(r.Version))
}

// checkDraft is Check for a roster that may still lack some draws.
func (c *Chain) checkDraft(r *Roster) error {
	latest := uint64(len(c.versions))
	switch held := c.Version(r.Version); {
	case r.Version > latest+1:
		return fmt.Errorf("%w: got version %d, and %d must come first", ErrGap, r.Version, latest+1)
	case held != nil && held.digest != r.digest:
		return fmt.Errorf("%w: version %d is %.8x, not %.8x", ErrConflict, r.Version, held.digest, r.digest)
	case held != nil && r.Version == latest:
		return fmt.Errorf("%w: version %d", ErrKnown, r.Version)
	case r.Version <= latest:
		return fmt.Errorf("%w: got version %d, and the latest is %d", ErrOld, r.Version, latest)
	}
	if err := r.CheckDraws(c.Signers(r.Version), c.net); err != nil {
		return err
	}
	if err := r.Sizes.Validate(r.Len()); err != nil {
		return fmt.Errorf("roster %d: %w", r.Version, err)
	}
	if err := c.checkPolicy(r); err != nil {
		return fmt.Errorf("roster %d: %w", r.Version, err)
	}
	if latest > 0 {
		return r.checkFollows(c.Latest())
	}
	if r.listDigest != c.genesis.FirstRoster {
		return fmt.Errorf("%w: genesis names %.8x as the members of version 1, not %.8x", ErrConflict, c.genesis.FirstRoster, r.listDigest)
	}
	if r.FromEpoch != 1 {
		return fmt.Errorf("roster 1 starts in epoch %d; it must start in epoch 1", r.FromEpoch)
	}
	return nil
}

func (r *Roster) checkFollows(previous *Roster) error {
	switch {
	case r.Previous != previous.digest:
		return fmt.Errorf("%w: version %d follows %.8x, not %.8x", ErrConflict, r.Version, r.Previous, previous.digest)
	case r.FromEpoch <= previous.FromEpoch:
		return fmt.Errorf("roster %d starts in epoch %d; it must start after its predecessor's epoch %d", r.Version, r.FromEpoch, previous.FromEpoch)
	case r.NextID < previous.NextID:
		return fmt.Errorf("roster %d would give out id %d again", r.Version, r.NextID)
	}
	for _, id := range r.ids {
		if _, stays := previous.position(id); !stays && id < previous.NextID {
			return fmt.Errorf("roster %d reuses id %d; a peer that returns joins under a new id", r.Version, id)
		}
	}
	if size := len(r.Difference(previous)); size > MaxDifference {
		return fmt.Errorf("roster %d differs from its predecessor by %d bytes, and at most %d can travel; spread the changes over several versions", r.Version, size, MaxDifference)
	}
	return nil
}

// At returns the version that governs epoch.
func (c *Chain) At(epoch uint64) *Roster {
	for _, r := range slices.Backward(c.versions) {
		if r.FromEpoch <= epoch {
			return r
		}
	}
	return c.versions[0]
}

// Latest returns the highest version, which may not be in effect yet.
func (c *Chain) Latest() *Roster { return c.versions[len(c.versions)-1] }

// Version returns version v, or nil if the chain lacks it.
func (c *Chain) Version(v uint64) *Roster {
	if v == 0 || v > uint64(len(c.versions)) {
		return nil
	}
	return c.versions[v-1]
}

// Difference returns version v as it travels, or nil if the chain lacks it or it is the first.
func (c *Chain) Difference(v uint64) []byte {
	if c.Version(v) == nil {
		return nil
	}
	return c.differences[v-1]
}

// Rebuild returns the version after the latest from its difference, for Add.
// That takes as long as to hash a roster, so the signatures are checked first.
func (c *Chain) Rebuild(difference []byte) (*Roster, error) {
	d, err := decodeDifference(difference)
	if err != nil {
		return nil, err
	}
	if err := c.checkSigned(d.changed); err != nil {
		return nil, err
	}
	if version, latest := d.changed.Version, c.Latest().Version; version <= latest {
		return nil, fmt.Errorf("%w: got version %d, and the latest is %d", ErrOld, version, latest)
	}
	return d.apply(c.Latest())
}
