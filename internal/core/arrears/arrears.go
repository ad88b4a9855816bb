// Package arrears is a holder's durable queue of the reports that had no receipt when their epochs closed.
// It knows nothing of roster versions, ids or keys, and so outlasts any change of those.
//
// The log drops each epoch's file after a few more. So the queue is written in the file of an epoch that
// is yet to come, and what is left of it then is written again. Memory has only where each lot of reports is.
//
// Invariant: once a Push is synced, each of its reports comes to the front until it is popped, and all that
// was logged before that Pop is synced too. So a crash can repeat a report, but cannot lose one.
package arrears

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Note is the kind of the queue's records in the log. See docs/protocol-holder.md.
const Note = wire.Retries

// fileEpochs is how many epochs share a file. More would leave more garbage on the disk, and fewer would have a long queue copied oftener.
const fileEpochs = 16

// Queue is the reports, oldest first.
type Queue struct {
	disk *store.Disk
	file uint64 // never goes back, so a start reads the records in their order
	lots []lot  // ascending by number
	// No lot is in a file before firstFile.
	firstFile uint64
	// front has what is left of the first lot, once that has been read.
	front   []evidence.Report
	reports int
	// taken has how many of each period's observations have been looked through.
	taken map[wire.Period]int

	// These are lots' numbers. That of popped may be noted once poppedBy is synced.
	last, popped, noted uint64
	poppedBy            store.Mark
	// The files from oldFile on are needed until movedBy is synced.
	oldFile uint64
	movedBy store.Mark
}

// A lot is the reports of one Push.
type lot struct {
	number, file uint64
	body         store.Ref
	reports      int // that are left
}

// New returns an empty queue.
func New(disk *store.Disk) *Queue {
	return &Queue{disk: disk, firstFile: math.MaxUint64, taken: map[wire.Period]int{}}
}

// Len returns how many reports wait.
func (q *Queue) Len() int { return q.reports }

// Taken returns how far the last Push from a period went.
func (q *Queue) Taken(from wire.Period) int { return q.taken[from] }

// Push adds some of a period's observations, which are all that need it of the first so many. It returns false if the disk would not take them.
func (q *Queue) Push(from wire.Period, upTo int, reports []evidence.Report) bool {
	if len(reports) > 0 {
		var body []byte
		for _, n := range []uint64{q.last + 1, from.Version, from.Epoch, uint64(upTo)} {
			body = binary.AppendUvarint(body, n)
		}
		ref, ok := q.write(append(body, evidence.PackAll(reports)...))
		if !ok {
			return false
		}
		q.add(lot{q.last + 1, q.file, ref, len(reports)})
	}
	q.taken[from] = upTo
	return true
}

func (q *Queue) write(body []byte) (store.Ref, bool) {
	return q.disk.Append(wire.Message{Kind: Note, Period: wire.Period{Epoch: q.file}, Body: body})
}

// add takes a new lot, or a later copy of one.
func (q *Queue) add(l lot) {
	q.firstFile = min(q.firstFile, l.file)
	at, copied := slices.BinarySearchFunc(q.lots, l, func(a, b lot) int { return cmp.Compare(a.number, b.number) })
	if copied {
		q.lots[at] = l
		return
	}
	q.lots, q.reports, q.last = slices.Insert(q.lots, at, l), q.reports+l.reports, max(q.last, l.number)
}

// A record is a lot. One that has only a number says that the lots up to that have been popped.
type record struct {
	number  uint64
	from    wire.Period
	upTo    int
	reports []evidence.Report
}

func read(body []byte) (r record) {
	in := wire.NewReader(body)
	if r.number = in.Uint64(); in.More() {
		r.from.Version, r.from.Epoch, r.upTo = in.Uint64(), in.Uint64(), in.Int()
		r.reports, _ = evidence.Unpack(in.Rest()) // The log has checked that these are the bytes that it was given.
	}
	return r
}

// Replay takes a Note from the log.
func (q *Queue) Replay(m wire.Message, body store.Ref) {
	r := read(m.Body)
	if q.file, q.last = m.Epoch, max(q.last, r.number); len(r.reports) > 0 {
		q.add(lot{r.number, m.Epoch, body, len(r.reports)})
		q.taken[r.from] = max(q.taken[r.from], r.upTo)
		return
	}
	for len(q.lots) > 0 && q.lots[0].number <= r.number {
		q.dropLot()
	}
	q.popped, q.noted = r.number, r.number
}

// Front returns the oldest report. It passes over a lot that the disk has damaged.
func (q *Queue) Front() (evidence.Report, bool) {
	for len(q.front) == 0 {
		if len(q.lots) == 0 {
			return evidence.Report{}, false
		}
		body, intact := q.disk.Read(q.lots[0].file, q.lots[0].body)
		if !intact && !q.disk.Damaged { // It may yet be read.
			return evidence.Report{}, false
		}
		if q.front = read(body).reports; !intact {
			q.dropLot()
		}
	}
	return q.front[0], true
}

// Pop removes what Front has just returned.
func (q *Queue) Pop() {
	q.front, q.reports = q.front[1:], q.reports-1
	if q.lots[0].reports--; len(q.front) == 0 {
		q.dropLot()
	}
}

func (q *Queue) dropLot() {
	q.reports, q.lots, q.front = q.reports-q.lots[0].reports, q.lots[1:], nil
}

// Tend does a tick's work on the disk, and must come before the first Push. The network has surely reached the present epoch.
func (q *Queue) Tend(present uint64) {
	q.file = max(q.file, (present/fileEpochs+2)*fileEpochs)
	q.notePopped()
	if q.firstFile > present || q.disk.Behind() {
		return
	}
	q.oldFile, q.firstFile = cmp.Or(q.oldFile, q.firstFile), q.file
	for i := range q.lots {
		if q.lots[i].file <= present && !q.disk.Behind() {
			q.move(&q.lots[i])
		}
		q.firstFile = min(q.firstFile, q.lots[i].file)
	}
	q.movedBy = q.disk.Appended() // That covers the pops too.
}

func (q *Queue) notePopped() {
	if q.popped > q.noted && q.disk.Safe(q.poppedBy) {
		if _, ok := q.write(binary.AppendUvarint(nil, q.popped)); ok {
			q.noted = q.popped
		}
	}
	if q.popped <= q.noted {
		if q.popped, q.poppedBy = q.last, q.disk.Appended(); len(q.lots) > 0 {
			q.popped = q.lots[0].number - 1
		}
	}
}

// move copies a lot whose file will soon be dropped.
func (q *Queue) move(l *lot) {
	if body, intact := q.disk.Read(l.file, l.body); intact {
		if ref, ok := q.write(body); ok {
			l.file, l.body = q.file, ref
		}
	}
}

// Release is told of the first file that others need. It returns the first that must be kept.
func (q *Queue) Release(first uint64) uint64 {
	if q.disk.Safe(q.movedBy) {
		q.oldFile = 0
	}
	first = min(first, q.firstFile, cmp.Or(q.oldFile, first))
	maps.DeleteFunc(q.taken, func(from wire.Period, _ int) bool { return from.Epoch < first })
	return first
}
