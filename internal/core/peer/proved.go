package peer

// This file keeps two epochs for the prover, by which it offers nothing that may well have been listed. It finds all else on the shelves.

import (
	"cmp"
	"encoding/binary"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// provedNote is the kind of their record. It is repeated in each epoch's file, since those are dropped.
const provedNote = wire.Seal

type proved struct {
	// born is the epoch in which the disk first had the list, or 0. It is 1 for one that has been used, and has no note.
	born uint64
	// settled is [prover.Prover.SettledBefore].
	settled uint64
	notedIn uint64
}

func (n *proved) replay(m wire.Message) {
	in := wire.NewReader(m.Body)
	n.born, n.settled = in.Uint64(), in.Uint64()
}

func (p *Peer) noteProved() {
	n, epoch := &p.proved, p.feed.Standing.Epoch
	if p.calendar.oldest > 0 { // Files are dropped during a cut too.
		epoch = max(epoch, p.present())
	}
	n.born = cmp.Or(n.born, p.feed.Standing.Epoch)
	if t := p.counted; t.seated() {
		if epoch > n.notedIn {
			t.prover.SettledBefore = t.prover.Settled(p.now)
		}
		n.settled = t.prover.SettledBefore
	}
	if epoch <= n.notedIn {
		return
	}
	body := binary.AppendUvarint(binary.AppendUvarint(nil, n.born), n.settled)
	if _, ok := p.disk.Append(wire.Message{Kind: provedNote, Period: p.counted.rules.Period(epoch), Body: body}); ok {
		n.notedIn = epoch
	}
}

// remembersFrom returns the first epoch that no entry which the peer never had can cover.
func (p *Peer) remembersFrom() uint64 {
	return rules.Before(cmp.Or(p.proved.born, p.now.Epoch)+1, rules.Retain)
}
