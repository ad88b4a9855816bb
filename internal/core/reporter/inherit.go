package reporter

// A report of a version's last epoch is sent under the next too. One receipt will do for both, unless a client wants the second.

import (
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// inherit ends the tries of such a report, once it has had its first, and an earlier version has saved it.
func (r *Reporter) inherit(a *attempt) {
	record := &a.book.records[a.record]
	if a.ended || !a.sent() || record.inherited || !r.seat.Rules.Continues(a.book.epoch) {
		return
	}
	if r.savedUnderAny(a.book.epoch, record.term) {
		record.inherited = true
		a.end()
	}
}

// savedUnderAny says whether some version's committee has signed for a report.
func (r *Reporter) savedUnderAny(epoch, term uint64) bool {
	for other := range r.AllSeats {
		b := other.book(epoch)
		if index, found := b.find(term); found && b.records[index].saved() {
			return true
		}
	}
	return false
}

// WantReceipt has a report whose tries have ended so ask for this version's receipt after all.
func (r *Reporter) WantReceipt(report evidence.Report) {
	b, digest := r.book(r.seat.Rules.EpochOf(report)), report.Digest()
	if index, found := b.find(rules.TermOf(digest)); found && b.records[index].inherited && b.pending[digest] == nil {
		b.pending[digest] = &attempt{book: b, record: index, takenAt: r.now.Mono, digest: digest, assigned: r.seat.Rules.Assign(report.Item), keepers: rules.Keepers}
		r.await(b.pending[digest], 0)
	}
}
