package sim

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// signatures is a sig.Backend that does no sum twice. It gives the real one's
// answers: what it signed itself is valid, and the rest is really checked, once.
type signatures struct {
	real sig.Backend
	// known becomes older when it is full, and what was older is forgotten.
	known, older map[signature]verdict
}

// maxKnown keeps the memory of signatures to about half a gigabyte.
const maxKnown = 1 << 20

type signature struct {
	key   sig.PublicKey
	bytes sig.Signature
}

type verdict struct {
	message string
	valid   bool
}

func newSignatures() *signatures {
	return &signatures{real: sig.NewEd25519(), known: map[signature]verdict{}}
}

func (m *signatures) note(name signature, v verdict) {
	if len(m.known) >= maxKnown {
		m.older, m.known = m.known, map[signature]verdict{}
	}
	m.known[name] = v
}

func (m *signatures) Sign(k *sig.PrivateKey, message []byte) []byte {
	bytes := m.real.Sign(k, message)
	m.note(signature{k.Public(), sig.Signature(bytes)}, verdict{string(message), true})
	return bytes
}

func (m *signatures) Verify(s sig.Signed) bool {
	if len(s.Signature) != sig.SignatureSize {
		return false
	}
	name := signature{s.Key, sig.Signature(s.Signature)}
	known, ok := m.known[name]
	if !ok {
		known, ok = m.older[name]
	}
	if ok && known.message == string(s.Message) {
		return known.valid
	}
	valid := m.real.Verify(s)
	if !known.valid {
		m.note(name, verdict{string(s.Message), valid})
	}
	return valid
}

func (m *signatures) VerifyAll(batch []sig.Signed) bool {
	return !slices.ContainsFunc(batch, func(s sig.Signed) bool { return !m.Verify(s) })
}

// beacons is a beacon.Suite that gives beacon.BLS's answers, and does no sum twice.
type beacons struct {
	digests map[beacon.Group][32]byte
	signed  map[ownShare][]byte
	rounds  map[share]round // of the shares signed here
	values  map[round][]byte
	checked map[claim]bool
}

// round is one epoch of one beacon key.
type round struct {
	group, network [32]byte
	epoch          uint64
}

type ownShare struct {
	round
	key beacon.KeyShare
}

type share struct {
	index int
	bytes string
}

// claim is a share of a round or, with the index wholeValue, its value.
type claim struct {
	round
	share
}

const wholeValue = -1

func newBeacons() *beacons {
	return &beacons{map[beacon.Group][32]byte{}, map[ownShare][]byte{}, map[share]round{}, map[round][]byte{}, map[claim]bool{}}
}

func (m *beacons) digest(g beacon.Group) [32]byte { return remember(m.digests, g, g.Digest) }

// Sign takes k to be a true share, as all that the simulator deals are.
func (m *beacons) Sign(k beacon.KeyShare, network [32]byte, epoch uint64) []byte {
	r := round{k.Group, network, epoch}
	bytes := remember(m.signed, ownShare{r, k}, func() []byte { return beacon.BLS.Sign(k, network, epoch) })
	m.rounds[share{k.Index, string(bytes)}] = r
	return slices.Clone(bytes)
}

func (m *beacons) VerifyShare(g beacon.Group, index int, network [32]byte, epoch uint64, bytes []byte) bool {
	c := claim{round{m.digest(g), network, epoch}, share{index, string(bytes)}}
	if r, ok := m.rounds[c.share]; ok {
		return r == c.round
	}
	return index != wholeValue && remember(m.checked, c, func() bool { return beacon.BLS.VerifyShare(g, index, network, epoch, bytes) })
}

// Combine relies on every majority of one round's true shares making the same value.
func (m *beacons) Combine(g beacon.Group, shares map[int][]byte) ([]byte, error) {
	r, ok := m.roundOf(g, shares)
	if value := m.values[r]; ok && value != nil {
		return slices.Clone(value), nil
	}
	value, err := beacon.BLS.Combine(g, shares)
	if ok && err == nil {
		m.values[r] = slices.Clone(value)
	}
	return value, err
}

// roundOf says whether the shares that Combine would use are true, and of one round.
func (m *beacons) roundOf(g beacon.Group, shares map[int][]byte) (round, bool) {
	if len(shares) < g.Threshold() {
		return round{}, false
	}
	used := slices.Sorted(maps.Keys(shares))[:g.Threshold()]
	r := m.rounds[share{used[0], string(shares[used[0]])}]
	other := func(i int) bool { return m.rounds[share{i, string(shares[i])}] != r }
	return r, r.group == m.digest(g) && !slices.ContainsFunc(used, other)
}

func (m *beacons) Verify(g beacon.Group, network [32]byte, epoch uint64, value []byte) bool {
	r := round{m.digest(g), network, epoch}
	if only, ok := m.values[r]; ok {
		return slices.Equal(value, only)
	}
	return remember(m.checked, claim{r, share{wholeValue, string(value)}}, func() bool { return beacon.BLS.Verify(g, network, epoch, value) })
}

func remember[K comparable, V any](known map[K]V, key K, compute func() V) V {
	value, ok := known[key]
	if !ok {
		value = compute()
		known[key] = value
	}
	return value
}
