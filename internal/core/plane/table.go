package plane

// A table is what the plane knows of one shelf. Its rows are in memory only while they are in use.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type table struct {
	epoch uint64
	summary
	// changed says that the store has an older summary, and grown that links have been told of new rows in this tick.
	changed, grown bool
	sweep
	*contents // or nil
}

// summary is what outlasts a table's contents, and a restart.
type summary struct {
	// whole and unsaved are true of the shelf up to end.
	end     shelf.Offset
	whole   Cursor
	unsaved int // own reports with no receipt
	// followed has this peer's cursors in each neighbour's shelf, by link.index.
	followed []Cursors
}

type contents struct {
	rows []row
	// latest has the last row of each report, which has the marks of all its rows.
	latest   map[Name]int32
	used     map[allowance]int32
	own      []int32 // the first rows of own reports that are sent
	held     int     // own reports, sent or not
	receipts map[Name]heldReceipt
	// unindexed has the rows that were only carried, and are now bound for this peer's committee.
	unindexed []int32
	// detoured is how many rows have been looked at for detours.
	detoured int

	read             shelf.Offset // how much of the shelf is here
	ready            bool
	loadedAt, usedAt time.Duration
	lastReceipt      store.Mark
}

type row struct {
	name   Name
	places places
	marks  Marks
	at     shelf.Offset // of its entry
	sum    uint64       // of the rows up to this one
	told   uint64       // the seats of the mates that have named it in their present sessions
}

type heldReceipt struct {
	at   shelf.Offset
	mark store.Mark
}

// allowance names what a holder has sent one committee, or all if that is nowhere.
type allowance struct {
	holder    roster.ID
	committee int32
}

// The first byte of a note.
const (
	marksNote   = 1 // var version ‖ var marks ‖ a name
	receiptNote = 2 // var version ‖ a Receipt's body
)

// cursorAt returns that of the first so many rows.
func (c *contents) cursorAt(rows int) Cursor {
	if rows == 0 {
		return Cursor{}
	}
	return Cursor{rows, c.rows[rows-1].sum}
}

func (c *contents) find(name Name) *row {
	if i, found := c.latest[name]; found {
		return &c.rows[i]
	}
	return nil
}

func (c *contents) push(r row) {
	const odd = 0x9e3779b97f4a7c15 // Multiplying makes the order count.
	r.sum = c.cursorAt(len(c.rows)).Sum*odd + binary.LittleEndian.Uint64(r.name[:]) + uint64(r.marks)
	c.latest[r.name] = int32(len(c.rows))
	c.rows = append(c.rows, r)
}

func (p *Plane) search(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(p.tables, epoch, func(t *table, epoch uint64) int { return cmp.Compare(t.epoch, epoch) })
}

// table returns an epoch's, which it makes if need be. It returns nil if that epoch has been dropped.
func (p *Plane) table(epoch uint64) *table {
	if epoch < p.oldest {
		return nil
	}
	i, found := p.search(epoch)
	if !found {
		p.tables = slices.Insert(p.tables, i, &table{epoch: epoch})
	}
	return p.tables[i]
}

// summed says whether a table's summary is of its whole shelf.
func (p *Plane) summed(t *table) bool { return t.end == p.Shelves.End(t.epoch) }

// open says whether a table's contents are in memory. If not, they will be loaded in their turn.
func (p *Plane) open(t *table) bool {
	if t.contents == nil {
		p.beginLoading(t)
	}
	t.usedAt = p.now.Mono
	return t.ready
}

func (p *Plane) beginLoading(t *table) {
	t.contents = &contents{latest: map[Name]int32{}, used: map[allowance]int32{}, receipts: map[Name]heldReceipt{}}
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
		}
	}
}

