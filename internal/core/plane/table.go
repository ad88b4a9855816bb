package plane

// A table is what the plane knows of one shelf. Its rows are in memory only while they are in use.

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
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
	foreign int // rows that can be released
	undealt int // reports of earlier versions that are on no stream yet
	// followed has this peer's cursors in each neighbour's shelf, by link.index.
	followed []Cursors
}

type contents struct {
	rowList
	used     map[roster.ID]usage
	carried  map[passage]int32
	busy     int     // holders who have sent an eighth of their part of floodRows
	own      []int32 // the first rows of own reports that are sent
	held     int     // own reports, sent or not
	receipts map[Name]heldReceipt
	// The reports of the rows from dealtFrom on have been dealt.
	dealtFrom int
	// detoured is how many rows have been looked at for detours.
	detoured int

	read             shelf.Offset // how much of the shelf is here
	ready            bool
	loadedAt, usedAt time.Duration
	lastReceipt      store.Mark
}

type heldReceipt struct {
	at   shelf.Offset
	mark store.Mark
}

// The first byte of a note.
const (
	marksNote   = 1 // var version ‖ var marks ‖ a name
	receiptNote = 2 // var version ‖ a Receipt's body
)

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

// sum brings the summary of an open table up to date.
func (p *Plane) sum(t *table) {
	t.end, t.whole = p.Shelves.End(t.epoch), t.cursorAt(t.size())
	p.noteChanged(t)
}

func (p *Plane) noteChanged(t *table) {
	if !t.changed {
		t.changed = true
		p.changed = append(p.changed, t)
	}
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

func (s summary) pack(version uint64) []byte {
	b := s.whole.pack(appendNumbers(nil, version, uint64(s.end), uint64(s.unsaved), uint64(s.foreign), uint64(s.undealt)))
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
	s := summary{end: shelf.Offset(in.Uint64()), unsaved: in.Int(), foreign: in.Int(), undealt: in.Int(), whole: readCursor(in)}
	for in.More() {
		s.followed = append(s.followed, readCursors(in))
	}
	if in.Err() != nil {
		return summary{}
	}
	return s
}
