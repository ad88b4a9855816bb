package plane

// This file takes receipts: rule 8.

import (
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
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

// An arrival is a receipt that has yet to be verified.
type arrival struct {
	rules.Receipt
	came wire.Message
	from roster.ID
}

// takeReceipt leaves the signatures for the tick. The peers on a path send in one slot, and many are verified together for less.
func (p *Plane) takeReceipt(from roster.ID, m wire.Message) (work params.Work, honest bool) {
	receipt, err := rules.ReadReceipt(m.Epoch, slices.Clone(m.Body))
	if err != nil {
		return 0, false
	}
	_, names, honest := p.newlySaved(receipt)
	if len(names) == 0 {
		return 0, honest
	}
	m.Body = nil
	p.arrivals = append(p.arrivals, arrival{receipt, m, from})
	return params.Work(min(len(receipt.Signatures), p.seat.Rules.Layout.Paths())) * params.SignatureWork, true
}

// verifyReceipts logs those that have come, and are true. A liar at any seat of a via's committee can send one on a detour, so those blame nobody.
func (p *Plane) verifyReceipts() {
	v := p.seat.Rules
	_, err := v.VerifyReceipts(lo.Map(p.arrivals, func(a arrival, _ int) rules.Receipt { return a.Receipt })...)
	for _, a := range p.arrivals {
		t, names, _ := p.newlySaved(a.Receipt)
		switch {
		case len(names) == 0:
		case err == nil || len(p.arrivals) > 1 && p.isTrue(a.Receipt):
			if !a.came.Detoured {
				p.goodPaths[a.Committee] = a.came.Path
			}
			delete(p.failures, a.Committee)
			p.logReceipt(t, a.Receipt, names)
		case !a.came.Detoured:
			p.out.Liars = append(p.out.Liars, role.Offence{Kind: wire.Receipt, Link: a.from, Carried: true, Origin: a.came.Origin})
		}
	}
	p.arrivals = nil
}

func (p *Plane) isTrue(r rules.Receipt) bool {
	p.work -= params.Work(len(r.Signatures)) * params.SignatureWork
	_, err := p.seat.Rules.VerifyReceipt(r)
	return err == nil
}

// newlySaved returns the reports that a receipt would save. It is not honest if it has one of the peer's that it cannot save.
func (p *Plane) newlySaved(receipt rules.Receipt) (t *table, names []Name, honest bool) {
	i, found := p.search(receipt.Epoch)
	if !found || !p.open(p.tables[i]) {
		return nil, nil, true
	}
	t = p.tables[i]
	for _, digest := range receipt.Digests {
		name := Name(digest[:])
		r := t.find(name)
		if _, saved := t.receipts[name]; saved || r == nil || !r.marks.has(Own) || slices.Contains(names, name) {
			continue
		}
		report, intact := p.read(t.epoch, r.at)
		choice := r.places.of(receipt.Committee).choice()
		if choice < 0 || !receipt.Saves(choice, digest) || intact && (report.Digest() != digest || report.Holder != receipt.Holder) {
			return t, nil, false
		}
		names = append(names, name)
	}
	return t, names, true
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
		p.planResend(t, t.find(name), &receipt)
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
