package role

import (
	"cmp"
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// Signature is one peer's, among several on the same body.
type Signature struct {
	Signer roster.ID
	Bytes  []byte
}

// PackSignatures returns their wire form, which is in the order of signers.
func PackSignatures(signatures []Signature) []byte {
	slices.SortFunc(signatures, func(a, b Signature) int { return cmp.Compare(a.Signer, b.Signer) })
	b := make([]byte, 0, len(signatures)*(sig.SignatureSize+3))
	for _, s := range signatures {
		b = append(wire.AppendUint32(b, uint32(s.Signer)), s.Bytes...)
	}
	return b
}

// UnpackSignatures is the inverse of PackSignatures. No signer is there twice.
func UnpackSignatures(b []byte) ([]Signature, error) {
	signatures := make([]Signature, 0, len(b)/sig.SignatureSize)
	for r := wire.NewReader(b); r.More(); {
		s := Signature{roster.ID(r.Uint32()), r.Bytes(sig.SignatureSize)}
		if n := len(signatures); r.Err() != nil || n > 0 && s.Signer <= signatures[n-1].Signer {
			return nil, errors.New("malformed signatures")
		}
		signatures = append(signatures, s)
	}
	return signatures, nil
}

// Claims says that each signature is on the body.
func (v *View) Claims(d sig.Domain, body []byte, signatures []Signature) []sig.Claim {
	claims := make([]sig.Claim, len(signatures))
	for i, s := range signatures {
		claims[i] = v.Claim(s.Signer, d, body, s.Bytes)
	}
	return claims
}

// Ballot gathers signatures on one body until there are enough true ones.
type Ballot struct {
	Domain sig.Domain
	Body   []byte
	Enough int

	checked, unchecked []Signature
}

// Add takes a signature. The caller bounds how many false ones a sender can add.
func (b *Ballot) Add(s Signature) {
	same := func(o Signature) bool { return o.Signer == s.Signer }
	repeat := func(o Signature) bool { return same(o) && string(o.Bytes) == string(s.Bytes) }
	if !slices.ContainsFunc(b.checked, same) && !slices.ContainsFunc(b.unchecked, repeat) {
		b.unchecked = append(b.unchecked, Signature{s.Signer, slices.Clone(s.Bytes)})
	}
}

// Count returns exactly Enough true signatures, or nil. It checks none until
// there could be enough, so that they are checked in one batch, and tells
// `forged` of the false ones.
func (b *Ballot) Count(v *View, forged func(Signature)) []Signature {
	for len(b.checked) < b.Enough {
		short := b.Enough - len(b.checked)
		if len(b.unchecked) < short {
			return nil
		}
		batch := b.unchecked[:short]
		b.unchecked = b.unchecked[short:]
		for i, ok := range v.Network.VerifyEach(v.Claims(b.Domain, b.Body, batch)) {
			switch s := batch[i]; {
			case !ok:
				forged(s)
			case !slices.ContainsFunc(b.checked, func(o Signature) bool { return o.Signer == s.Signer }):
				b.checked = append(b.checked, s)
			}
		}
	}
	return b.checked
}
