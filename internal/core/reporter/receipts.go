package reporter

import (
	"iter"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A stack is the receipts that wait to be checked together. None does for a report that a client waits for, or that is late in calm.
type stack struct {
	receipts []rules.Receipt
	blames   []func()
	// rivals take further receipts for the same reports, once those have been checked. Each is a repeat, unless the first was false.
	rivals []func()
	// checks lets a peer with little mail check each receipt as it comes.
	checks flow.Bucket
	// A forgery in the stack puts off a retry, and has all checked twice. So after one, none is stacked until waryUntil.
	waryUntil time.Duration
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
			if belongs && receipt.Saves(choice, digest) && !yield(b.pending[digest], choice) {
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
	s, isRival := &r.stack, false
	urgent := now.Mono < s.waryUntil || len(receipt.Signatures) > r.seat.Rules.Layout.Paths()
	for a := range r.ends(receipt) {
		isRival, urgent = isRival || a.stacked, urgent || a.awaited || a.asks > 0 && !now.Pressed
	}
	if isRival && !urgent && len(s.rivals) < 2*len(s.receipts) {
		s.rivals = append(s.rivals, func() { r.TakeReceipt(r.now, receipt, blame) })
		return false
	}
	if isRival {
		r.checkStack(now)
	}
	if !r.awaits(now, receipt) {
		return false
	}
	if urgent {
		r.check(now, []rules.Receipt{receipt}, blame)
		return true
	}
	for a := range r.ends(receipt) {
		a.stacked = true
	}
	s.receipts, s.blames = append(s.receipts, receipt), append(s.blames, blame)
	if len(s.receipts)*r.seat.Rules.Layout.Majority(0) >= params.MaxStacked || s.checks.Take(now.Mono) {
		r.checkStack(now)
	}
	return true
}

// CheckReceipts comes before each Tick. It returns when the last report was sent that has had a receipt since the call before.
func (r *Reporter) CheckReceipts(now role.Moment) (sentAt time.Duration) {
	if s := &r.stack; len(s.receipts) > 0 && s.checks.Take(now.Mono) {
		r.checkStack(now)
	}
	sentAt, r.savedUpTo = r.savedUpTo, 0
	return sentAt
}

func (r *Reporter) checkStack(now role.Moment) {
	s := &r.stack
	r.check(now, s.receipts, s.blames...)
	for _, unused := range s.receipts {
		for a := range r.ends(unused) {
			a.stacked = false
		}
	}
	rivals := s.rivals
	s.receipts, s.blames, s.rivals = nil, nil, nil
	for _, take := range rivals {
		take()
	}
}

// check logs the true ones of some receipts.
func (r *Reporter) check(now role.Moment, receipts []rules.Receipt, blames ...func()) {
	verified, err := r.seat.Rules.VerifyReceipts(receipts...)
	if err != nil && len(receipts) == 1 {
		blames[0]()
		r.stack.waryUntil = now.Mono + params.Ban
	} else if err != nil {
		for i := range receipts {
			r.check(now, receipts[i:i+1], blames[i])
		}
	}
	for _, v := range verified {
		if receipt := v.Receipt(); r.awaits(now, receipt) {
			r.logReceipt(now, receipt)
		}
	}
}

// StrandedNote is the kind of the record that goes before a receipt which came in a cut. It has the same body.
const StrandedNote = wire.Missing

func (r *Reporter) logReceipt(now role.Moment, receipt rules.Receipt) {
	m := wire.Message{Kind: StrandedNote, Period: r.seat.Rules.Period(receipt.Epoch), Body: receipt.Pack()}
	if !now.Connected {
		if _, ok := r.disk.Append(m); !ok {
			return
		}
		r.Strand(m)
	}
	m.Kind = wire.Receipt
	if ref, ok := r.disk.Append(m); ok {
		r.settle(receipt, ref)
	}
}

// Strand takes a StrandedNote that is in the log.
func (r *Reporter) Strand(m wire.Message) {
	receipt, _ := rules.ReadReceipt(m.Epoch, m.Body) // One that cannot be read ends no attempt.
	for a := range r.ends(receipt) {
		a.book.records[a.record].stranded = true
	}
}

func (r *Reporter) settle(receipt rules.Receipt, ref store.Ref) {
	signers := lo.Map(receipt.Signatures, func(s rules.Signature, _ int) roster.ID { return s.Member })
	for a, choice := range r.ends(receipt) {
		a.end()
		for earlier := range choice + 1 {
			r.failed[a.assigned.Committee(earlier)] = earlier < choice
		}
		a.widen(0, max(rules.Keepers, choice+1)) // This is news after a restart.
		if a.awaited {
			r.disk.Await()
		} else if len(a.book.pending) == 0 { // No other receipt will share the sync.
			r.disk.Want()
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
