package plane

// This file is a link's following end: rule 4, and what floods and forgeries cost their senders.

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
)

// follower is one session.
type follower struct {
	nonce, number uint64
	// got is the credit that pages have taken, done what has been dealt with, and granted what the server was last told.
	got, done, granted [Lanes]int
	pages              [Lanes][]*page
	// levels wait for the pages that came before them.
	levels flow.FIFO[awaitedLevel]
	// call is the latest for a Level. ackDue says that it is to be sent at once.
	call   uint64
	ackDue bool

	asked     map[Name]want
	withdrawn map[Name]bool
	bodies    flow.FIFO[bodies]
	heardAt   time.Duration
}

// A page waits until its follower has all of its rows. It keeps only those that are missing.
type page struct {
	epoch  uint64
	to     Cursor
	size   int
	rows   []Row
	read   bool
	lookAt time.Duration
}

type awaitedLevel struct {
	level
	after [Lanes]int
}

// A want is a name that a link has been asked for.
type want struct {
	marks Marks
	lane  Lane
	until time.Duration
}

type bodies struct {
	epoch uint64
	BodiesBody
}

// follows says whether this peer has anything to gain from a link.
func (p *Plane) follows(l *link) bool { return l.index != nowhere || p.inheritsFrom(l.id) }

// greet begins a session.
func (p *Plane) greet(l *link) {
	l.greetAt = p.now.Mono + helloGap
	l.follower = &follower{
		nonce: 1 + p.Random.Uint64N(1<<28-1), ackDue: true, heardAt: p.now.Mono,
		asked: map[Name]want{}, withdrawn: map[Name]bool{},
	}
	hello := HelloBody{Nonce: l.follower.nonce}
	for _, t := range slices.Backward(p.tables) {
		if l.index != nowhere && l.index < len(t.followed) && t.followed[l.index] != (Cursors{}) && len(hello.Shelves) < maxHelloShelves {
			hello.Shelves = append(hello.Shelves, ShelfCursors{t.epoch, t.followed[l.index]})
		}
	}
	p.send(l, Hello, 0, hello.Pack(), false)
}

// session returns the one that a numbered message belongs to, or nil. It ends one that has lost a message.
func (p *Plane) session(l *link, nonce, number, step uint64) *follower {
	f := l.follower
	if f == nil || f.nonce != nonce {
		return nil
	}
	if number != f.number+step || number == 0 {
		l.follower = nil
		return nil
	}
	f.number, f.heardAt = number, p.now.Mono
	return f
}

func (p *Plane) takePage(l *link, epoch uint64, body PageBody) {
	f := p.session(l, body.Nonce, body.Number, 1)
	if f == nil {
		return
	}
	if f.got[body.Lane] >= f.granted[body.Lane] {
		p.shun(l)
		return
	}
	f.got[body.Lane] += body.size()
	f.pages[body.Lane] = append(f.pages[body.Lane], &page{epoch: epoch, to: body.To, size: body.size(), rows: body.Rows})
}

func (p *Plane) takeLevel(l *link, body LevelBody) {
	if body.Call == 0 {
		p.session(l, body.Nonce, body.Number, 0)
		return
	}
	const few = 8
	if f := p.session(l, body.Nonce, body.Number, 1); f != nil && body.Call <= f.call && f.levels.Len() < few {
		f.levels.Push(awaitedLevel{level{calledAt(body.Call), body.Statement}, f.got})
	}
}

func (p *Plane) takeBodies(l *link, epoch uint64, body BodiesBody) {
	if f := l.follower; f != nil && f.bodies.Len() < len(f.asked) && f.bodies.Len() < Credit {
		f.bodies.Push(bodies{epoch, body})
	}
}

// followLinks deals with every link's first lane before any other.
func (p *Plane) followLinks() {
	for lane := range Lanes {
		for l := range p.inTurn {
			if lane == FirstLane && l.follower != nil {
				p.readBodies(l)
			}
			if l.follower != nil && len(l.follower.pages[lane]) > 0 {
				p.followLane(l, lane)
			}
		}
	}
	p.repay()
	for _, l := range p.active {
		f := l.follower
		for f != nil && f.levels.Len() > 0 && f.reached(f.levels.Front().after) {
			p.levels[l.id], p.newLevels = f.levels.Pop().level, true
		}
	}
}

func (f *follower) reached(got [Lanes]int) bool {
	return f.done[FirstLane] >= got[FirstLane] && f.done[KeptLane] >= got[KeptLane]
}

