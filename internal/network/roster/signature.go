package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const domain sig.Domain = "roster"

// ErrUnsigned marks a roster without a quorum of true signatures.
var ErrUnsigned = errors.New("roster is not signed by the authorities")

// Signature is an authority's signature over a roster's digest.
type Signature struct {
	Authority int // its place among the signers: see Chain.Signers
	Bytes     sig.Signature
}

// Signatures returns the signatures that r carries, unchecked.
func (r *Roster) Signatures() []Signature { return slices.Clone(r.signatures) }

// Sign returns r, which must have its seed, with the signature of the authority that
// holds key added. The caller must never sign two different rosters of one version.
func (r *Roster) Sign(signers *genesis.Policy, net *sig.Network, key *sig.PrivateKey) (*Roster, error) {
	authority, err := authorityOf(signers, key)
	if err != nil {
		return nil, err
	}
	if err := r.checkSeeded(signers); err != nil {
		return nil, err
	}
	return r.With(Signature{authority, sig.Signature(net.Sign(key, domain, r.digest[:]))}), nil
}

func authorityOf(signers *genesis.Policy, key *sig.PrivateKey) (int, error) {
	authority := slices.Index(signers.Authorities, key.Public())
	if authority < 0 {
		return 0, fmt.Errorf("key %v is not one of the authorities", key.Public())
	}
	return authority, nil
}

// With returns r with these signatures added, in place of any by the same authorities.
func (r *Roster) With(signatures ...Signature) *Roster {
	signed := *r
	signed.signatures = slices.Concat(signatures, r.signatures)
	slices.SortStableFunc(signed.signatures, func(a, b Signature) int { return cmp.Compare(a.Authority, b.Authority) })
	signed.signatures = slices.CompactFunc(signed.signatures, func(a, b Signature) bool { return a.Authority == b.Authority })
	return &signed
}

// CheckSignatures returns ErrUnsigned unless r carries a quorum of signatures, all true.
func (r *Roster) CheckSignatures(signers *genesis.Policy, net *sig.Network) error {
	if len(r.signatures) < signers.Quorum {
		return fmt.Errorf("%w: version %d has %d of the %d signatures that it needs", ErrUnsigned, r.Version, len(r.signatures), signers.Quorum)
	}
	for _, s := range r.signatures {
		if s.Authority >= len(signers.Authorities) || !net.Verify(signers.Authorities[s.Authority], domain, r.digest[:], s.Bytes[:]) {
			return fmt.Errorf("%w: the signature of authority %d on version %d is false, or for another network", ErrUnsigned, s.Authority, r.Version)
		}
	}
	return nil
}
