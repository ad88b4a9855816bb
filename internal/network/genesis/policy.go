package genesis

import (
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// Policy says whom and what a network trusts. Genesis has the first, and any
// roster version after the first may bring another.
type Policy struct {
	Schemes []string // accepted evidence; the first is the default
	// Sources may sign stamps. A stamp names its source by its place here,
	// so one that is retired leaves the zero key, and a place is never used again.
	Sources     []sig.PublicKey
	Authorities []sig.PublicKey // who may sign the next roster version
	Quorum      int             // how many of them must; more than half
	// Protocol is the lowest protocol version that a link may speak. With 0, any will do.
	Protocol int
	// Distrusts is zero in the lab's networks, and in any whose files do not mention it.
	Distrusts Trust
}

// Clone returns a copy that may be changed.
func (p *Policy) Clone() *Policy {
	c := *p
	c.Schemes, c.Sources, c.Authorities = slices.Clone(p.Schemes), slices.Clone(p.Sources), slices.Clone(p.Authorities)
	return &c
}

// Source returns the key of the source in that place, unless there is none or it is retired.
func (p *Policy) Source(place int) (sig.PublicKey, bool) {
	if place >= len(p.Sources) {
		return sig.PublicKey{}, false
	}
	return p.Sources[place], !retired(p.Sources[place])
}

// ActiveSources returns the keys of the sources that are not retired.
func (p *Policy) ActiveSources() []sig.PublicKey {
	return slices.DeleteFunc(slices.Clone(p.Sources), retired)
}

func retired(source sig.PublicKey) bool { return source == sig.PublicKey{} }

// AppendTo appends the encoding that genesis and rosters share, which leaves Protocol out.
// Distrusts has the upper half of the quorum's four bytes, so a policy without it keeps its hash.
func (p *Policy) AppendTo(b []byte) []byte {
	b = appendInts(b, int(p.Distrusts)<<16|p.Quorum, len(p.Schemes))
	for _, scheme := range p.Schemes {
		b = append(appendInts(b, len(scheme)), scheme...)
	}
	for _, keys := range [][]sig.PublicKey{p.Sources, p.Authorities} {
		b = appendInts(b, len(keys))
		for _, key := range keys {
			b = append(b, key[:]...)
		}
	}
	return b
}

func appendInts(b []byte, values ...int) []byte {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b
}
