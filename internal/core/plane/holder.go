package plane

// This file takes the peer's own reports, and tells clients of them.

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

type holder struct {
	// owing has the tables with unsaved reports.
	owing  []*table
	asking map[Name]*ask
	timers flow.Timers[*ask]
	// retries bounds those of a pressed peer. Each report that is saved earns one, so that failures cannot fill the lines.
	retries flow.Bucket
	// goodPaths has the path that last brought a receipt from each committee.
	goodPaths map[int]int
	failures  map[int]failures // by committee, since its last receipt

	// Of the reports that have been taken, some are signed for, and some of those receipts are safe on the disk.
	taken, signed, saved uint64
	takenByTick          uint64
	unsynced             flow.FIFO[savedAt]
	// takenBy has what taken was at each recent beat.
	takenBy []takenBy
}

type takenBy struct {
	at    time.Duration
	taken uint64
}

// Observe logs a true report of the peer's own. It is only remembered, unless it is marked ToKeepers. One that is Slow leaves after the others.
// It returns false if the disk takes no more.
func (p *Plane) Observe(now role.Moment, r evidence.Report, marks Marks) bool {
	p.now = now
	t, name := p.table(p.seat.Rules.EpochOf(r)), NameOf(r)
	if t == nil || p.takes(spent) {
		return false
	}
	at, send := placesUnder(p.seat.Rules, r.Item), marks.has(ToKeepers)
	marks = p.settle(marks|Own|p.lateness(t), at)
	if p.open(t) {
		if known := t.find(name); known != nil && known.marks.has(Own) {
			return true
		}
		if p.allowed(t, r.Holder, at, marks) <= 0 {
			marks |= Slow
			p.floods.drawn[r.Holder] = now.Mono // Its mates count it, and it must not take for a flood what they do not.
		}
	}
	if !p.add(t, name, r, at, marks) {
		return false
	}
	if send {
		p.taken++
		t.unsaved++
		p.noteOwing(t)
	}
	return true
}

// Holding is one of the peer's own reports.
type Holding struct {
	evidence.Report
	// Sent is false if it is outside the sample.
	Sent bool
	// Receipt is nil until it is saved. Version is the one under which that was given.
	Receipt *rules.Receipt
	Version uint64
}

// Own returns the peer's reports of an item that are dated in an epoch.
func (p *Plane) Own(item evidence.Item, dated uint64) (holdings []Holding) {
	for t, r := range p.ownRows(item, dated) {
		report, intact := p.read(dated, r.at)
		if !intact {
			continue
		}
		h := Holding{Report: report, Sent: r.marks.has(toAny), Version: p.version()}
		if held, saved := t.receipts[r.name]; saved && p.Disk.Safe(held.mark) {
			h.Version, h.Receipt = p.readReceipt(dated, held.at)
		}
		holdings = append(holdings, h)
	}
	return holdings
}

// Holds says whether the peer has a report of an item, dated in an epoch, that meets a condition. It loads no shelf.
func (p *Plane) Holds(item evidence.Item, dated uint64, meets func(evidence.Report) bool) bool {
	return slices.ContainsFunc(p.ownEntries(item, dated), meets)
}

func (p *Plane) ownEntries(item evidence.Item, dated uint64) (reports []evidence.Report) {
	p.found = p.Shelves.Find(item, p.found[:0])
	for _, place := range p.found {
		if place.Epoch != dated || p.seat.Rules.RelayOf(place.Holder) != p.seat.Self {
			continue
		}
		if record, intact := p.Shelves.Read(dated, place.At); intact && record.Entry.Item == item && IsOwn(record.Entry) {
			record.Entry.Evidence = slices.Clone(record.Entry.Evidence)
			reports = append(reports, record.Entry.Report)
		}
	}
	return reports
}

func (p *Plane) ownRows(item evidence.Item, dated uint64) func(func(*table, *row) bool) {
	return func(yield func(*table, *row) bool) {
		for _, report := range p.ownEntries(item, dated) {
			t := p.table(dated)
			p.openNow(t)
			if r := t.find(NameOf(report)); r != nil && !yield(t, r) {
				return
			}
		}
	}
}

// Late returns how many of the peer's reports have waited for receipts for longer than some time, and how many it has taken in that time.
// It leaves out old shelves whose reports have had all their tries: liars may hold every choice of those.
func (p *Plane) Late(wait time.Duration) (late, taken int) {
	taken = int(p.taken)
	if i, _ := slices.BinarySearchFunc(p.takenBy, p.now.Mono-wait, func(t takenBy, at time.Duration) int { return cmp.Compare(t.at, at) }); i > 0 {
		taken -= int(p.takenBy[i-1].taken)
	}
	for _, t := range p.owing {
		if !t.resting || p.recent(t.epoch) {
			late += t.unsaved
		}
	}
	return max(0, late-taken), taken
}

// Unsent returns how many of the peer's unsaved reports wait for room on the links to most of its mates.
func (p *Plane) Unsent() (reports int) {
	for _, t := range p.owing {
		if t.contents != nil && t.ready {
			served, _ := slices.BinarySearch(t.own, int32(p.servedRows(t)))
			reports += min(t.unsaved, len(t.own)-served)
		}
	}
	return reports
}

func (p *Plane) unsaved() (reports int) {
	for _, t := range p.owing {
		reports += t.unsaved
	}
	return reports + int(p.signed-p.saved)
}

func (p *Plane) noteTaken() {
	kept := int(2 * params.Deadline(p.seat.EpochLength()) / beat)
	p.takenBy = append(p.takenBy[max(0, len(p.takenBy)-kept):], takenBy{p.now.Mono, p.taken})
}
