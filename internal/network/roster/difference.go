package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// MaxDifference keeps a version within one message. It has room for about 13,000 new members.
const MaxDifference = 2<<20 - 1<<10

// difference is a decoded Difference.
type difference struct {
	// changed has the new version's header, digests, draws and signatures, but only its new and changed members.
	changed *Roster
	left    []ID // ascending
}

// Difference returns what makes r out of another version. docs/roster-formats.md describes it.
func (r *Roster) Difference(from *Roster) []byte {
	changed, left := r.compare(from)
	b := binary.BigEndian.AppendUint32(r.appendFormer(r.appendTo([]byte(magic))), uint32(len(changed)))
	for _, i := range changed {
		b = append(b, r.recordAt(i)...)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(left)))
	for _, id := range left {
		b = binary.BigEndian.AppendUint32(b, uint32(id))
	}
	return r.appendTail(append(b, r.listDigest[:]...))
}

// compare returns the positions of r's members that another version lacks or has otherwise, and the ids that r lacks.
func (r *Roster) compare(from *Roster) (changed []int, left []ID) {
	old := 0
	for i, id := range r.ids {
		for ; old < from.Len() && from.ids[old] < id; old++ {
			left = append(left, from.ids[old])
		}
		stays := old < from.Len() && from.ids[old] == id
		if !stays || from.recordAt(old) != r.recordAt(i) {
			changed = append(changed, i)
		}
		if stays {
			old++
		}
	}
	return changed, append(left, from.ids[old:]...)
}

// Apply returns the version that a difference makes of r. Chain.Add decides whether to believe it.
func (r *Roster) Apply(difference []byte) (*Roster, error) {
	d, err := decodeDifference(difference)
	if err != nil {
		return nil, err
	}
	return d.apply(r)
}

func decodeDifference(data []byte) (difference, error) {
	if len(data) > MaxDifference {
		return difference{}, fmt.Errorf("roster: a difference of %d bytes is over the limit of %d", len(data), MaxDifference)
	}
	r, in := new(Roster), newReader(bytes.NewReader(data), int64(len(data)))
	d := difference{changed: r}
	members := func(in *reader) error { return r.readMembers(in, nil) }
	if err := in.read(r.readHeader, r.readFormer, members, d.readRest, r.readSeed, r.readSignatures); err != nil {
		return d, fmt.Errorf("malformed roster difference: %w", err)
	}
	r.digest = r.hashWhole()
	return d, nil
}

func (d *difference) readRest(in *reader) error {
	for n := in.number(4); n > 0 && in.err == nil; n-- {
		d.left = append(d.left, ID(in.number(idSize)))
	}
	copy(d.changed.listDigest[:], in.take(sha256.Size))
	return nil
}

// apply returns the version that the difference makes of another, if that has the digest that it names.
func (d difference) apply(from *Roster) (*Roster, error) {
	r := d.merge(from)
	if r.hashList() != r.listDigest {
		return nil, errors.New("a roster difference does not lead to the roster that was signed")
	}
	if err := r.finish(); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	return r, nil
}

func (d difference) merge(from *Roster) *Roster {
	changed, left := d.changed, d.left
	most := from.Len() + changed.Len()
	r := &Roster{
		Header: changed.Header, listDigest: changed.listDigest, digest: changed.digest,
		draws: changed.draws, signatures: changed.signatures,
		shared: from.shared, ids: make([]ID, 0, most), offsets: make([]uint32, 0, most),
	}
	var own strings.Builder
	add := func(source *Roster, i int) {
		offset := source.offsets[i]
		if source != from || int(offset) >= from.shared.size {
			offset = uint32(r.shared.size + own.Len())
			own.WriteString(source.recordAt(i))
		}
		r.ids, r.offsets = append(r.ids, source.ids[i]), append(r.offsets, offset)
	}
	next := 0
	for i, id := range from.ids {
		replaced := false
		for ; next < changed.Len() && changed.ids[next] <= id; next++ {
			add(changed, next)
			replaced = changed.ids[next] == id
		}
		if len(left) > 0 && left[0] == id {
			left = left[1:]
		} else if !replaced {
			add(from, i)
		}
	}
	for ; next < changed.Len(); next++ {
		add(changed, next)
	}
	r.own = own.String()
	return r
}
