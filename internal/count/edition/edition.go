// Package edition keeps the editions that an epoch's jury has certified, and passes them on.
//
// A peer checks one certificate for each edition, and no proofs.
package edition

import (
	"bytes"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Shelf is one epoch's editions.
type Shelf struct {
	*jury.Jury
	Spread *gossip.Spread

	apply func(slot uint32, entries []proof.Entry)
	kept  map[pull.ID]role.Extent
	order []pull.ID
}

// NewShelf gives apply the entries of each edition, once.
func NewShelf(j *jury.Jury, apply func(slot uint32, entries []proof.Entry)) *Shelf {
	s := &Shelf{Jury: j, apply: apply, kept: map[pull.ID]role.Extent{}}
	s.Spread = gossip.New(j.View, wire.Topic_TOPIC_EDITIONS, s)
	return s
}

// Reaches is true of every peer.
func (s *Shelf) Reaches(roster.ID) bool { return true }

// Take keeps an edition if it is certified.
func (s *Shelf) Take(digest [32]byte, n *wire.Notice) gossip.Verdict {
	entries, err := proof.UnpackEntries(n.Body)
	if err != nil || !s.Certifies(n) {
		return gossip.Forged
	}
	at, _ := s.Disk.Append(s.Epoch, &wire.Record_Edition{Edition: n})
	s.keep(pull.ID(digest[:]), at)
	s.Counters["editions"]++
	s.apply(n.Slot, entries)
	return gossip.Accepted
}

// Replay keeps an edition that is in the log.
func (s *Shelf) Replay(n *wire.Notice, at role.Extent) {
	digest := gossip.Digest(n)
	if entries, err := proof.UnpackEntries(n.Body); err == nil {
		s.keep(pull.ID(digest[:]), at)
		s.Spread.Have(pull.ID(digest[:]))
		s.apply(n.Slot, entries)
	}
}

func (s *Shelf) keep(id pull.ID, at role.Extent) { s.kept[id], s.order = at, append(s.order, id) }

// Load reads an edition back from the log.
func (s *Shelf) Load(id pull.ID) *wire.Notice {
	if r, ok := s.Disk.Record(s.Epoch, s.kept[id]).(*wire.Record_Edition); ok {
		if digest := gossip.Digest(r.Edition); pull.ID(digest[:]) == id {
			return r.Edition
		}
	}
	return nil
}

// Find returns an edition that lists an item at a count. It reads them all, so it is for operators' questions.
func (s *Shelf) Find(item evidence.Item, countedIn uint64, count int) *wire.Notice {
	for _, id := range s.order {
		if !bytes.Contains(s.Disk.Read(s.Epoch, s.kept[id]), []byte(item)) {
			continue
		}
		n := s.Load(id)
		entries, _ := proof.UnpackEntries(n.GetBody())
		for _, e := range entries {
			if e.Item == item && e.CountedIn == countedIn && e.Count == count && s.Certifies(n) {
				return n
			}
		}
	}
	return nil
}
