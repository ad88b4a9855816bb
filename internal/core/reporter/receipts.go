package reporter

import (
	"iter"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type unsyncedReceipt struct {
	mark    store.Mark
	of      *attempt
	receipt store.Ref
}

// ends yields the attempts that a receipt would end, and which of its committees each would be saved at.
func (r *Reporter) ends(receipt rules.Receipt) iter.Seq2[*attempt, int] {
	return func(yield func(*attempt, int) bool) {
		b := r.book(receipt.Epoch)
		for _, digest := range receipt.Digests {
			if b == nil || b.pending[digest] == nil || receipt.Holder != r.seat.Self {
				continue
			}
			choice, belongs := b.pending[digest].assigned.Choice(receipt.Committee)
			// The twin's receipt for other mail covers the holder's Copies in the same batch too, which it does not pass home.
			if belongs && (choice != atTwin || receipt.Pledges(slices.Index(receipt.Digests, digest))) && !yield(b.pending[digest], choice) {
				return
			}
		}
	}
}

// Awaits says whether a receipt would be news for any report, and so is worth checking and logging. A peer that is not
// connected takes only a home's: a fallback may be cut off with it, while the home gives tallies that cannot have the report.
func (r *Reporter) Awaits(receipt rules.Receipt, connected bool) (news bool) {
	for _, choice := range r.ends(receipt) {
		if news = connected || choice == atHome; !news {
			break
		}
	}
	return news
}

// TakeReceipt logs a receipt that Awaits has passed. It returns when the last of its reports was last sent.
func (r *Reporter) TakeReceipt(verified rules.VerifiedReceipt) (sentAt time.Duration) {
	receipt := verified.Receipt()
	m := wire.Message{Kind: wire.Receipt, Period: r.seat.Rules.Period(receipt.Epoch), Body: receipt.Pack()}
	if ref, ok := r.disk.Append(m); ok {
		sentAt = r.settle(receipt, ref)
	}
	delete(r.timeouts, receipt.Committee)
	return sentAt
}

func (r *Reporter) settle(receipt rules.Receipt, ref store.Ref) (sentAt time.Duration) {
	signers := make([]roster.ID, len(receipt.Signatures))
	for i, signature := range receipt.Signatures {
		signers[i] = signature.Member
	}
	for a, choice := range r.ends(receipt) {
		a.end()
		a.widen(0, max(rules.Keepers, choice+1)) // This is news after a restart.
		if a.awaited || a.asked {
			r.disk.Await()
		}
		a.signers, sentAt = signers, max(sentAt, a.sentAt)
		r.unsynced.Push(unsyncedReceipt{r.disk.Appended(), a, ref})
		r.doubted.Push(a)
	}
	return sentAt
}

// Synced calls reports saved whose receipts have reached the disk, and returns how many.
func (r *Reporter) Synced() (saved uint64) {
	for ; r.unsynced.Len() > 0 && r.disk.Safe(r.unsynced.Front().mark); saved++ {
		u := r.unsynced.Pop()
		u.of.book.records[u.of.record].receipt = u.receipt
	}
	return saved
}
