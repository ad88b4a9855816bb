package plane

// This file takes receipts: rule 8.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type savedAt struct {
	mark    store.Mark
	reports uint64
}

func (p *Plane) readReceipt(epoch uint64, at shelf.Offset) (version uint64, _ *rules.Receipt) {
	record, intact := p.Shelves.Read(epoch, at)
	in := wire.NewReader(slices.Clone(record.Note))
	_, version = in.Byte(), in.Uint64()
	receipt, err := rules.ReadReceipt(epoch, in.Rest())
	if !intact || err != nil {
		return p.version(), nil
	}
	return version, &receipt
}

// takeReceipt returns false for a false one.
func (p *Plane) takeReceipt(m wire.Message) (work params.Work, honest bool) {
	receipt, err := rules.ReadReceipt(m.Epoch, m.Body)
	i, found := p.search(m.Epoch)
	if err != nil || !found || !p.open(p.tables[i]) {
		return 0, err == nil
	}
	t := p.tables[i]
	names, honest := p.newlySaved(t, receipt)
	if !honest || len(names) == 0 {
		return 0, honest
	}
	work = params.Work(min(len(receipt.Signatures), p.seat.Rules.Layout.Paths())) * params.SignatureWork
	if _, err := p.seat.Rules.VerifyReceipt(receipt); err != nil {
		return work, false
	}
	if !m.Detoured {
		p.goodPaths[receipt.Committee] = m.Path
	}
	delete(p.failures, receipt.Committee)
	p.logReceipt(t, receipt, names)
	return work, true
}

// newlySaved returns the reports that a receipt would save. It is not honest if it has one of the peer's that it cannot save.
func (p *Plane) newlySaved(t *table, receipt rules.Receipt) (names []Name, honest bool) {
	for _, digest := range receipt.Digests {
		name := Name(digest[:])
		r := t.find(name)
		if _, saved := t.receipts[name]; saved || r == nil || !r.marks.has(Own) || slices.Contains(names, name) {
			continue
		}
		report, intact := p.read(t.epoch, r.at)
		choice := r.places.of(receipt.Committee).choice()
		if choice < 0 || !receipt.Saves(choice, digest) || intact && (report.Digest() != digest || report.Holder != receipt.Holder) {
			return nil, false
		}
		names = append(names, name)
	}
	return names, true
}

// logReceipt also has the reports leave for the peer's mates. Liars may have signed it, and they must not be the only keepers.
func (p *Plane) logReceipt(t *table, receipt rules.Receipt, names []Name) {
	note := ReceiptNote(p.version(), receipt)
	at, ok := p.Shelves.AppendNote(t.epoch, note)
	if !ok {
		return
	}
	t.lastReceipt = p.Disk.Appended()
	p.readNote(t, at, note)
	t.unsaved = max(0, t.unsaved-len(names))
	p.sum(t)
	p.signed += uint64(len(names))
	p.retries.Spend(p.now.Mono, -float64(len(names)))
	p.unsynced.Push(savedAt{t.lastReceipt, p.signed})
	for _, name := range names {
		if a := p.asking[name]; a != nil && a.urgent {
			p.Disk.Await()
		}
		delete(p.asking, name)
		p.leave(t, t.indexOf(name))
	}
}

// leave has a row go to the mates that have yet to be served it, in this tick.
func (p *Plane) leave(t *table, index int) {
	for _, l := range p.streams {
		if !l.mate || l.server == nil {
			continue
		}
		if at := l.server.progressIn(t); at != nil {
			for lane := range Lanes {
				l.server.due[lane] = l.server.due[lane] || at.at[lane].Rows <= index
			}
		}
	}
}

func (p *Plane) countSaved() {
	for p.unsynced.Len() > 0 && p.Disk.Safe(p.unsynced.Front().mark) {
		p.saved = p.unsynced.Pop().reports
	}
}

// ReceiptNote returns the note in which a shelf has a receipt that was given under some version.
func ReceiptNote(version uint64, r rules.Receipt) []byte {
	return append(appendNumbers([]byte{receiptNote}, version), r.Pack()...)
}
