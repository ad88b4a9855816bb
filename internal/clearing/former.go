package clearing

// This file keeps the last pleas of members that have gone, uncounted. One that returns has a new id, and may have lost its own copy or have an old one.

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// maxFormerBytes bounds those pleas. The oldest go first.
const maxFormerBytes = 8 << 20

// Restore is Put for a plea from this node's disk, which may be that of a member that has gone.
func (b *Book) Restore(p *Plea) {
	if b.Put(p) != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.retire(p)
	}
}

func (b *Book) retire(p *Plea) {
	if _, stays := b.voices.keyOf(p.Signer.Member); stays || p.Signer.IsAuthority() {
		return
	}
	b.former[p.Key] = Later(b.former[p.Key], p)
	bytes := 0
	for _, kept := range slices.SortedFunc(maps.Values(b.former), newestFirst) {
		if bytes += len(kept.encoded) + pleaCostBytes; bytes > maxFormerBytes {
			delete(b.former, kept.Key)
		}
	}
}

func newestFirst(x, y *Plea) int {
	return cmp.Or(cmp.Compare(y.Edition.Roster, x.Edition.Roster), x.Signer.compare(y.Signer))
}

// Kept returns all the pleas that belong on the disk, but for the unsaved.
func (b *Book) Kept() []*Plea {
	pleas, _ := b.Since(0)
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.AppendSeq(pleas, maps.Values(b.former))
}

// Former returns the last plea that a member's key signed under an earlier id, or nil. That is of no use once it has signed another.
func (b *Book) Former(id roster.ID) *Plea {
	b.mu.RLock()
	defer b.mu.RUnlock()
	key, named := b.voices.keyOf(id)
	if !named || b.pleas[Signer{Member: id}] != nil {
		return nil
	}
	last := b.former[key]
	for s, h := range b.pleas { // It may have returned at once.
		if h.Key == key && !s.IsAuthority() {
			last = Later(last, h.Plea)
		}
	}
	return last
}

// returnFormer comes before the first offers, so that a member has it by the time that it may sign.
func (x *Exchange) returnFormer(id roster.ID, send func([]byte)) {
	if p := x.book.Former(id); p != nil && !x.Follows {
		send(append([]byte{0, returning}, p.encoded...))
	}
}

// takeFormer takes what a neighbour has kept for this member.
func (x *Exchange) takeFormer(s *source, encoded []byte) error {
	if !s.greeted || s.gaveFormer {
		return errUncalledFor
	}
	s.gaveFormer = true
	p, err := Read(x.network, encoded)
	if err != nil {
		return err
	}
	b := x.book
	b.mu.Lock()
	defer b.mu.Unlock()
	if key, _ := b.voices.keyOf(x.Self); key == p.Key {
		b.retire(p)
		b.changes.Add(1)
	}
	return nil
}
