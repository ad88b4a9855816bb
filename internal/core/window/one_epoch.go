package window

import (
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// mostSpares bounds them, and epochShare is how many of an epoch's reports are taken whatever their items.
const mostSpares, epochShare = half / 2, half / 2 / 16

// Spares keeps the window under a roster version in which that is one epoch. The member has every report for as long as it counts,
// and is level with its mates. So these are only the member's own, taken as it is about to forget them.
//
// They are taken on trust, as the member took them. Few are ever counted again, and those are verified then.
type Spares struct {
	counter
	member RenewingMember
	// These say how far each of the member's epochs has been searched for renewals, and taken.
	searched, read map[uint64]int
	taken          map[uint64]bool // to its end, at some time
	loggedBy       store.Mark
	out            role.Output
}

// RenewingMember is a Member that says where its renewals are.
type RenewingMember interface {
	Member
	RenewedIn() []uint64
}

// NewSpares returns those of a member.
func NewSpares(seat role.Seat, s *Store, m RenewingMember) *Spares {
	return &Spares{counter: counter{seat, s}, member: m, searched: map[uint64]int{}, read: map[uint64]int{}, taken: map[uint64]bool{}}
}

// Tick does what is due, and names the items that a late report may have completed. alone says that the peer serves no other version.
func (sp *Spares) Tick(now role.Moment, alone bool) role.Output {
	sp.forgetUnprovable(now, alone)
	room := max(1, now.Budget(params.TickReports))
	for _, epoch := range sp.member.StoredEpochs() {
		if slices.Contains(sp.member.RenewedIn(), epoch) {
			room = sp.readOn(sp.searched, epoch, room, sp.noteRenewals)
		}
		if lastKeptIn := epoch + keptEpochs - 1; lastKeptIn <= now.Epoch {
			room = sp.readOn(sp.read, epoch, room, func(reports []evidence.Report) { sp.take(reports, epoch) })
			sp.taken[epoch] = sp.taken[epoch] || room > 0
		}
	}
	for epoch := range sp.taken {
		if epoch < sp.store.oldest {
			delete(sp.searched, epoch)
			delete(sp.read, epoch)
			delete(sp.taken, epoch)
		}
	}
	// Spares are in no hurry, so each sync has at most a page of them. With none there is nothing to note.
	if disk := sp.store.disk; sp.store.Len() > 0 && disk.Safe(sp.loggedBy) {
		sp.store.tend(1)
		sp.loggedBy = disk.Appended()
	}
	return sp.out.Flush()
}

// readOn reads an epoch from a cursor on. It returns the room that is left, which is none unless it has reached the end.
func (sp *Spares) readOn(cursors map[uint64]int, epoch uint64, room int, use func([]evidence.Report)) int {
	for room > 0 {
		reports, next := sp.member.StoredSince(epoch, cursors[epoch])
		if next == cursors[epoch] {
			break
		}
		use(reports)
		cursors[epoch], room = next, room-len(reports)
	}
	return room
}

// take keeps some of the reports that the member has in an epoch.
func (sp *Spares) take(reports []evidence.Report, epoch uint64) {
	s := sp.store
	s.makeRoom(len(reports)+half-mostSpares, s.firstCounting())
	for _, report := range reports {
		r := s.recordOf(report.Original(), 0)
		if r.epoch < sp.firstKept() || s.reports >= mostSpares || s.has(r) {
			continue
		}
		if sp.read[epoch] >= epochShare && !sp.isOnItsWay(r) {
			continue
		}
		on := s.add(r)
		on.file, s.unlogged[on] = max(on.file, s.oldest+carryEpochs), len(on.entries)
		if sp.taken[epoch] { // It has come since the member forgot the epoch before.
			sp.noteLate(r.item, r.epoch)
		}
	}
}

// isOnItsWay says whether a record's item has other holders, but too few. Most of a busy epoch's have either none or enough.
func (sp *Spares) isOnItsWay(r *record) bool {
	spares, _ := sp.store.survey(r.item, r.epoch)
	holders := sp.member.StoredOf(r.item, r.epoch)
	return spares+holders+sp.member.StoredOf(r.item, r.epoch+1) > 1 && holders < sp.seat.Sizes().Need
}

func (sp *Spares) noteRenewals(reports []evidence.Report) {
	for _, r := range reports {
		if r.Renewed() {
			sp.noteLate(r.Item, sp.seat.Rules.EpochOf(r.Original()))
		}
	}
}

// noteLate has the prover look at each epoch in which a late report counts with spare ones, if they may be enough.
// To count some twice only has it look.
func (sp *Spares) noteLate(item evidence.Item, dated uint64) {
	dates := sp.store.dates(item, rules.Before(dated, rules.Hold-1))
	for countedIn := dated; countedIn < dated+rules.Hold; countedIn++ {
		spares := lo.CountBy(dates, func(date uint64) bool { return sp.seat.Rules.Counts(date, countedIn) })
		stored := sp.member.StoredOf(item, countedIn)
		adds := countedIn == dated || stored > 0 || slices.Contains(dates, countedIn)
		if spares > 0 && adds && spares+stored+sp.member.StoredOf(item, countedIn-1) >= sp.seat.Sizes().Need {
			sp.out.Grown = append(sp.out.Grown, role.Growth{Item: item, Epoch: countedIn})
		}
	}
}

// FirstUntaken returns the first epoch that the member must not yet forget, if there is one.
func (sp *Spares) FirstUntaken() (epoch uint64, found bool) {
	for _, epoch := range sp.member.StoredEpochs() {
		if !sp.taken[epoch] {
			return epoch, true
		}
	}
	return 0, false
}

// Counting returns the true reports of an item that count in an epoch, and that the member has forgotten.
func (sp *Spares) Counting(item evidence.Item, epoch uint64) ([]evidence.Report, params.Work) {
	first := rules.Before(epoch, rules.Hold-1)
	if first >= sp.store.oldest {
		return nil, 0
	}
	return sp.dated(item, first, min(epoch, sp.store.oldest-1))
}

// CaughtUp is always true, since no tally is of an epoch that the member has forgotten.
func (*Spares) CaughtUp() bool { return true }

// HasAll is always true, as CaughtUp is.
func (*Spares) HasAll(evidence.Item, uint64) bool { return true }
