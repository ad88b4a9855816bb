package roster

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// maxFormer is as many former keys as a network with a window has members, by default.
const maxFormer = exactUpTo

// A FormerKey is that of a member who has left, or replaced it. Reports outlast both, so a
// version with a window names the latest such keys, and nobody needs an old version to verify an old report.
type FormerKey struct {
	ID  ID
	Key sig.PublicKey
	// Until is the first epoch without it. It is 0 for this version's first, which is agreed on after the members are.
	Until uint64
}

// FormerKeyIn returns the key that a peer had in an epoch, if it has since left the roster.
func (r *Roster) FormerKeyIn(id ID, epoch uint64) (sig.PublicKey, bool) {
	for _, f := range r.Former {
		if f.ID == id && epoch < cmp.Or(f.Until, r.FromEpoch) {
			return f.Key, true
		}
	}
	return sig.PublicKey{}, false
}

// KeyLostBy returns the last key that a peer had lost by an epoch. Its Until is never 0.
func (r *Roster) KeyLostBy(id ID, epoch uint64) (FormerKey, bool) {
	for _, f := range slices.Backward(r.Former) {
		if f.Until = cmp.Or(f.Until, r.FromEpoch); f.ID == id && f.Until <= epoch {
			return f, true
		}
	}
	return FormerKey{}, false
}

// LatestID returns the id under which a peer last came back with the key that it left with, or else the same id.
// Its reports under all those ids are one holder's.
func (r *Roster) LatestID(id ID) ID {
	if r.Former == nil {
		return id
	}
	if _, enrolled := r.position(id); enrolled {
		return id
	}
	last, known := r.KeyLostBy(id, math.MaxUint64)
	if !known {
		return id
	}
	for _, f := range r.Former {
		if f.ID > id && f.Key == last.Key {
			return r.LatestID(f.ID)
		}
	}
	if back, found := r.Find(last.Key); found {
		return back
	}
	return id
}

// formerAfter returns the former keys of the version after r, which has these sizes and keys.
func (r *Roster) formerAfter(sizes Sizes, keyOf func(ID) (sig.PublicKey, bool)) (former []FormerKey) {
	if sizes.Window.Seconds == 0 {
		return nil
	}
	for _, f := range r.Former {
		former = append(former, FormerKey{f.ID, f.Key, cmp.Or(f.Until, r.FromEpoch)})
	}
	for _, id := range r.ids {
		had, _ := r.Key(id)
		if has, _ := keyOf(id); has != had {
			former = append(former, FormerKey{ID: id, Key: had})
		}
	}
	return former[max(0, len(former)-maxFormer):]
}

// appendFormer appends the former keys, if the version has a window.
func (h Header) appendFormer(b []byte) []byte {
	if h.Sizes.Window.Seconds == 0 {
		return b
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(h.Former)))
	for _, f := range h.Former {
		b = append(binary.BigEndian.AppendUint32(b, uint32(f.ID)), f.Key[:]...)
		b = binary.BigEndian.AppendUint64(b, f.Until)
	}
	return b
}

func (r *Roster) readFormer(in *reader) error {
	if r.Sizes.Window.Seconds == 0 {
		return nil
	}
	n := in.number(4)
	if n > maxFormer {
		return fmt.Errorf("it names %d former keys, and at most %d are kept", n, maxFormer)
	}
	for range n {
		f := FormerKey{ID: ID(in.number(idSize))}
		copy(f.Key[:], in.take(keySize))
		f.Until = in.number(8)
		r.Former = append(r.Former, f)
	}
	return nil
}
