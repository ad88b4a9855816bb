package feed

// A firm head is a lease to deny what it leaves out. So an entry is shown only when a head has named it, which puts it on a
// majority's disks, and the lease of the head before has run out. A peer that was cut off has stopped denying by then.

import (
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// HeldNote is the kind of the record of an update whose entries wait for the lease. Those of a plain record were shown at once.
const HeldNote = wire.Vote

// leases has the entries that heads name, until they are shown.
type leases struct {
	// sown has those of the head that is being taken, and crops the rest.
	sown, crops []crop
	// led is the latest version that has had a head.
	led uint64
	// listing has the latest version and epoch in which an update had entries.
	listing wire.Period
}

// A crop has the entries of one update.
type crop struct {
	update  *record
	entries []rules.Entry
	// named is the earliest date of a head that began its lease.
	named time.Time
	// due is when that ends by the monotonic clock, which no lying proposer can backdate. A peer that
	// catches up has only the dates. All wait for those too, so nothing that was shown is held again after a start.
	due time.Duration
}

func (f *Feed) lease() time.Duration { return params.Lease(f.owner.Genesis.Epoch) + params.HeadSpread }

// hold puts an update's entries on the list.
func (f *Feed) hold(p wire.Period, entries []rules.Entry) {
	if len(entries) > 0 {
		f.listing = wire.Period{Version: max(f.listing.Version, p.Version), Epoch: max(f.listing.Epoch, p.Epoch)}
		f.limitProlonging()
		f.List.Hold(entries...)
	}
}

// limitProlonging lets an entry skip its lease only if all will have it, or be stale, before a shown one of its item expires.
// It goes by the updates, since nothing expires while a peer catches up.
func (f *Feed) limitProlonging() {
	f.List.ProlongFrom(lo.Ternary(f.listing.Version <= f.led, rules.Before(f.listing.Epoch, rules.Retain)+1, math.MaxUint64))
}

// sow takes an update's entries, when a whole head first names it.
func (f *Feed) sow(update *record, entries []rules.Entry) {
	f.List.Settle(entries...)
	f.sown = append(f.sown, crop{update: update, entries: entries})
}

// startLeases takes a whole head, after all that it names.
func (f *Feed) startLeases(head *record, since time.Duration) {
	f.led = max(f.led, head.name.Version, head.anchors())
	f.limitProlonging()
	end := since
	if head.prompt && f.Standing.Stale(f.Standing.judgedAt) == "" {
		if end -= params.Idle; f.heads.firm != nil {
			end = max(end, f.heads.firm.Came)
		}
		end += f.lease()
	}
	for _, c := range f.sown {
		c.named, c.due = head.time, end
		f.crops = append(f.crops, c)
	}
	f.sown = nil
	for i, c := range f.crops { // Heads form no chain, so they can come in any order.
		if head.time.Before(c.named) && head.time.After(c.named.Add(-params.Fresh)) && slices.Contains(head.names, c.update.name) {
			f.crops[i].named = head.time
		}
	}
	// Or a peer that catches up would hold a second copy of the list.
	f.Reap(clock.Time{Wall: head.time.Add(-2 * clock.Skew), Mono: since})
}

// prolongLeases takes a new firm head. Ballots overlap, so it may leave out what another has named.
func (f *Feed) prolongLeases(head *record, came time.Duration) {
	if len(f.crops) == 0 || f.Standing.Stale(f.Standing.judgedAt) != "" {
		return
	}
	owed := f.coverAnew(head.names)
	for i, c := range f.crops {
		if len(owed) > 0 && c.update.place >= owed[0].place && c.update.visited != f.visit {
			f.crops[i].due = max(c.due, came+f.lease())
		}
	}
}

// Reap shows the crops that are due.
func (f *Feed) Reap(now clock.Time) {
	f.crops = slices.DeleteFunc(f.crops, func(c crop) bool {
		due := now.Mono >= c.due && min(now.Wall.Sub(c.update.time), now.Wall.Sub(c.named)+params.Idle) >= f.lease()
		if due {
			f.List.Show(c.entries...)
		}
		return due
	})
}
