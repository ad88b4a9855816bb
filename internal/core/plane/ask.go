package plane

// This file asks for receipts: rule 6. No report's delivery depends on it.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A sweep goes through a shelf's own reports, and asks about those that are not saved.
type sweep struct {
	swept   int // of contents.own
	sweepAt time.Duration
	// resting says that some reports have had all their tries, and wait for the next sweep.
	resting bool
}

type ask struct {
	table         *table
	name          Name
	at            shelf.Offset
	tries, choice int
	began, due    time.Duration
	urgent        bool
}

type failures struct {
	times int
	last  time.Duration
}

// Hasten says that a client is waiting for an item's reports to be saved.
func (p *Plane) Hasten(item evidence.Item) {
	for dated := rules.Before(p.now.Epoch, rules.Hold); dated <= p.now.Epoch+1; dated++ {
		for t, r := range p.ownRows(item, dated) {
			if a := p.beginAsking(t, r); a != nil && !a.urgent {
				a.urgent, a.tries, a.due = true, 0, p.now.Mono
				p.timers.Set(a.due, a)
				p.hurry()
			}
		}
	}
}

func (p *Plane) noteOwing(t *table) {
	if t.unsaved > 0 && !slices.Contains(p.owing, t) {
		p.owing = append(p.owing, t)
	}
}

// Resume is for the end of a cut. Every report that is not saved is asked about again.
func (p *Plane) Resume() {
	clear(p.asking)
	clear(p.failures)
	p.timers = flow.Timers[*ask]{}
	for _, t := range p.owing {
		t.sweep = sweep{}
	}
}

// beginAsking returns nil for a report that needs no receipt.
func (p *Plane) beginAsking(t *table, r *row) *ask {
	if _, saved := t.receipts[r.name]; saved || !r.marks.has(toAny) {
		return nil
	}
	a := p.asking[r.name]
	if a == nil {
		a = &ask{table: t, name: r.name, at: r.at, began: p.now.Mono, due: p.firstAsk(t, r)}
		p.asking[r.name] = a
		p.timers.Set(a.due, a)
	}
	return a
}

// sweepShelves takes up more reports, while there is room.
func (p *Plane) sweepShelves() {
	p.owing = slices.DeleteFunc(p.owing, func(t *table) bool { return t.unsaved == 0 && p.summed(t) })
	for _, t := range slices.Clone(p.owing) {
		if t.resting && t.sweepAt != 0 && p.now.Mono >= t.sweepAt {
			t.swept, t.sweepAt = 0, 0
		}
		swept := t.sweepAt != 0
		if t.contents != nil {
			swept = t.ready && t.swept >= len(t.own)
		}
		if swept || len(p.asking) >= maxAsking || !p.openToKnow(t) {
			continue
		}
		served := p.servedRows(t)
		for ; t.swept < len(t.own) && int(t.own[t.swept]) < served && len(p.asking) < maxAsking; t.swept++ {
			p.beginAsking(t, t.row(int(t.own[t.swept])))
		}
	}
}

// servedRows returns how many of a shelf's rows may be asked about. On full lines those must have left for most mates that take any.
// A seal would otherwise have them fetched out of turn, and fail all the same.
func (p *Plane) servedRows(t *table) int {
	served := []int{t.size()}
	for _, l := range p.streams {
		if s := l.server; p.now.Pressed && l.mate && s != nil && s.roomFor(false) <= 0 {
			if at := s.progressIn(t); at != nil {
				served = append(served, min(at.at[FirstLane].Rows, at.at[SlowLane].Rows))
				continue
			}
		}
		if l.mate {
			served = append(served, t.size())
		}
	}
	slices.Sort(served)
	return served[len(served)/2]
}

// sendAsks tries one path to the home, then several, and then several to each other choice in turn.
func (p *Plane) sendAsks() {
	var parcels []*parcel
	for room := tickAsks; room > 0 && p.timers.Due(p.now.Mono); {
		a := p.timers.Pop()
		if p.asking[a.name] != a || a.due > p.now.Mono {
			continue
		}
		if a.table.epoch < p.oldest {
			delete(p.asking, a.name)
			continue
		}
		if a.tries > 0 && !a.urgent && p.now.Pressed && !p.retries.Take(p.now.Mono) {
			a.due = p.now.Mono + sealEvery
			p.timers.Set(a.due, a)
			continue
		}
		report, intact := p.read(a.table.epoch, a.at)
		if !intact || a.tries == maxTries {
			p.rest(a)
			continue
		}
		if p.now.Mono < a.began+leaving && p.keepersFail(report.Item) && !p.hasLeft(a) {
			a.due = p.now.Mono + beat/2
			p.timers.Set(a.due, a)
			continue
		}
		p.open(a.table) // Its receipt will need it.
		for _, way := range p.ways(a, report.Item) {
			parcels = pack(parcels, way, a.urgent, report)
			room--
		}
		room--
		wait := p.seat.Retry(p.now, max(1, a.tries-1))
		if p.failing(p.seat.Rules.Assign(report.Item).Committee(a.choice)) { // So are all the others.
			wait *= 2
		}
		if a.urgent {
			wait = min(wait, (urgentWait+p.now.RoundTrip)<<a.tries)
		}
		wait = min(p.now.Stretch(wait), max(wait, longestSealGap+SealLife)) // By then its seal has failed, however slow the peers are.
		a.tries, a.due = a.tries+1, p.now.Mono+wait
		p.timers.Set(a.due, a)
	}
	for _, parcel := range parcels {
		parcel.Body, parcel.Lazy = parcel.Pack(), !parcel.Urgent && p.busy()
		p.out.Send(parcel.Message)
	}
}

