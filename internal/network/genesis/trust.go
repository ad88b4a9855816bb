package genesis

import (
	"fmt"
	"slices"
	"strings"
)

// Trust is a set of parties on whose word alone a network may call an item popular.
type Trust uint16

// The parties.
const (
	// AnyClaims is any members, if they are as many as a listing takes.
	AnyClaims Trust = 1 << iota
	// OneSource is any single source of stamps.
	OneSource

	// Anyone is both. A network that is founded with the defaults distrusts it.
	Anyone = AnyClaims | OneSource
)

// trustNames is in the order of the bits.
var trustNames = []string{"any-claims", "one-source"}

const noTrust = "none"

// String returns the names, with commas between them.
func (t Trust) String() string {
	if t == 0 {
		return noTrust
	}
	var names []string
	for bit, name := range trustNames {
		if t&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// ParseTrust is the inverse of String.
func ParseTrust(text string) (t Trust, err error) {
	if text == noTrust {
		return 0, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		bit := slices.Index(trustNames, name)
		if bit < 0 {
			return 0, fmt.Errorf("cannot trust %.40q; choose %s, or from %q", name, noTrust, trustNames)
		}
		t |= 1 << bit
	}
	return t, nil
}

// MarshalText implements [encoding.TextMarshaler].
func (t Trust) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (t *Trust) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTrust(string(text))
	return err
}

// Trusted returns the parties that the policy does not distrust.
func (p *Policy) Trusted() Trust { return Anyone &^ p.Distrusts }

// Trusts says whether a party's word alone makes an item popular.
func (p *Policy) Trusts(party Trust) bool { return p.Distrusts&party == 0 }

// namesTrust is the first protocol whose networks all have the trust that they chose.
const namesTrust = 7

// TrustOnly makes the policy distrust all but some parties.
func (p *Policy) TrustOnly(t Trust) {
	p.Distrusts = Anyone &^ t
	if t == Anyone { // Nothing else would tell that choice from none.
		p.Protocol = max(p.Protocol, namesTrust)
	}
}

// NamesTrust is false of a policy that is older than that choice, and so trusts anyone.
func (p *Policy) NamesTrust() bool { return p.Distrusts != 0 || p.Protocol >= namesTrust }

// LeastTrust returns the least with which the policy's schemes can list anything.
func (p *Policy) LeastTrust() Trust {
	safe := p.Clone()
	safe.TrustOnly(0)
	if safe.Validate() != nil {
		return OneSource
	}
	return 0
}

// SourcesNeeded returns from how many sources a listing's stamps must come, if it has that many: over a third, and at least two.
func (p *Policy) SourcesNeeded() int {
	if p.Trusts(OneSource) {
		return 1
	}
	return max(2, len(p.ActiveSources())/3+1)
}
