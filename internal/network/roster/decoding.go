package roster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"strings"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// Decode reads a roster, and keeps no reference to data. It checks the form
// only: Chain.Add decides whether to believe it.
func Decode(data []byte) (*Roster, error) {
	return Read(bytes.NewReader(data), int64(len(data)), nil)
}

// Read is Decode for a stream of at most size bytes, which it never holds whole.
// The result is in the memory of base, another version, as far as they agree.
// With a nil base it sets size bytes aside, so size should then be exact.
func Read(from io.Reader, size int64, base *Roster) (*Roster, error) {
	if size > MaxSize {
		return nil, fmt.Errorf("roster: %d bytes is over the limit of %d", size, MaxSize)
	}
	r, in := new(Roster), newReader(from, size)
	members := func(in *reader) error { return r.readMembers(in, base) }
	if err := in.read(r.readHeader, members, r.readSeed, r.readSignatures); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	r.listDigest = r.hashList()
	r.digest = r.hashWhole()
	if err := r.finish(); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	return r, nil
}

// finish checks what is true only of all the members together, and settles where they are kept.
func (r *Roster) finish() error {
	if r.Len() == 0 {
		return errors.New("it has no members")
	}
	if last := r.ids[r.Len()-1]; last >= r.NextID {
		return fmt.Errorf("id %d is not yet given", last)
	}
	for i := range r.ids {
		r.recordBytes += len(r.recordAt(i))
	}
	// Each version copies its predecessor's own records, and holds on to the shared ones of members who have left.
	if wasted := len(r.shared) + 2*len(r.own) - r.recordBytes; wasted > r.recordBytes/wasteShare {
		r.compact()
	}
	return r.checkKeys()
}

// wasteShare bounds the memory that sharing wastes, to one part in so many for each version.
const wasteShare = 16

// compact gives r a copy of its records, for later versions to share.
func (r *Roster) compact() {
	var records strings.Builder
	records.Grow(r.recordBytes)
	for i := range r.ids {
		record := r.recordAt(i)
		r.offsets[i] = uint32(records.Len())
		records.WriteString(record)
	}
	r.shared, r.own = records.String(), ""
}

func (r *Roster) readHeader(in *reader) error {
	if string(in.take(uint64(len(magic)))) != magic {
		return errors.New("it does not begin as a roster does")
	}
	form := in.number(1)
	if form > withPolicy|withChosen|withRecords {
		return fmt.Errorf("it is of form %d, which this program does not know", form)
	}
	if form&withPolicy != 0 {
		r.Policy = readPolicy(in)
	}
	if form&withChosen != 0 {
		if r.Sizes.Chosen = (Thresholds{uint32(in.number(4)), uint32(in.number(4))}); r.Sizes.Chosen == (Thresholds{}) {
			return errors.New("it names chosen thresholds, and has none")
		}
	}
	if form&withRecords != 0 {
		if copy(r.Records[:], in.take(32)); r.Records == [32]byte{} {
			return errors.New("it names a record, and has none")
		}
	}
	r.Version = in.number(8)
	copy(r.Previous[:], in.take(32))
	r.NextID = ID(in.number(4))
	for _, f := range r.Sizes.Fields() {
		*f.Value = int(in.number(4))
	}
	return nil
}

func (r *Roster) readMembers(in *reader, base *Roster) error {
	n := in.number(4)
	if n > in.left/minMemberSize {
		return fmt.Errorf("it claims %d members in %d bytes", n, in.left)
	}
	r.ids, r.offsets = make([]ID, n), make([]uint32, n)
	var own strings.Builder
	if base == nil {
		own.Grow(int(in.left))
	} else {
		r.shared = base.shared
	}
	var record []byte
	for i := range r.ids {
		record = append(record[:0], in.take(minMemberSize)...)
		if in.err != nil {
			return in.err
		}
		record = append(record, in.take(uint64(record[minMemberSize-1]))...)
		r.ids[i] = ID(binary.BigEndian.Uint32(record))
		if i > 0 && r.ids[i] <= r.ids[i-1] {
			return fmt.Errorf("id %d is repeated or out of order", r.ids[i])
		}
		offset, shared := base.shares(r.ids[i], record)
		if !shared {
			offset = uint32(len(r.shared) + own.Len())
			own.Write(record)
		}
		r.offsets[i] = offset
	}
	if base == nil {
		r.shared = own.String()
	} else {
		r.own = own.String()
	}
	return nil
}

// shares returns where a member's record is in r.shared, if it is there. r may be nil.
func (r *Roster) shares(id ID, record []byte) (offset uint32, ok bool) {
	if r == nil {
		return 0, false
	}
	i, ok := r.position(id)
	if !ok || int(r.offsets[i]) >= len(r.shared) || r.recordAt(i) != string(record) {
		return 0, false
	}
	return r.offsets[i], true
}

func (r *Roster) readSeed(in *reader) (err error) {
	r.FromEpoch = in.number(8)
	r.Seed = append([]byte(nil), in.take(in.number(1))...)
	r.draws, err = readContributions(in, "draw", func(authority int) Draw {
		d := Draw{Authority: authority}
		copy(d.Proof[:], in.take(sig.DrawSize))
		return d
	})
	return err
}

func (r *Roster) readSignatures(in *reader) (err error) {
	r.signatures, err = readContributions(in, "signature", func(authority int) Signature {
		s := Signature{Authority: authority}
		copy(s.Bytes[:], in.take(sig.SignatureSize))
		return s
	})
	if err != nil {
		return err
	}
	return in.end()
}

func (r *Roster) checkKeys() error {
	index := keyIndex{make([]uint32, 2*r.Len()), maphash.MakeSeed()}
	for i, id := range r.ids {
		entry := r.slot(index, r.keyAt(i))
		if *entry != 0 {
			return fmt.Errorf("peers %d and %d have the same key", r.ids[*entry-1], id)
		}
		*entry = uint32(i) + 1
	}
	return nil
}
