package reporter

import (
	"iter"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A stack is the receipts that wait to be checked together. That holds up no client and no retry, so a forgery in it gains no time.
type stack struct {
	receipts   []rules.Receipt
	blames     []func()
	signatures int // and one more for each
	// The oldest of their reports was sent at sentAt, and is to be sent again after wait.
	sentAt time.Duration
	wait   role.Wait
	urgent bool
	// checks lets a peer with little mail check each receipt as it comes.
	checks flow.Bucket
}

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

// awaits says whether a receipt would be news for any report, and so is worth checking and logging. A peer that is not
// connected takes only a home's: a fallback may be cut off with it, while the home gives tallies that cannot have the report.
func (r *Reporter) awaits(now role.Moment, receipt rules.Receipt) (news bool) {
	for _, choice := range r.ends(receipt) {
		if news = now.Connected || choice == atHome; !news {
			break
		}
	}
	return news
}

// TakeReceipt says whether a receipt is news. If so it is checked, now or in a later call, which calls blame if it is false.
func (r *Reporter) TakeReceipt(now role.Moment, receipt rules.Receipt, blame func()) (news bool) {
	s := &r.stack
	for a := range r.ends(receipt) {
		if a.stacked { // Either this one is a repeat, or that one is false.
			r.check(now)
		}
	}
	if !r.awaits(now, receipt) {
		return false
	}
	if len(s.receipts) == 0 {
		s.sentAt = now.Mono
	}
	for a := range r.ends(receipt) {
		if a.stacked, s.urgent = true, s.urgent || a.awaited || a.asked; a.sentAt <= s.sentAt {
			s.sentAt, s.wait = a.sentAt, a.wait
		}
	}
	s.receipts, s.blames, s.signatures = append(s.receipts, receipt), append(s.blames, blame), s.signatures+len(receipt.Signatures)+1
	r.checkIfDue(now)
	return true
}

func (r *Reporter) checkIfDue(now role.Moment) {
	if s := &r.stack; len(s.receipts) > 0 && (s.urgent || s.signatures >= params.MaxStacked || s.checks.Take(now.Mono) || s.wait.Over(now)) {
		r.check(now)
	}
}

// CheckReceipts comes before each Tick. It returns when the last report was sent that has had a receipt since the call before.
func (r *Reporter) CheckReceipts(now role.Moment) (sentAt time.Duration) {
	r.checkIfDue(now)
	sentAt, r.savedUpTo = r.savedUpTo, 0
	return sentAt
}

// check empties the stack, and logs its true receipts.
func (r *Reporter) check(now role.Moment) {
	s := &r.stack
	verified, err := r.seat.Rules.VerifyReceipts(s.receipts...)
	for i := 0; err != nil && i < len(s.receipts); i++ {
		if one, err := r.seat.Rules.VerifyReceipt(s.receipts[i]); err == nil {
			verified = append(verified, one)
		} else {
			s.blames[i]()
		}
	}
	for _, v := range verified {
		if receipt := v.Receipt(); r.awaits(now, receipt) {
			delete(r.timeouts, receipt.Committee)
			if ref, ok := r.disk.Append(wire.Message{Kind: wire.Receipt, Period: r.seat.Rules.Period(receipt.Epoch), Body: receipt.Pack()}); ok {
				r.settle(receipt, ref)
			}
		}
	}
	*s = stack{checks: s.checks}
}

func (r *Reporter) settle(receipt rules.Receipt, ref store.Ref) {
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
		a.signers, r.savedUpTo = signers, max(r.savedUpTo, a.sentAt)
		r.unsynced.Push(unsyncedReceipt{r.disk.Appended(), a, ref})
		r.doubted.Push(a)
	}
}

// Synced calls reports saved whose receipts have reached the disk, and returns how many.
func (r *Reporter) Synced() (saved uint64) {
	for ; r.unsynced.Len() > 0 && r.disk.Safe(r.unsynced.Front().mark); saved++ {
		u := r.unsynced.Pop()
		u.of.book.records[u.of.record].receipt = u.receipt
	}
	return saved
}
