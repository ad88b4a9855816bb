package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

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
	// chunkSize is how much of an encoding is written at a time.
	chunkSize = 64 << 10
)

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
	b := bytes.NewBuffer(make([]byte, 0, len(r.head())+len(r.shared)+len(r.own)+1+len(r.signatures)*(1+sig.SignatureSize)))
	_, _ = r.WriteTo(b) // A buffer takes everything.
	return b.Bytes()
}

// WriteTo writes what Encode returns, without holding it all.
func (r *Roster) WriteTo(w io.Writer) (int64, error) {
	return r.write(w, appendSignatures(nil, r.signatures))
}

// hash works out the digest.
func (r *Roster) hash() (digest [32]byte) {
	h := sha256.New()
	_, _ = r.write(h, nil) // A hash takes everything.
	h.Sum(digest[:0])
	return digest
}

// write writes the encoding up to the last member, and then tail.
func (r *Roster) write(w io.Writer, tail []byte) (written int64, err error) {
	b := r.head()
	for i := range r.ids {
		if b = append(b, r.recordAt(i)...); len(b) < chunkSize {
			continue
		}
		n, err := w.Write(b)
		if written += int64(n); err != nil {
			return written, err
		}
		b = b[:0]
	}
	n, err := w.Write(append(b, tail...))
	return written + int64(n), err
}

// head returns the encoding up to the first member.
func (r *Roster) head() []byte {
	return binary.BigEndian.AppendUint32(r.appendTo([]byte(magic)), uint32(r.Len()))
}