// load reads on in a shelf, and says whether it has come to the end.
func (p *Plane) load(t *table, goOn func() bool) bool {
	for record := range p.Shelves.Scan(t.epoch, t.read) {
		if record.Note != nil {
			p.readNote(t, record.At, record.Note)
		} else {
			p.readEntry(t, record.At, NameOf(record.Entry.Report), record.Entry)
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
	t.unsaved = 0
	for _, i := range t.own {
		if _, saved := t.receipts[t.rows[i].name]; !saved {
			t.unsaved++
		}
	}
	p.noteOwing(t)
	p.sum(t)
	for _, i := range t.unindexed {
		p.mark(t, t.find(t.rows[i].name), t.rows[i].marks)
	}
	t.unindexed = nil
}

// sum brings the summary of an open table up to date.
func (p *Plane) sum(t *table) {
	t.end, t.whole = p.Shelves.End(t.epoch), t.cursorAt(len(t.rows))
	p.noteChanged(t)
}

func (p *Plane) noteChanged(t *table) {
	if !t.changed {
		t.changed = true
		p.changed = append(p.changed, t)
	}
}

// readEntry adds the row of an entry.
func (p *Plane) readEntry(t *table, at shelf.Offset, name Name, e shelf.Entry) {
	r := row{name: name, places: placesUnder(p.seat.Rules, e.Item), at: at}
	r.marks = p.recall(Marks(e.Marks), e.Version, r.places)
	if r.marks.has(earlier) && !p.mayBeTrue(e.Report) {
		r.marks &= Own | earlier
	}
	if r.marks.has(keeper) && !e.Kept {
		t.unindexed = append(t.unindexed, int32(len(t.rows)))
	}
	r.marks &^= indexed
	if e.Kept {
		r.marks |= indexed
	}
	before := t.find(name)
	if before == nil {
		t.use(e.Holder, r)
	}
	if r.marks.has(Own) && (before == nil || !before.marks.has(Own)) {
		t.held++
		if r.marks.has(toAny) {
			t.own = append(t.own, int32(len(t.rows)))
		}
	}
	t.push(r)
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
			t.push(row{name: name, places: before.places, marks: marks, at: before.at})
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

// ReceiptNote returns the note in which a shelf has a receipt that was given under some version.
func ReceiptNote(version uint64, r rules.Receipt) []byte {
	return append(appendNumbers([]byte{receiptNote}, version), r.Pack()...)
}

// report reads a row's report. It returns false if the disk has lost that.
func (p *Plane) report(t *table, r *row) (evidence.Report, bool) {
	p.work -= rowWork
	return p.read(t.epoch, r.at)
}

func (p *Plane) read(epoch uint64, at shelf.Offset) (evidence.Report, bool) {
	record, intact := p.Shelves.Read(epoch, at)
	report := record.Entry.Report
	report.Evidence = slices.Clone(report.Evidence)
	return report, intact && record.Note == nil
}

// makeRoom says whether another old shelf may be loaded. Those that have had some beats make way, so that no link can keep one for ever.
func (p *Plane) makeRoom() bool {
	rows := 0
	for _, t := range p.loaded {
		if !p.recent(t.epoch) {
			rows += len(t.rows)
		}
	}
	p.unloadIf(func(t *table) bool {
		leaves := rows > coldRows && !p.recent(t.epoch) && p.now.Mono > t.loadedAt+3*beat
		if leaves {
			rows -= len(t.rows)
		}
		return leaves
	})
	return rows <= coldRows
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

func (s summary) pack(version uint64) []byte {
	b := s.whole.pack(appendNumbers(nil, version, uint64(s.end), uint64(s.unsaved)))
	for _, cursors := range s.followed {
		b = cursors.pack(b)
	}
	return b
}

// readSummary keeps nothing of another version's, since its rows and its links are others.
func readSummary(b []byte, version uint64) summary {
	in := wire.NewReader(b)
	if in.Uint64() != version {
		return summary{}
	}
	s := summary{end: shelf.Offset(in.Uint64()), unsaved: in.Int(), whole: readCursor(in)}
	for in.More() {
		s.followed = append(s.followed, readCursors(in))
	}
	if in.Err() != nil {
		return summary{}
	}
	return s
}
