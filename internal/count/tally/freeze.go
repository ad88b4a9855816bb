package tally

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// bucketSlots is about how many are read to find one item's.
	bucketSlots = 128
	// frozenBytes is an item's key, and its slot without the link.
	frozenBytes = 8 + 8 + 8 + 4
)

// bucket is a part of the index that is in the log.
type bucket struct {
	at  role.Extent
	sum uint64
}

// Freeze moves the index to the log, since a past epoch is kept far longer than
// it is asked about. An item that is asked about comes back. It works once.
func (t *Tally) Freeze() {
	if t.frozen != nil {
		return
	}
	packed := make([][]byte, t.slots/bucketSlots+1)
	for key, c := range t.items {
		b := &packed[key%uint64(len(packed))]
		t.each(c, func(s *slot) bool {
			for _, field := range [...]uint64{key, s.digest, s.at} {
				*b = binary.BigEndian.AppendUint64(*b, field)
			}
			*b = binary.BigEndian.AppendUint32(*b, uint32(s.who))
			return true
		})
	}
	buckets := make([]bucket, 0, len(packed))
	for group := range slices.Chunk(packed, 64) {
		index := slices.Concat(group...)
		at, ok := t.view.Disk.Append(t.view.Epoch, &wire.Record_Index{Index: index})
		if !ok {
			return
		}
		offset := at.Offset() + int64(at.Len()-len(index))
		for _, b := range group {
			buckets = append(buckets, bucket{role.NewExtent(offset, len(b)), maphash.Bytes(t.seed, b)})
			offset += int64(len(b))
		}
	}
	t.frozen, t.items, t.blocks, t.slots = buckets, map[uint64]chain{}, nil, 0
	t.direct = map[pair]*slot{}
}

// Spoil notes that the disk has damaged a report.
func (t *Tally) Spoil() { t.spoiled = true }

// Spoiled says whether the disk has damaged a report, or the frozen index. The tally may then lack anything, and must be made anew.
func (t *Tally) Spoiled() bool { return t.spoiled }

// chain returns the slots of the items with a key.
func (t *Tally) chain(key uint64) chain {
	c, ok := t.items[key]
	if ok || t.frozen == nil {
		return c
	}
	b := t.frozen[key%uint64(len(t.frozen))]
	packed := t.view.Disk.Read(t.view.Epoch, b.at)
	if maphash.Bytes(t.seed, packed) != b.sum {
		t.spoiled = true
		return c
	}
	for p := range slices.Chunk(packed, frozenBytes) {
		if binary.BigEndian.Uint64(p) == key {
			c = t.link(key, c, slot{digest: binary.BigEndian.Uint64(p[8:]), at: binary.BigEndian.Uint64(p[16:]), who: who(binary.BigEndian.Uint32(p[24:]))})
		}
	}
	return c
}