func (p *Plane) followLane(l *link, lane Lane) {
	f, last := l.follower, p.epochAfter(3*clock.Skew)
	for _, pg := range f.pages[lane] {
		if pg.read && (len(pg.rows) == 0 || p.now.Mono < pg.lookAt) {
			continue
		}
		if p.work <= 0 || pg.epoch > last || !p.hasRoom(lane) || !p.lookAt(l, lane, pg) {
			break
		}
	}
	for len(f.pages[lane]) > 0 && f.pages[lane][0].read && len(f.pages[lane][0].rows) == 0 {
		pg := f.pages[lane][0]
		f.pages[lane][0], f.pages[lane] = nil, f.pages[lane][1:]
		f.done[lane] += pg.size
		p.moveCursor(l, lane, pg)
	}
}

// lookAt logs what it can of a page, and wants the rest. It returns false if it must wait for the shelf.
func (p *Plane) lookAt(l *link, lane Lane, pg *page) bool {
	t := p.table(pg.epoch)
	if t == nil || len(pg.rows) == 0 {
		pg.read, pg.rows = true, nil
		return true
	}
	if !p.open(t) {
		return false
	}
	missing := pg.rows[:0]
	for _, r := range pg.rows {
		if r.HasBody() {
			r.Name = NameOf(r.Report)
		}
		if !p.takeRow(l, lane, t, r) {
			missing = append(missing, Row{Marks: r.Marks, Name: r.Name})
		}
	}
	pg.lookAt = p.now.Mono + params.Tick
	if !pg.read && lane == KeptLane && p.recent(t.epoch) {
		pg.lookAt = p.now.Mono + wantAfter
	} else {
		p.want(l, lane, t, missing)
	}
	pg.read, pg.rows = true, missing
	return true
}

// takeRow says whether a row has been dealt with. A link that is suspected must be asked for each report, so that it has to verify that.
func (p *Plane) takeRow(l *link, lane Lane, t *table, r Row) bool {
	p.work -= params.NameWork
	if known := t.find(r.Name); known != nil {
		return p.takeKnown(l, lane, t, known, r.Marks)
	}
	if !r.HasBody() || l.suspicion.left > 0 {
		return l.follower.withdrawn[r.Name]
	}
	return p.takeNew(l, lane, t, r)
}

// believe returns those of a row's marks that its link could honestly have given, as they are at this end.
func (p *Plane) believe(l *link, marks Marks, at places) Marks {
	if l.mate {
		if !marks.has(Own) {
			marks &= Shared
		}
		return p.settle(marks&^Own, at)
	}
	return p.settle(marks&at.where(func(committee int) bool {
		return committee == p.committee || l.onPath() && p.seat.Rules.Layout.Toward(l.committee, committee) == p.committee
	}), at)
}

// fillsGap says whether a row may be a saved report that this peer will vouch for. Those it must pass on with its own Levels.
func (p *Plane) fillsGap(l *link, lane Lane, epoch uint64, marks Marks) bool {
	fromKeeper := lane == KeptLane || lane == FirstLane && l.mate
	return fromKeeper && marks.has(keeper) && epoch >= p.floor() && epoch < max(p.era().whole(), p.era().Doubt)
}

func (p *Plane) takeKnown(l *link, lane Lane, t *table, known *row, marks Marks) bool {
	if marks.has(Shared) && l.mate && (lane != SlowLane || known.marks.has(Slow)) {
		known.told |= 1 << l.seat
	}
	marks = p.believe(l, marks, known.places)
	if !p.fillsGap(l, lane, t.epoch, marks) {
		marks |= Slow
	}
	return p.mark(t, known, marks)
}

// takeNew logs a report that the shelf lacks, unless it is false. It returns false if the disk takes no more.
func (p *Plane) takeNew(l *link, lane Lane, t *table, r Row) bool {
	v := p.seat.Rules
	if v.EpochOf(r.Report) != t.epoch || !p.mayBeTrue(r.Report) {
		return true
	}
	if v.RelayOf(r.Report.Holder) != l.id {
		r.Marks &^= Own
	}
	at := placesUnder(v, r.Report.Item)
	marks := p.believe(l, r.Marks, at)
	if !marks.has(toAny) {
		return true
	}
	// The end of an allowance takes only verified reports, so that forgeries cannot use it all up.
	left := p.allowed(t, r.Report.Holder, at, marks)
	checks := p.Random.IntN(params.SpotOdds) == 0 || left > 0 && left <= leastAllowance/2
	if checks && !p.verify(r.Report)[0] {
		l.suspicion.raise()
		return true
	}
	marks |= p.lateness(t)
	fills := p.fillsGap(l, lane, t.epoch, marks)
	if left <= 0 && !fills {
		marks |= Slow
	}
	if left <= 0 || marks.has(Late) && !fills {
		l.owed[lane]++
	}
	return p.add(t, r.Name, r.Report, marks)
}

