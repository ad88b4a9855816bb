package reporter

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A book is one epoch's reports. They stay on the disk, which is the spool.
type book struct {
	epoch   uint64
	records []record
	// byItem has the first of an item's records, and byTerm those that have been sent.
	byItem, byTerm map[uint64]int32
	pending        map[[32]byte]*attempt // by digest
	// ready has the reports that are to go at once. While the clock says that the epoch
	// has closed they wait here, and are not given up: the clock may be put right.
	// express has those of them that go before all others.
	ready, express flow.FIFO[*attempt]
	unsent         int // of the pending
	// renewals counts those that it has had, and renewed those of them that need no more tries.
	renewals, renewed int
	deposits          map[int]*deposit // by committee
}

type record struct {
	term            uint64
	report, receipt store.Ref
	next            int32 // the item's record of another source, or 0
	source          uint8
	unsampled       bool
	inherited       bool // see inherit
	stranded        bool // its receipt came in a cut
	lost            bool // the disk has damaged it, so the item may be taken again
}

func (r *record) saved() bool { return r.receipt.Len() > 0 || r.inherited }

// A deposit is the records of a book that have been sent to one committee.
type deposit struct {
	parts [beyondTwin + 1][]int32
	// terms leaves out the last part. Its sum would never agree, as members have what has slid to them too.
	terms  []uint64
	grewAt time.Duration
}

// The parts of a deposit, by what its committee is to their items.
const atHome, atTwin, beyondTwin = 0, 1, rules.Keepers

func (r *Reporter) shelf(epoch uint64) (place int, found bool) {
	return slices.BinarySearchFunc(r.books, epoch, func(b *book, epoch uint64) int { return cmp.Compare(b.epoch, epoch) })
}

// book returns nil if there is none, as deposit does.
func (r *Reporter) book(epoch uint64) *book {
	if i, found := r.shelf(epoch); found {
		return r.books[i]
	}
	return nil
}

func (r *Reporter) deposit(epoch uint64, committee int) *deposit {
	if b := r.book(epoch); b != nil {
		return b.deposits[committee]
	}
	return nil
}

func (r *Reporter) openBooks(yield func(*book) bool) {
	for _, b := range r.books {
		if r.now.Open(b.epoch) && !yield(b) {
			return
		}
	}
}

// of yields the places of an item's records, one for each source, in the order of their coming. A nil book is empty, here and in find.
func (b *book) of(item uint64) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		if b == nil {
			return
		}
		for i, more := b.byItem[item]; more; more = i != 0 {
			if !b.records[i].lost && !yield(i) {
				return
			}
			i = b.records[i].next
		}
	}
}

// first leaves out renewals, which are no sightings, and have keys of their own.
func (b *book) first(item evidence.Item) (int32, bool) {
	for index := range b.of(store.Key(item)) {
		return index, true
	}
	return 0, false
}

func (b *book) find(term uint64) (index int32, found bool) {
	if b != nil {
		index, found = b.byTerm[term]
	}
	return index, found
}

// add enters a logged report, and has it sent if it is sampled.
func (r *Reporter) add(report evidence.Report, epoch uint64, ref store.Ref, send func(*attempt)) {
	if i, found := r.shelf(epoch); !found {
		r.books = slices.Insert(r.books, i, &book{
			epoch: epoch, byItem: map[uint64]int32{}, byTerm: map[uint64]int32{}, pending: map[[32]byte]*attempt{}, deposits: map[int]*deposit{},
		})
	}
	b, digest, sampled := r.book(epoch), report.Digest(), r.seat.Rules.Sampled(report)
	index := int32(len(b.records))
	item, source := r.seat.KeyOf(report)
	if others := slices.Collect(b.of(item)); len(others) > 0 {
		b.records[others[len(others)-1]].next = index
	} else {
		b.byItem[item] = index
	}
	b.records = append(b.records, record{term: rules.TermOf(digest), report: ref, source: uint8(source), unsampled: !sampled})
	if sampled {
		b.pending[digest] = &attempt{book: b, record: index, takenAt: r.now.Mono, renewal: report.Renewed(), digest: digest, assigned: r.seat.Rules.Assign(report.Item)}
		b.unsent++
		if send(b.pending[digest]); report.Renewed() {
			b.renewals++
		}
	}
}

// widen adds a report to the deposits of its committees, up to so many of them.
//
// A report's keepers are always the first of its committees, with none left out. So whichever
// fallbacks have saved an item's reports, the earliest of those is a keeper for every holder.
func (a *attempt) widen(now time.Duration, keepers int) {
	b, term := a.book, rules.TermOf(a.digest)
	if !a.sent() && !a.ended {
		b.unsent--
	}
	for ; a.keepers < min(keepers, a.assigned.Choices()); a.keepers++ {
		committee, part := a.assigned.Committee(a.keepers), min(a.keepers, beyondTwin)
		if b.deposits[committee] == nil {
			b.deposits[committee] = &deposit{}
		}
		d := b.deposits[committee]
		if b.byTerm[term], d.parts[part] = a.record, append(d.parts[part], a.record); part != beyondTwin {
			d.terms, d.grewAt = append(d.terms, term), now
		}
	}
}

func (r *Reporter) read(b *book, index int32) (evidence.Report, bool) {
	return lo.First(r.disk.Reports(b.epoch, b.records[index].report))
}
