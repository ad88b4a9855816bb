package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync"
)

// MaxDifference keeps a version within one message. It has room for about 30,000 new members.
const MaxDifference = 2<<20 - 1<<10

// difference is a decoded Difference.
type difference struct {
	// changed has the new version's header, digest and signatures, but only its new and changed members.
	changed *Roster
	left    []ID // ascending
}

// Difference returns what makes r out of another version. docs/roster.md describes it.
func (r *Roster) Difference(from *Roster) []byte {
	changed, left := r.compare(from)
	b := binary.BigEndian.AppendUint32(r.appendTo([]byte(magic)), uint32(len(changed)))
	for _, i := range changed {
		b = append(b, r.recordAt(i)...)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(left)))
	for _, id := range left {
		b = binary.BigEndian.AppendUint32(b, uint32(id))
	}
	return appendSignatures(append(b, r.digest[:]...), r.signatures)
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

// Sharing returns the same roster, in the memory of another version as far as they agree.
func (r *Roster) Sharing(other *Roster) *Roster {
	if d, err := decodeDifference(r.Difference(other)); err == nil {
		if shared, err := d.apply(other); err == nil {
			return shared
		}
	}
	return r // They differ too much.
}

func decodeDifference(data []byte) (difference, error) {
	if len(data) > MaxDifference {
		return difference{}, fmt.Errorf("roster: a difference of %d bytes is over the limit of %d", len(data), MaxDifference)
	}
	r, in := new(Roster), &reader{data: data}
	d := difference{changed: r}
	if err := in.read(r.readHeader, r.readMembers, d.readRest, r.readSignatures); err != nil {
		return d, fmt.Errorf("malformed roster difference: %w", err)
	}
	return d, nil
}

func (d *difference) readRest(in *reader) error {
	for n := in.number(4); n > 0 && !in.short; n-- {
		d.left = append(d.left, ID(in.number(idSize)))
	}
	copy(d.changed.digest[:], in.take(sha256.Size))
	return nil
}

// apply returns the version that the difference makes of another, if that has the digest that it names.
func (d difference) apply(from *Roster) (*Roster, error) {
	r := d.merge(from)
	if r.Len() == 0 || r.hash() != r.digest {
		return nil, errors.New("a roster difference does not lead to the roster that was signed")
	}
	_, err := r.indexKeys()
	if last := r.ids[r.Len()-1]; last >= r.NextID {
		err = fmt.Errorf("id %d is not yet given", last)
	}
	if err := cmp.Or(err, r.checkKeepers()); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	// Most versions are never searched by key, and the index is half of what one costs.
	r.byKey = sync.OnceValue(func() keyIndex {
		index, _ := r.indexKeys()
		return index
	})
	return r, nil
}

func (d difference) merge(from *Roster) *Roster {
	changed, left := d.changed, d.left
	most := from.Len() + changed.Len()
	r := &Roster{
		Header: changed.Header, digest: changed.digest, signatures: changed.signatures,
		shared: from.shared, ids: make([]ID, 0, most), offsets: make([]uint32, 0, most),
	}
	var own strings.Builder
	add := func(source *Roster, i int) {
		offset := source.offsets[i]
		if source != from || int(offset) >= len(from.shared) {
			offset = uint32(len(r.shared) + own.Len())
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

// hash works out the digest without holding the whole encoding.
func (r *Roster) hash() (digest [32]byte) {
	const chunk = 64 << 10
	h, b := sha256.New(), r.head()
	for i := range r.ids {
		if b = append(b, r.recordAt(i)...); len(b) >= chunk {
			h.Write(b)
			b = b[:0]
		}
	}
	h.Write(b)
	h.Sum(digest[:0])
	return digest
}
