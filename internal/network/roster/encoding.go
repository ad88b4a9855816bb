package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Limits on a roster.
const (
	MaxSize    = 64 << 20 // bytes, encoded
	MaxAddress = 255      // bytes
	maxSeed    = 255      // bytes
)

const (
	magic         = "tallyfold/v1/roster\x00"
	keySize       = 32
	idSize        = 4
	minMemberSize = idSize + keySize + 1
)

var errTruncated = errors.New("it ends too soon")

// New returns an unsigned roster. The members may be in any order.
func New(h Header, members []Member) (*Roster, error) {
	if len(h.Seed) > maxSeed {
		return nil, fmt.Errorf("roster: a seed of %d bytes is over the limit of %d", len(h.Seed), maxSeed)
	}
	members = slices.Clone(members)
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	if len(members) > 0 {
		h.NextID = max(h.NextID, members[len(members)-1].ID+1)
	}
	b := binary.BigEndian.AppendUint32(h.appendTo([]byte(magic)), uint32(len(members)))
	for _, m := range members {
		if len(m.Address) > MaxAddress {
			return nil, fmt.Errorf("roster: the address of peer %d is over %d bytes", m.ID, MaxAddress)
		}
		b = append(binary.BigEndian.AppendUint32(b, uint32(m.ID)), m.Key[:]...)
		b = append(append(b, byte(len(m.Address))), m.Address...)
	}
	return Decode(appendSignatures(b, nil))
}

func (h Header) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, h.Version)
	b = binary.BigEndian.AppendUint64(b, h.FromEpoch)
	b = append(b, h.Previous[:]...)
	b = binary.BigEndian.AppendUint32(b, uint32(h.NextID))
	b = binary.BigEndian.AppendUint64(b, h.SeedEpoch)
	b = append(append(b, byte(len(h.Seed))), h.Seed...)
	b = binary.BigEndian.AppendUint32(b, uint32(len(h.Keepers)))
	for _, id := range h.Keepers {
		b = binary.BigEndian.AppendUint32(b, uint32(id))
	}
	group := h.Beacon.Encode()
	return append(binary.BigEndian.AppendUint32(b, uint32(len(group))), group...)
}

func appendSignatures(b []byte, signatures []Signature) []byte {
	b = append(b, byte(len(signatures)))
	for _, s := range signatures {
		b = append(append(b, byte(s.Authority)), s.Bytes[:]...)
	}
	return b
}

// Encode returns the roster's one encoding, which docs/roster.md describes.
func (r *Roster) Encode() []byte {
	head := r.head()
	b := append(make([]byte, 0, len(head)+len(r.shared)+len(r.own)+1+len(r.signatures)*(1+sig.SignatureSize)), head...)
	for i := range r.ids {
		b = append(b, r.recordAt(i)...)
	}
	return appendSignatures(b, r.signatures)
}

// head returns the encoding up to the first member.
func (r *Roster) head() []byte {
	return binary.BigEndian.AppendUint32(r.appendTo([]byte(magic)), uint32(r.Len()))
}

// Decode reads a roster, and keeps no reference to data. It checks the form
// only: Chain.Add decides whether to believe it.
func Decode(data []byte) (*Roster, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("roster: %d bytes is over the limit of %d", len(data), MaxSize)
	}
	r, in := new(Roster), &reader{data: data}
	if err := in.read(r.readHeader, r.readMembers, r.readDigest, r.readSignatures); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	index, err := r.indexKeys()
	if err := cmp.Or(err, r.checkKeepers()); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	r.byKey = func() keyIndex { return index }
	return r, nil
}

func (r *Roster) readHeader(in *reader) (err error) {
	if string(in.take(uint64(len(magic)))) != magic {
		return errors.New("it does not begin as a roster does")
	}
	r.Version, r.FromEpoch = in.number(8), in.number(8)
	copy(r.Previous[:], in.take(32))
	r.NextID, r.SeedEpoch = ID(in.number(4)), in.number(8)
	r.Seed = slices.Clone(in.take(in.number(1)))
	keepers := in.number(4)
	if keepers > beacon.MaxKeepers {
		return fmt.Errorf("%d keepers is over the limit of %d", keepers, beacon.MaxKeepers)
	}
	for range keepers {
		r.Keepers = append(r.Keepers, ID(in.number(4)))
	}
	// A draft whose keepers have yet to make their key has none.
	if group := in.take(in.number(4)); len(group) > 0 {
		r.Beacon, err = beacon.DecodeGroup(group)
	}
	return err
}

func (r *Roster) readMembers(in *reader) error {
	n := in.number(4)
	if n > in.left()/minMemberSize {
		return fmt.Errorf("it claims %d members in %d bytes", n, in.left())
	}
	r.ids, r.offsets = make([]ID, n), make([]uint32, n)
	start := in.at
	for i := range r.ids {
		r.offsets[i] = uint32(in.at - start)
		r.ids[i] = ID(in.number(idSize))
		in.take(keySize)
		in.take(in.number(1))
		if r.ids[i] >= r.NextID || i > 0 && r.ids[i] <= r.ids[i-1] {
			return fmt.Errorf("id %d is repeated, out of order or not yet given", r.ids[i])
		}
	}
	r.shared = string(in.data[start:in.at])
	return nil
}

func (r *Roster) readDigest(in *reader) error {
	if r.Len() == 0 {
		return errors.New("it has no members")
	}
	r.digest = sha256.Sum256(in.data[:in.at])
	return nil
}

func (r *Roster) readSignatures(in *reader) error {
	for i := range in.number(1) {
		s := Signature{Authority: int(in.number(1))}
		copy(s.Bytes[:], in.take(sig.SignatureSize))
		if i > 0 && s.Authority <= r.signatures[i-1].Authority {
			return fmt.Errorf("the signature of authority %d is repeated or out of order", s.Authority)
		}
		r.signatures = append(r.signatures, s)
	}
	if in.left() > 0 {
		return fmt.Errorf("%d bytes follow its end", in.left())
	}
	return nil
}

func (r *Roster) indexKeys() (keyIndex, error) {
	index := keyIndex{make([]uint32, 2*r.Len()), maphash.MakeSeed()}
	for i, id := range r.ids {
		entry := r.slot(index, r.keyAt(i))
		if *entry != 0 {
			return index, fmt.Errorf("peers %d and %d have the same key", r.ids[*entry-1], id)
		}
		*entry = uint32(i) + 1
	}
	return index, nil
}

func (r *Roster) checkKeepers() error {
	for i, id := range r.Keepers {
		// A keeper who has left stays named, so that the others keep their places.
		if id >= r.NextID || slices.Contains(r.Keepers[:i], id) {
			return fmt.Errorf("keeper %d is repeated or was never a peer", id)
		}
	}
	return nil
}

// reader yields nothing once it has run short, so callers check only at the end.
type reader struct {
	data  []byte
	at    uint64
	short bool
}

// read takes the steps in turn, up to the first that fails.
func (in *reader) read(steps ...func(*reader) error) error {
	for _, step := range steps {
		if err := step(in); in.short {
			return errTruncated
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (in *reader) left() uint64 { return uint64(len(in.data)) - in.at }

func (in *reader) take(n uint64) []byte {
	if in.short = in.short || n > in.left(); in.short {
		return nil
	}
	in.at += n
	return in.data[in.at-n : in.at]
}

func (in *reader) number(size uint64) (v uint64) {
	for _, b := range in.take(size) {
		v = v<<8 | uint64(b)
	}
	return v
}