// rest leaves a report to its shelf's next sweep.
func (p *Plane) rest(a *ask) {
	delete(p.asking, a.name)
	if t := a.table; t.sweepAt == 0 {
		age := p.now.Wall.Sub(p.seat.Rules.Genesis.StartOf(t.epoch + 1))
		t.resting, t.sweepAt = true, p.now.Mono+max(leastRest, age/4)
	}
}

// choose returns the committee of an Ask's next try, and notes that the last has failed.
func (p *Plane) choose(a *ask, assigned rules.Assignment) int {
	choices := min(Choices, assigned.Choices())
	left := p.hasLeft(a)
	if !left || p.now.Pressed { // What is late is then on its way, and further committees would only have more to keep.
		choices = min(choices, rules.Keepers)
	}
	if a.tries > 1 {
		failed := assigned.Committee(a.choice)
		p.failures[failed] = failures{p.failures[failed].times + 1, p.now.Mono}
		a.choice++
	}
	for range choices {
		if a.tries != 1 && p.failing(assigned.Committee(a.choice%choices)) {
			a.choice++
		}
	}
	a.choice %= choices
	if !left && assigned.Committee(a.choice) == p.committee {
		a.choice = (a.choice + 1) % choices
	}
	return assigned.Committee(a.choice)
}

// ways returns the headers of an Ask's next try. It leaves out paths whose first peer is silent.
func (p *Plane) ways(a *ask, item evidence.Item) (ways []wire.Message) {
	layout, committee := p.seat.Rules.Layout, p.choose(a, p.seat.Rules.Assign(item))
	if !p.seated() {
		return p.askThroughVia(a, committee)
	}
	first, found := p.goodPaths[committee]
	if !found {
		first = p.seat.Router.Place.Seat
	}
	paths, wanted := []int{first}, 1
	if a.tries > 0 || p.failing(committee) || !p.isOpen(first, committee) {
		paths = p.Random.Perm(layout.Paths())
	}
	if a.tries > 0 && !p.failing(committee) && !p.now.Pressed {
		wanted = askPaths
	}
	if a.tries > 1 && wanted > 1 { // Liars may be on all of its own paths.
		ways = p.askThroughVia(a, committee)
	}
	for _, path := range paths {
		if len(ways) < wanted && p.isOpen(path, committee) {
			ways = append(ways, wire.Message{Kind: wire.Ask, Period: p.seat.Rules.Period(a.table.epoch)}.Along(path, p.seat.Self, layout.At(committee, path)))
		}
	}
	return ways
}

func (p *Plane) isOpen(path, committee int) bool {
	m := wire.Message{Kind: wire.Ask}.Along(path, p.seat.Self, p.seat.Rules.Layout.At(committee, path))
	return p.heard(p.seat.Router.Next(m, p.heard))
}

// failing says that a committee has lately given no receipts.
func (p *Plane) failing(committee int) bool {
	f := p.failures[committee]
	return f.times >= skipAfter && p.now.Mono < f.last+skipLife
}

// A parcel is the reports that take one way in a tick.
type parcel struct {
	wire.Message
	AskBody
}

func pack(parcels []*parcel, way wire.Message, urgent bool, r evidence.Report) []*parcel {
	i := slices.IndexFunc(parcels, func(p *parcel) bool {
		return p.To == way.To && p.Path == way.Path && p.Detoured == way.Detoured && p.Epoch == way.Epoch && len(p.Reports) < PageRows
	})
	if i < 0 {
		i, parcels = len(parcels), append(parcels, &parcel{Message: way})
	}
	parcels[i].Urgent = parcels[i].Urgent || urgent
	parcels[i].Reports = append(parcels[i].Reports, r)
	return parcels
}
