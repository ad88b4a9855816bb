package plane

// This file brings a shelf's rows into memory, and frees them.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// open says whether a table's contents are in memory. If not, they will be loaded in their turn.
func (p *Plane) open(t *table) bool {
	if t.contents == nil {
		p.beginLoading(t)
	}
	t.usedAt = p.now.Mono
	return t.ready
}

// openToKnow is open for one who may need only the table's summary. An old shelf with nothing to do then leaves memory as soon as it has been read.
func (p *Plane) openToKnow(t *table) bool {
	if p.summed(t) {
		return p.open(t)
	}
	if t.contents == nil {
		p.beginLoading(t)
		t.usedAt = unused
	}
	return t.ready
}

const unused = -coldLife

func (p *Plane) beginLoading(t *table) {
	t.contents = &contents{used: map[roster.ID]usage{}, carried: map[passage]int32{}, receipts: map[Name]heldReceipt{}}
	switch {
	case p.Shelves.End(t.epoch) == 0:
		p.finishLoading(t)
	case p.recent(t.epoch):
		p.loading = slices.Insert(p.loading, 0, t)
	default:
		p.loading = append(p.loading, t)
	}
}

// openNow is open for a client, who cannot wait.
func (p *Plane) openNow(t *table) {
	if !p.open(t) {
		p.loading = slices.DeleteFunc(p.loading, func(other *table) bool { return other == t })
		p.load(t, func() bool { return true })
	}
}

// loadTables reads the shelves that are waited for, one after another.
func (p *Plane) loadTables() {
	for len(p.loading) > 0 && p.work > 0 {
		t := p.loading[0]
		if t.read == 0 && !p.recent(t.epoch) && !p.makeRoom() {
			return
		}
		if p.load(t, func() bool { return p.work > 0 }) {
			p.loading = p.loading[1:]
			p.unloadIf(func(t *table) bool { return t.usedAt == unused && t.unsaved+t.undealt == 0 && !p.recent(t.epoch) })
		}
	}
}

// load reads on in a shelf, and says whether it has come to the end.
func (p *Plane) load(t *table, goOn func() bool) bool {
	for record := range p.Shelves.Scan(t.epoch, t.read) {
		if record.Note != nil {
			p.readNote(t, record.At, record.Note)
		} else {
			e := &record.Entry
			p.readEntry(t, row{name: NameOf(e.Report), places: placesUnder(p.seat.Rules, e.Item), at: record.At}, e)
		}
		t.read = record.Next
		if p.work -= rowWork; !goOn() {
			return false
		}
	}
	p.finishLoading(t)
	return true
}

func (p *Plane) finishLoading(t *table) {
	t.ready, t.loadedAt = true, p.now.Mono
	p.loaded = append(p.loaded, t)
	t.unsaved, t.foreign, t.undealt, t.dealtFrom = 0, 0, 0, t.size()
	for r := range t.latest {
		if isForeign(r) {
			t.foreign++
		}
		if isUndealt(r) {
			t.undealt++
		}
	}
	for _, i := range t.own {
		if _, saved := t.receipts[t.row(int(i)).name]; !saved {
			t.unsaved++
		}
	}
	p.noteOwing(t)
	p.sum(t)
}

// readEntry gives an entry's row its marks, and adds it.
func (p *Plane) readEntry(t *table, r row, e *shelf.Entry) {
	r.marks = p.recall(Marks(e.Marks), e.Version, r.places)
	if r.marks.has(earlier) && !p.mayBeTrue(e.Report) {
		r.marks &= Own | earlier
	}
	r.marks &^= indexed
	if e.Kept || Marks(e.Marks).has(indexed) {
		r.marks |= indexed
	}
	before := t.find(r.name)
	if before == nil {
		p.use(t, e.Holder, r)
	}
	if r.marks.has(Own) && (before == nil || !before.marks.has(Own)) {
		t.held++
		if r.marks.has(toAny) {
			t.own = append(t.own, int32(t.size()))
		}
	}
	p.push(t, r, before)
}

// push adds a row. before is its report's last, or nil.
func (p *Plane) push(t *table, r row, before *row) {
	if t.ready && before != nil && isUndealt(before) {
		t.undealt, r.told = t.undealt-1, before.told
	}
	t.push(r, p.wayOf(r))
}

// readNote adds what a note says: a further row of a report, or a receipt.
func (p *Plane) readNote(t *table, at shelf.Offset, note []byte) {
	in := wire.NewReader(note)
	kind, version := in.Byte(), in.Uint64()
	switch kind {
	case marksNote:
		marks := Marks(in.Int())
		var name Name
		in.Fill(name[:])
		if before := t.find(name); before != nil && before.marks.has(toAny) {
			marks = p.recall(marks, version, before.places)&^indexed | before.marks&indexed
			if marks == before.marks&^offered { // Most of an earlier version's notes say nothing now.
				return
			}
			if before.marks.has(Own) && !before.marks.has(Slow|earlier) {
				marks |= offered
			}
			p.push(t, row{name: name, places: before.places, marks: marks, at: before.at}, before)
		}
	case receiptNote:
		receipt, _ := rules.ReadReceipt(t.epoch, in.Rest()) // It was verified before it was logged.
		for _, digest := range receipt.Digests {
			if _, had := t.receipts[Name(digest[:])]; !had {
				t.receipts[Name(digest[:])] = heldReceipt{at, t.lastReceipt}
			}
		}
	}
}

// makeRoom says whether another old shelf may be loaded. Those that have had some beats make way, so that no link can keep one for ever.
func (p *Plane) makeRoom() bool {
	rows, most := 0, p.memoryFor(coldRows)
	for _, t := range p.loaded {
		if !p.recent(t.epoch) {
			rows += t.size()
		}
	}
	p.unloadIf(func(t *table) bool {
		leaves := rows > most && !p.recent(t.epoch) && p.now.Mono > t.loadedAt+3*beat
		if leaves {
			rows -= t.size()
		}
		return leaves
	})
	return rows <= most
}

func (p *Plane) unloadIf(leaves func(*table) bool) {
	p.loaded = slices.DeleteFunc(p.loaded, func(t *table) bool {
		if !p.Disk.Safe(t.lastReceipt) || !leaves(t) {
			return false
		}
		t.contents = nil
		return true
	})
}

// tidyTables logs the summaries that have changed, and frees the contents that are not in use.
func (p *Plane) tidyTables() {
	for _, t := range p.changed {
		t.changed = false
		if t.epoch >= p.oldest {
			p.Shelves.SetSummary(t.epoch, t.summary.pack(p.version()))
		}
	}
	p.changed = nil
	p.unloadIf(func(t *table) bool { return !p.recent(t.epoch) && p.now.Mono > t.usedAt+coldLife })
}
