package prover

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// DebtNote is the kind of a debt's record in the log.
const DebtNote = wire.Proof

// Debts has a peer's, one for each item, whichever roster version they arose under.
//
// Invariant: each is on the disk, or the reports that it was made of are. It is copied to a later file before its own is dropped.
type Debts struct {
	disk *store.Disk
	list role.List

	byItem map[evidence.Item]*debt
	// Each is in unlogged, or in logged, which is in the order of their files. Those that have ended are passed over.
	unlogged, logged flow.FIFO[*debt]
	// pins counts, by file, the debts whose only safe copy is there, though they are not in logged or are in unsynced too.
	pins     map[uint64]int
	unsynced flow.FIFO[move]

	collector   *Prover
	uncollected flow.FIFO[evidence.Item]

	// shares counts the reports in each holder's debts.
	shares       map[roster.ID]int
	bytes, peers int
	refused      uint64
}

// A move is a debt's from some file to a later one. It is over once its mark is safe.
type move struct {
	from uint64
	mark store.Mark
}

// NewDebts returns none.
func NewDebts(disk *store.Disk, list role.List) *Debts {
	return &Debts{disk: disk, list: list, byItem: map[evidence.Item]*debt{}, shares: map[roster.ID]int{}, pins: map[uint64]int{}, peers: 1}
}

// reportBytes is the most memory that a debt takes for each of its reports, with its watch, where a listing takes four.
const reportBytes = 448

// admits says whether a proof would add to the debts, and has room. Half of the memory goes to whoever comes first.
// Liars can fill that, so the rest is shared out. A proof then needs one holder who is within its share.
func (ds *Debts) admits(owed plan) bool {
	if had := ds.byItem[owed.entry.Item]; had != nil && cmp.Or(cmp.Compare(had.count, owed.entry.Count), cmp.Compare(had.countedIn, owed.entry.CountedIn)) >= 0 {
		return false
	}
	share := 1 + params.OwedBytes/2/reportBytes/ds.peers
	hasShare := slices.ContainsFunc(owed.holders, func(h member.Holder) bool { return ds.shares[h.ID] < share })
	fits := ds.bytes < params.OwedBytes/2 || ds.bytes < params.OwedBytes && hasShare
	if !fits {
		ds.refused++
	}
	return fits
}

// add takes a proof whose reports have been verified.
func (ds *Debts) add(proof rules.Proof, count int, under *rules.Version) {
	d := &debt{item: proof.Item, countedIn: proof.CountedIn, count: count, reports: proof.Reports}
	if d = readDebt(d.pack()); d != nil { // So it keeps no more of the member's bytes than its own.
		d.usable, d.trueUnder, d.file = d.reports, under, rules.Before(d.countedIn, rules.Hold-1)
		ds.put(d)
		ds.unlogged.Push(d)
		ds.pins[d.file]++
	}
}

func (ds *Debts) put(d *debt) {
	if had := ds.byItem[d.item]; had != nil {
		ds.remove(had)
	} else {
		ds.uncollected.Push(d.item)
	}
	ds.byItem[d.item] = d
	ds.charge(d, 1)
}

func (ds *Debts) remove(d *debt) {
	delete(ds.byItem, d.item)
	ds.charge(d, -1)
	d.reports, d.usable, d.trueUnder = nil, nil, nil
}

// charge counts all of a debt's reports against each of its holders, since any one of them can make room for it.
func (ds *Debts) charge(d *debt, sign int) {
	ds.bytes += sign * reportBytes * len(d.reports)
	for _, r := range d.reports {
		if ds.shares[r.Holder] += sign * len(d.reports); ds.shares[r.Holder] == 0 {
			delete(ds.shares, r.Holder)
		}
	}
}

// next returns an item whose debt a prover has not been given. A new prover is given all.
func (ds *Debts) next(to *Prover) (item evidence.Item, found bool) {
	if ds.collector != to {
		ds.collector, ds.uncollected = to, flow.FIFO[evidence.Item]{}
		for _, item := range slices.Sorted(maps.Keys(ds.byItem)) {
			ds.uncollected.Push(item)
		}
	}
	if ds.uncollected.Len() == 0 {
		return "", false
	}
	return ds.uncollected.Pop(), true
}

// Tick logs, in the file of the latest epoch, the debts that are new, or whose files are before the oldest that is kept.
func (ds *Debts) Tick(now role.Moment, oldest, latest uint64, peers int) {
	for ds.peers = peers; ds.unsynced.Len() > 0 && ds.disk.Safe(ds.unsynced.Front().mark); {
		from := ds.unsynced.Pop().from
		if ds.pins[from]--; ds.pins[from] == 0 {
			delete(ds.pins, from)
		}
	}
	for ds.logged.Len() > 0 && ds.logged.Front().file < oldest {
		ds.pins[ds.logged.Front().file]++
		ds.unlogged.Push(ds.logged.Pop())
	}
	for room := 4 * max(1, now.Budget(params.TickReports)); room > 0 && ds.unlogged.Len() > 0 && !ds.disk.Behind(); ds.unlogged.Pop() {
		d := ds.unlogged.Front()
		from := d.file
		if room -= 1 + len(d.reports); !ds.carry(d, max(latest, d.countedIn)) {
			return
		}
		ds.unsynced.Push(move{from, ds.disk.Appended()})
	}
}

// carry logs a debt in an epoch's file, unless it has ended. It fails if the disk does.
func (ds *Debts) carry(d *debt, file uint64) bool {
	switch {
	case ds.byItem[d.item] != d:
	case ds.list.Shown(d.item, d.countedIn) >= d.count:
		ds.remove(d)
	default:
		if _, ok := ds.disk.Append(wire.Message{Kind: DebtNote, Period: wire.Period{Epoch: file}, Body: d.pack()}); !ok {
			return false
		}
		d.file = file
		ds.logged.Push(d)
	}
	return true
}

// FirstFile returns the first epoch whose file must be kept.
func (ds *Debts) FirstFile() uint64 {
	first := uint64(math.MaxUint64)
	if ds.logged.Len() > 0 {
		first = ds.logged.Front().file
	}
	for file := range ds.pins {
		first = min(first, file)
	}
	return first
}

// Replay takes a record from the log. The list shows which debts have been paid since.
func (ds *Debts) Replay(m wire.Message) {
	if d := readDebt(slices.Clone(m.Body)); d != nil {
		d.file = m.Epoch
		ds.put(d)
		ds.logged.Push(d)
	}
}

func (d *debt) pack() []byte {
	b := wire.AppendInt(binary.AppendUvarint(d.item.Pack(nil), d.countedIn), d.count)
	for _, r := range d.reports {
		b = r.PackHolder(b)
	}
	return b
}

// readDebt is the inverse of pack. It returns nil for any other bytes.
func readDebt(body []byte) *debt {
	in := wire.NewReader(body)
	d := &debt{item: evidence.ReadItem(in), countedIn: in.Uint64(), count: in.Int()}
	if d.reports = evidence.ReadHolders(in, d.item); in.Err() != nil {
		return nil
	}
	return d
}

// Bytes returns the most memory that the debts take.
func (ds *Debts) Bytes() int { return ds.bytes }

// Queue describes them for operators.
func (ds *Debts) Queue() flow.Queue {
	return flow.Queue{Name: "to_prove_late", Waiting: len(ds.byItem), Bytes: ds.bytes, Dropped: ds.refused}
}
