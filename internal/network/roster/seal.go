package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const domain sig.Domain = "roster"

// MaxSealSize has room for the largest policy, and a signature from each authority.
const MaxSealSize = 32 << 10

// ErrUnsigned marks a roster without a quorum of true signatures.
var ErrUnsigned = errors.New("roster is not signed by the authorities")

// Signature is an authority's signature on a version.
type Signature struct {
	Authority int // its place among the signers: see Chain.Signers
	Bytes     sig.Signature
}

// Seal is the part of a version that its signatures can be checked by, without its members.
// It shows which policy the version had, and so who could sign the versions after it.
type Seal struct {
	Header     // without FromEpoch, Former and Seed
	digest     [32]byte
	signatures []Signature // ascending by authority
}

// Seal returns r's seal.
func (r *Roster) Seal() Seal {
	h := r.Header
	h.FromEpoch, h.Former, h.Seed = 0, nil, nil
	return Seal{h, r.digest, r.signatures}
}

// signed returns what the authorities sign. It names them, so that a signature
// cannot be counted towards the quorum of any other policy.
func (s Seal) signed(signers *genesis.Policy) []byte {
	return append(s.appendTo(appendPolicy(nil, signers)), s.digest[:]...)
}

// Holds reports whether a signature is true.
func (s Seal) Holds(signature Signature, signers *genesis.Policy, net *sig.Network) bool {
	if signature.Authority >= len(signers.Authorities) {
		return false
	}
	return net.Verify(signers.Authorities[signature.Authority], domain, s.signed(signers), signature.Bytes[:])
}

// check returns ErrUnsigned unless s carries a quorum of signatures, all true.
func (s Seal) check(signers *genesis.Policy, net *sig.Network) error {
	if len(s.signatures) < signers.Quorum {
		return fmt.Errorf("%w: version %d has %d of the %d signatures that it needs", ErrUnsigned, s.Version, len(s.signatures), signers.Quorum)
	}
	for _, signature := range s.signatures {
		if !s.Holds(signature, signers, net) {
			return fmt.Errorf("%w: the signature of authority %d on version %d is false, or for another network", ErrUnsigned, signature.Authority, s.Version)
		}
	}
	return nil
}

// Encode returns the seal's one encoding, which docs/roster-formats.md describes.
func (s Seal) Encode() []byte {
	return appendSignatures(append(s.appendTo([]byte(magic)), s.digest[:]...), s.signatures)
}

// DecodeSeal reads a seal. It checks the form only: Resume decides whether to believe it.
func DecodeSeal(data []byte) (Seal, error) {
	r, in := new(Roster), newReader(bytes.NewReader(data), int64(len(data)))
	readDigest := func(in *reader) error {
		copy(r.digest[:], in.take(sha256.Size))
		return nil
	}
	if err := in.read(r.readHeader, readDigest, r.readSignatures); err != nil {
		return Seal{}, fmt.Errorf("malformed seal: %w", err)
	}
	return r.Seal(), nil
}

func appendPolicy(b []byte, p *genesis.Policy) []byte {
	return binary.BigEndian.AppendUint16(p.AppendTo(b), uint16(p.Protocol))
}

func appendSignatures(b []byte, signatures []Signature) []byte {
	b = append(b, byte(len(signatures)))
	for _, s := range signatures {
		b = append(append(b, byte(s.Authority)), s.Bytes[:]...)
	}
	return b
}

// Signatures returns the signatures that r carries, unchecked.
func (r *Roster) Signatures() []Signature { return slices.Clone(r.signatures) }

// Sign returns r, which must have its seed, with the signature of the authority that
// holds key added. The caller must never sign two different rosters of one version.
func (r *Roster) Sign(signers *genesis.Policy, net *sig.Network, key *sig.PrivateKey) (*Roster, error) {
	authority, err := authorityOf(signers, key)
	if err == nil {
		err = r.checkSeeded(signers)
	}
	if err != nil {
		return nil, err
	}
	return r.With(Signature{authority, sig.Signature(net.Sign(key, domain, r.Seal().signed(signers)))}), nil
}

// With returns r with these signatures added, in place of any by the same authorities.
func (r *Roster) With(signatures ...Signature) *Roster {
	signed := *r
	signed.signatures = byAuthority(slices.Concat(signatures, r.signatures))
	return &signed
}

// SealAfter returns what proves, to one whose latest version is given, that there is a later: a seal that its authorities signed.
func (c *Chain) SealAfter(version uint64) (s Seal, found bool) {
	for _, change := range c.changes {
		if change.Version > version {
			return change, true
		}
	}
	return c.Latest().Seal(), c.Latest().Version > version
}

// CheckLater returns an error unless s proves that there is a version after c's latest.
func (c *Chain) CheckLater(s Seal) error {
	if latest := c.Latest().Version; s.Version <= latest {
		return fmt.Errorf("%w: got the seal of version %d, and the latest is %d", ErrOld, s.Version, latest)
	}
	return s.check(c.Signers(s.Version), c.net)
}
