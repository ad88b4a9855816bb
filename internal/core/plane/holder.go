package plane

// This file is the holder: its own reports, and their receipts (rules 6 and 8). No report's delivery depends on it.

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type holder struct {
	// owing has the tables with unsaved reports.
	owing  []*table
	asking map[Name]*ask
	timers flow.Timers[*ask]
	// goodPaths has the path that last brought a receipt from each committee.
	goodPaths map[int]int
	failures  map[int]failures // by committee, since its last receipt

	taken, saved uint64
	unsynced     flow.FIFO[savedAt]
	// takenBy has what taken was at each recent beat.
	takenBy []takenBy
}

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
	due           time.Duration
	urgent        bool
}

type failures struct {
	times int
	last  time.Duration
}

type savedAt struct {
	mark    store.Mark
	reports uint64
}

type takenBy struct {
	at    time.Duration
	taken uint64
}

// Observe logs a true report of the peer's own. One that is not to be sent is only remembered. It returns false if the disk takes no more.
func (p *Plane) Observe(now role.Moment, r evidence.Report, send bool) bool {
	p.now = now
	t, name := p.table(p.seat.Rules.EpochOf(r)), NameOf(r)
	if t == nil || p.Shelves.Bytes() >= p.Budget {
		return false
	}
	at, marks := placesUnder(p.seat.Rules, r.Item), Own|p.lateness(t)
	if send {
		marks |= ToKeepers
	}
	marks = p.settle(marks, at)
	if p.open(t) {
		if known := t.find(name); known != nil && known.marks.has(Own) {
			return true
		}
		if p.allowed(t, r.Holder, at, marks) <= 0 {
			marks |= Slow
		}
	}
	if !p.add(t, name, r, marks) {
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

func (p *Plane) readReceipt(epoch uint64, at shelf.Offset) (version uint64, _ *rules.Receipt) {
	record, intact := p.Shelves.Read(epoch, at)
	in := wire.NewReader(slices.Clone(record.Note))
	_, version = in.Byte(), in.Uint64()
	receipt, err := rules.ReadReceipt(epoch, in.Rest())
	if !intact || err != nil {
		return p.version(), nil
	}
	return version, &receipt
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

func (p *Plane) noteTaken() {
	kept := int(2 * params.Deadline(p.seat.EpochLength()) / beat)
	p.takenBy = append(p.takenBy[max(0, len(p.takenBy)-kept):], takenBy{p.now.Mono, p.taken})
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
		a = &ask{table: t, name: r.name, at: r.at, due: p.now.Mono}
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
		if swept || len(p.asking) >= maxAsking || !p.open(t) {
			continue
		}
		for ; t.swept < len(t.own) && len(p.asking) < maxAsking; t.swept++ {
			p.beginAsking(t, &t.rows[t.own[t.swept]])
		}
	}
}

// sendAsks tries one path to the home, then several, and then several to each other choice in turn.
func (p *Plane) sendAsks() {
	var parcels []*parcel
	for room := p.now.Budget(tickAsks); room > 0 && p.timers.Due(p.now.Mono); {
		a := p.timers.Pop()
		if p.asking[a.name] != a || a.due > p.now.Mono {
			continue
		}
		if a.table.epoch < p.oldest {
			delete(p.asking, a.name)
			continue
		}
		report, intact := p.read(a.table.epoch, a.at)
		if !intact || a.tries == maxTries {
			p.rest(a)
			continue
		}
		p.open(a.table) // Its receipt will need it.
		for _, way := range p.ways(a, report.Item) {
			parcels = pack(parcels, way, a.urgent, report)
			room--
		}
		room--
		wait := p.seat.Retry(p.now, 1)
		if a.urgent {
			wait = min(wait, (urgentWait+p.now.RoundTrip)<<a.tries)
		}
		a.tries, a.due = a.tries+1, p.now.Mono+p.now.Stretch(wait)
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
	if p.now.Pressed { // What is late is then on its way, and further committees would only have more to keep.
		choices = min(choices, rules.Keepers)
	}
	if a.tries > 1 {
		failed := assigned.Committee(a.choice)
		p.failures[failed] = failures{p.failures[failed].times + 1, p.now.Mono}
		a.choice++
	}
	skipped := func(choice int) bool {
		f := p.failures[assigned.Committee(choice%choices)]
		return f.times >= skipAfter && p.now.Mono < f.last+skipLife
	}
	for range choices {
		if a.tries != 1 && skipped(a.choice) {
			a.choice++
		}
	}
	a.choice %= choices
	return assigned.Committee(a.choice)
}

// ways returns the headers of an Ask's next try. It leaves out paths whose first peer is silent.
func (p *Plane) ways(a *ask, item evidence.Item) (ways []wire.Message) {
	layout, committee := p.seat.Rules.Layout, p.choose(a, p.seat.Rules.Assign(item))
	first, wanted := p.Random.IntN(layout.Paths()), askPaths
	if a.tries == 0 {
		first, wanted = p.seat.Router.Place.Seat, 1
		if good, found := p.goodPaths[committee]; found {
			first = good
		}
	}
	for i := 0; i < layout.Paths() && len(ways) < wanted; i++ {
		path := (first + i) % layout.Paths()
		m := wire.Message{Kind: Ask, Period: p.seat.Rules.Period(a.table.epoch)}.Along(path, p.seat.Self, layout.At(committee, path))
		if p.heard(p.seat.Router.Next(m, p.heard)) {
			ways = append(ways, m)
		}
	}
	return ways
}

// A parcel is the reports that take one way in a tick.
type parcel struct {
	wire.Message
	AskBody
}

func pack(parcels []*parcel, way wire.Message, urgent bool, r evidence.Report) []*parcel {
	i := slices.IndexFunc(parcels, func(p *parcel) bool {
		return p.To == way.To && p.Path == way.Path && p.Epoch == way.Epoch && len(p.Reports) < PageRows
	})
	if i < 0 {
		i, parcels = len(parcels), append(parcels, &parcel{Message: way})
	}
	parcels[i].Urgent = parcels[i].Urgent || urgent
	parcels[i].Reports = append(parcels[i].Reports, r)
	return parcels
}

// takeReceipt returns false for a false one.
func (p *Plane) takeReceipt(m wire.Message) (work params.Work, honest bool) {
	receipt, err := rules.ReadReceipt(m.Epoch, m.Body)
	i, found := p.search(m.Epoch)
	if err != nil || !found || !p.open(p.tables[i]) {
		return 0, err == nil
	}
	t := p.tables[i]
	names, honest := p.newlySaved(t, receipt)
	if !honest || len(names) == 0 {
		return 0, honest
	}
	work = params.Work(min(len(receipt.Signatures), p.seat.Rules.Layout.Paths())) * params.SignatureWork
	if _, err := p.seat.Rules.VerifyReceipt(receipt); err != nil {
		return work, false
	}
	p.goodPaths[receipt.Committee] = m.Path
	delete(p.failures, receipt.Committee)
	p.logReceipt(t, receipt, names)
	return work, true
}

// newlySaved returns the reports that a receipt would save. It is not honest if it has one of the peer's that it cannot save.
func (p *Plane) newlySaved(t *table, receipt rules.Receipt) (names []Name, honest bool) {
	for _, digest := range receipt.Digests {
		name := Name(digest[:])
		r := t.find(name)
		if _, saved := t.receipts[name]; saved || r == nil || !r.marks.has(Own) || slices.Contains(names, name) {
			continue
		}
		report, intact := p.read(t.epoch, r.at)
		choice := slices.Index(r.places[:], int32(receipt.Committee))
		if choice < 0 || !receipt.Saves(choice, digest) || intact && (report.Digest() != digest || report.Holder != receipt.Holder) {
			return nil, false
		}
		names = append(names, name)
	}
	return names, true
}

// logReceipt also has the reports leave for the peer's mates. Liars may have signed it, and they must not be the only keepers.
func (p *Plane) logReceipt(t *table, receipt rules.Receipt, names []Name) {
	note := ReceiptNote(p.version(), receipt)
	at, ok := p.Shelves.AppendNote(t.epoch, note)
	if !ok {
		return
	}
	t.lastReceipt = p.Disk.Appended()
	p.readNote(t, at, note)
	t.unsaved = max(0, t.unsaved-len(names))
	p.sum(t)
	p.unsynced.Push(savedAt{t.lastReceipt, uint64(len(names))})
	for _, name := range names {
		if a := p.asking[name]; a != nil && a.urgent {
			p.Disk.Await()
		}
		delete(p.asking, name)
		p.leave(t, int(t.latest[name]))
	}
}

// leave has a row go to the mates that have yet to be served it, in this tick.
func (p *Plane) leave(t *table, index int) {
	for _, l := range p.streams {
		if !l.mate || l.server == nil {
			continue
		}
		for _, at := range l.server.behind {
			for lane := range Lanes {
				l.server.due[lane] = l.server.due[lane] || at.table == t && at.at[lane].Rows <= index
			}
			if at.table.epoch <= t.epoch {
				break
			}
		}
	}
}

func (p *Plane) countSaved() {
	for p.unsynced.Len() > 0 && p.Disk.Safe(p.unsynced.Front().mark) {
		p.saved += p.unsynced.Pop().reports
	}
}