// want asks a link for the rows that no prompt link has been asked for.
func (p *Plane) want(l *link, lane Lane, t *table, rows []Row) {
	f, now := l.follower, p.now.Mono
	life := wantLife + 2*p.now.RoundTrip
	alone := life
	if p.held.Len() > 0 {
		alone = hurriedWant + p.now.RoundTrip
	}
	var names []Name
	for _, r := range rows {
		earlier, asked := f.asked[r.Name]
		since, wanted := p.wanting[r.Name]
		if asked && now < earlier.until || !asked && wanted && now < since+alone {
			continue
		}
		if asked {
			l.slowUntil = now + params.Distrust
		}
		if now >= l.slowUntil {
			p.wanting[r.Name] = now
		}
		f.asked[r.Name] = want{r.Marks, lane, now + 2*p.now.Stretch(life)}
		names = append(names, r.Name)
	}
	for some := range slices.Chunk(names, PageRows) {
		p.send(l, Want, t.epoch, Names{l.suspicion.left > 0, some}.Pack(), false)
	}
}

// readBodies takes the reports that a link was asked for. One that has called a forgery verified is a liar.
func (p *Plane) readBodies(l *link) {
	f := l.follower
	for f.bodies.Len() > 0 && p.work > 0 && p.hasRoom(FirstLane) {
		b := f.bodies.Pop()
		i, found := p.search(b.epoch)
		if !found || !p.open(p.tables[i]) {
			continue
		}
		rows := f.awaited(b.Rows)
		if l.suspicion.left > 0 {
			l.suspicion.left = max(0, l.suspicion.left-len(rows))
			if p.withdrawForgeries(rows) && b.Verified {
				p.shun(l)
				return
			}
		}
		for _, r := range rows {
			p.takeWanted(l, p.tables[i], r)
		}
	}
}

// awaited returns those of some rows that were asked for, with their names.
func (f *follower) awaited(rows []Row) (kept []Row) {
	for _, r := range rows {
		if r.HasBody() {
			r.Name = NameOf(r.Report)
		}
		if _, asked := f.asked[r.Name]; asked {
			kept = append(kept, r)
		}
	}
	return kept
}

func (p *Plane) takeWanted(l *link, t *table, r Row) {
	f := l.follower
	asked := f.asked[r.Name]
	delete(f.asked, r.Name)
	delete(p.wanting, r.Name)
	r.Marks = asked.marks
	if t.find(r.Name) != nil || r.HasBody() && !p.takeNew(l, asked.lane, t, r) {
		return
	}
	if t.find(r.Name) == nil {
		f.withdrawn[r.Name] = true
	}
}

// shun stops following a liar. That is not for good, since an honest machine can flip a bit.
func (p *Plane) shun(l *link) {
	l.suspicion.raise()
	l.follower, l.greetAt = nil, p.now.Mono+params.Ban
}

func (p *Plane) moveCursor(l *link, lane Lane, pg *page) {
	i, found := p.search(pg.epoch)
	if !found || l.index == nowhere {
		return
	}
	t := p.tables[i]
	t.followed = append(t.followed, make([]Cursors, max(0, len(p.streams)-len(t.followed)))...)
	t.followed[l.index][lane] = pg.to
	p.noteChanged(t)
}

// repay gives links back the credit that floods have taken, in equal shares of the budget.
func (p *Plane) repay() {
	const step = 4
	for paid := true; paid; {
		paid = false
		for l := range p.inTurn {
			lane := slices.IndexFunc(l.owed[:], func(owed int) bool { return owed > 0 })
			if lane < 0 || p.slowBudget.Tokens(p.now.Mono) <= 0 {
				continue
			}
			some := min(step, l.owed[lane])
			l.owed[lane] -= some
			p.slowBudget.Spend(p.now.Mono, float64(some))
			paid = true
		}
	}
}

// acknowledge sends an Ack in the link's slot, and sooner if the server is waiting for one.
func (p *Plane) acknowledge(l *link, inSlot bool) {
	f := l.follower
	ack := AckBody{Nonce: f.nonce, Number: f.number, Call: f.call}
	var credit [Lanes]int
	for lane := range Lanes {
		credit[lane] = max(f.granted[lane], f.done[lane]+Credit-l.owed[lane])
		ack.Credit[lane] = uint64(credit[lane])
		f.ackDue = f.ackDue || credit[lane] >= f.granted[lane]+Credit/4
	}
	if inSlot || f.ackDue {
		p.send(l, Ack, 0, ack.Pack(), !f.ackDue)
		f.granted, f.ackDue = credit, false
	}
}

// forgetWants frees what no page or seal can still be waiting for.
func (p *Plane) forgetWants() {
	maps.DeleteFunc(p.wanting, func(_ Name, since time.Duration) bool { return since+SealLife <= p.now.Mono })
	for _, l := range p.active {
		f := l.follower
		if f == nil {
			continue
		}
		maps.DeleteFunc(f.asked, func(_ Name, w want) bool { return w.until+SealLife <= p.now.Mono })
		if f.done == f.got || len(f.withdrawn) > int(Lanes)*Credit {
			clear(f.withdrawn)
		}
	}
}
