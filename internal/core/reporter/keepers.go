package reporter

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// keepersOn returns how many of an item's committees, from the home on, should have a report on one path: those that
// it has been sent to, and then one more for as long as the last one's member on that path is silent. The report slides there.
//
// Liars can give receipts, and answer for the dead on every path that they are on. But they can end no other path's
// silence. All of an item's holders find the same members silent, so their reports meet.
func keepersOn(path int, assigned rules.Assignment, sentTo int, silent func(committee, path int) bool) int {
	keepers := sentTo
	for keepers < assigned.Choices() && silent(assigned.Committee(keepers-1), path) {
		keepers++
	}
	return keepers
}

// isSilent says whether the member on a path has not answered since the last round that it had time for.
func (r *Reporter) isSilent(committee, path int) bool {
	v, layout := r.rounds.visits[committee], r.seat.Rules.Layout
	member, _ := layout.Place(layout.At(committee, path))
	return v != nil && (v.allSilent || slices.Contains(v.silent, member.Seat))
}

// A deposit is one epoch's reports that have been sent to one committee.
type deposit struct {
	// parts has the records for which it is the home, the twin, and a later fallback.
	parts [laterPart + 1][]int32
	// terms has those of the first two. A later fallback's sum would never agree, as its members have what has slid to them too.
	terms  []uint64
	grewAt time.Duration
}

const laterPart = rules.Keepers

// widen adds a report to the deposits of its committees, up to so many of them.
//
// A report's keepers are always the first of its committees, with none left out. So whichever
// fallbacks have saved an item's reports, the earliest of those is a keeper for every holder.
func (r *Reporter) widen(now time.Duration, b *book, index int32, report evidence.Report, keepers int) {
	record := &b.records[index]
	if int(record.keepers) >= keepers {
		return
	}
	assigned, term := r.seat.Rules.Assign(report.Item), rules.SumTerm(report)
	for ; int(record.keepers) < min(keepers, assigned.Choices()); record.keepers++ {
		committee := assigned.Committee(int(record.keepers))
		if b.deposits[committee] == nil {
			b.deposits[committee] = &deposit{}
		}
		d, part := b.deposits[committee], min(record.keepers, laterPart)
		if d.parts[part] = append(d.parts[part], index); part < laterPart {
			d.terms, d.grewAt = append(d.terms, term), now
		}
	}
}

// deposit returns an empty one if there is none.
func (r *Reporter) deposit(epoch uint64, committee int) deposit {
	if b := r.books[epoch]; b != nil && b.deposits[committee] != nil {
		return *b.deposits[committee]
	}
	return deposit{}
}
