package roster

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const drawDomain sig.Domain = "seed"

// ErrSeed marks a roster whose seed is missing, or was not made by the authorities' draws.
var ErrSeed = errors.New("roster has no true seed")

// Draw is an authority's part of a seed. It has one for each ListDigest, which
// nobody else can foresee, and a seed is the hash of a quorum of them.
type Draw struct {
	Authority int // its place among the signers: see Chain.Signers
	Proof     sig.Draw
}

// Draws returns the draws that r carries, unchecked.
func (r *Roster) Draws() []Draw { return slices.Clone(r.draws) }

// Draw returns r with the draw of the authority that holds key added. The caller
// must draw for only one member list of a version, or a drafter could try lists
// until one gave a seed that suited it.
func (r *Roster) Draw(signers *genesis.Policy, net *sig.Network, key *sig.PrivateKey) (*Roster, error) {
	authority, err := authorityOf(signers, key)
	if err != nil {
		return nil, err
	}
	return r.WithDraws(signers, Draw{authority, net.Draw(key, drawDomain, r.listDigest[:])}), nil
}

// WithDraws returns r with these draws added until it has a quorum, and then with its Seed.
func (r *Roster) WithDraws(signers *genesis.Policy, draws ...Draw) *Roster {
	drawn := *r
	for _, d := range draws {
		if len(drawn.draws) < signers.Quorum {
			drawn.draws = byAuthority(append(slices.Clone(drawn.draws), d))
		}
	}
	drawn.Seed = seedOf(signers, drawn.draws)
	drawn.digest = drawn.hashWhole()
	return &drawn
}

// seedOf returns the seed that draws make, or nil if they are not a quorum.
func seedOf(signers *genesis.Policy, draws []Draw) []byte {
	if len(draws) != signers.Quorum {
		return nil
	}
	input := []byte("tallyfold/v1/seed\x00")
	for _, d := range draws {
		input = append(input, d.Proof.Value()...)
	}
	seed := sha256.Sum256(input)
	return seed[:]
}

// CheckDraws returns ErrSeed unless r's draws are true, and its seed is the one
// that they make: none, while they are short of a quorum.
func (r *Roster) CheckDraws(signers *genesis.Policy, net *sig.Network) error {
	for _, d := range r.draws {
		if d.Authority >= len(signers.Authorities) || !net.VerifyDraw(signers.Authorities[d.Authority], drawDomain, r.listDigest[:], d.Proof) {
			return fmt.Errorf("%w: the draw of authority %d on version %d is false, or for other members", ErrSeed, d.Authority, r.Version)
		}
	}
	if len(r.draws) > signers.Quorum || !bytes.Equal(r.Seed, seedOf(signers, r.draws)) {
		return fmt.Errorf("%w: the seed of version %d does not come from %d authorities' draws", ErrSeed, r.Version, signers.Quorum)
	}
	return nil
}

func (r *Roster) checkSeeded(signers *genesis.Policy) error {
	if len(r.draws) < signers.Quorum {
		return fmt.Errorf("%w: version %d has %d of the %d draws that it needs", ErrSeed, r.Version, len(r.draws), signers.Quorum)
	}
	return nil
}
