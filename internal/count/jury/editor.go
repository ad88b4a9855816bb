package jury

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// leastGather is how long an urgent proof may wait so that editions do not follow
	// each other in every slot: each costs every peer a certificate.
	leastGather = 300 * time.Millisecond
	// crowdedGather lengthens that on a machine that is short of CPU: certificates are the largest cost that can give.
	crowdedGather = 20
	// quietLimit is after how long an edition is made even if it is empty, so that peers can tell quiet from cut off.
	quietLimit = 1500 * time.Millisecond
	// inFlight is how long others' proposal is given to be certified. An item is held
	// back for it only once, since a liar can propose it and sit on the certificate.
	inFlight = 900 * time.Millisecond
	// mostHolds is how many times more it is held back while the jury is slow.
	mostHolds = 3
	// timedFlights is how many proposals tell an editor that the jury is slower than that. Liars can slow their own, which may be most.
	timedFlights = 7
	// ballotTimeout ends the wait for votes.
	ballotTimeout = 4 * time.Second
	// loudBytes bounds the loud proofs in a proposal, and those that an editor takes in a second.
	loudBytes = 8 << 10
	// maxPendingBytes bounds the urgent proofs that wait, and the others.
	maxPendingBytes = 8 << 20
)

// Editor gathers proofs, and proposes them in its slots.
type Editor struct {
	*Juror
	publish func(*wire.Notice)

	// urgent proofs are checked, shared by the whole desk, and kept until they are listed.
	urgent      map[subject]*pending
	urgentBytes int
	// offered proofs are unchecked, and kept only until this editor's next slot.
	offered      []*pending
	offeredBytes map[post.Flow]int
	offeredTotal int
	vetted       map[subject]proof.Entry
	load         proof.Load // of the urgent proofs that it has kept
	bills        proof.Bills
	trickle      post.Meter[struct{}] // of loud proofs
	intake       post.Meter[bool]     // by urgency
	unread       unread
	convicted    map[roster.ID]bool

	flying      map[subject]flight
	slot        int           // the last that was looked at
	proposedFor int           // the latest slot with a true proposal
	heardAt     time.Duration // when the last of those came
	certifiedAt time.Duration
	// usualFlight is the median of flights, the times that the last few proposals took to be certified.
	usualFlight time.Duration
	flights     []time.Duration
	proposedAt  map[uint32]time.Duration // by slot
	ballots     map[uint32]*ballot
	referred    map[uint32]bool // by slot
}

type subject struct {
	item      evidence.Item
	countedIn uint64
}

type pending struct {
	proof.Proof
	entry  proof.Entry
	flow   post.Flow // that it came by, while it is unchecked
	urgent bool
	growth bool
	since  time.Duration
	level  int
	weight int
	began  int64
}

type flight struct {
	entry proof.Entry
	// since is when the hold was last renewed, and first when it began.
	since, first time.Duration
	// again is how many more proposals have had it.
	again int
	// referred is set once a panel has certified the entry, and it waits for the jury.
	referred bool
}

type ballot struct {
	role.Ballot
	edition *wire.Notice
	voted   map[post.Flow]string
	since   time.Duration
}

func newEditor(r *Juror, publish func(*wire.Notice)) *Editor {
	return &Editor{
		Juror: r, publish: publish, slot: r.Slot(r.Now.Wall), proposedFor: -2, certifiedAt: -quietLimit,
		urgent: map[subject]*pending{}, offeredBytes: map[post.Flow]int{}, vetted: map[subject]proof.Entry{},
		load: proof.Load{}, bills: proof.NewBills(r.Threshold), trickle: post.Meter[struct{}]{PerSecond: loudBytes},
		convicted: map[roster.ID]bool{}, flying: map[subject]flight{}, ballots: map[uint32]*ballot{}, referred: map[uint32]bool{},
		proposedAt: map[uint32]time.Duration{},
	}
}

// news returns the proofs that would add to the list.
func (e *Editor) news(packed []byte) (news []*pending, ok bool) {
	proofs, err := proof.Unpack(packed)
	for _, p := range proofs {
		if entry, ok := e.entry(p); ok && entry.News(e.views(p.CountedIn)) != proof.None {
			news = append(news, &pending{Proof: p.Clone(), entry: entry, since: e.Now.Mono})
		}
	}
	return news, err == nil
}

// admit keeps the urgent proofs that are better than those it has, and returns those that are worth sharing.
func (e *Editor) admit(packed []byte) (admitted []byte, honest bool) {
	news, ok := e.news(packed)
	for _, p := range news {
		s := subject{p.Item, p.CountedIn}
		old := e.urgent[s]
		if p.urgent = true; !e.stillUrgent(p) {
			continue
		}
		if e.quote(p); old != nil && !e.replaces(p, old) {
			continue
		}
		if e.flooding(p) && !e.trickle.Allow(e.Now.Mono, struct{}{}, p.Size()) {
			continue
		}
		if !e.sound(p.Proof) {
			return admitted, false
		}
		if old != nil {
			e.urgentBytes -= old.Size()
			if _, proposed := e.flying[s]; e.Panel == 0 || !proposed {
				p.since = old.since
			}
		}
		e.urgent[s], e.urgentBytes = p, e.urgentBytes+p.Size()
		e.load.Count(p.Reports...)
		e.bills.Pay(p.Holders(), p.Cost())
		if e.Panel == 0 || !e.awaited(p.entry) {
			admitted = p.Pack(admitted)
		}
	}
	if e.urgentBytes > maxPendingBytes {
		for _, p := range slices.Backward(e.rank(slices.Collect(maps.Values(e.urgent)))) {
			if e.urgentBytes > maxPendingBytes/2 {
				e.drop(p)
			}
		}
	}
	return admitted, ok
}

// replaces prefers a much lighter proof to a better one: loud liars may prove a real item so that it ranks last.
func (e *Editor) replaces(p, old *pending) bool {
	const slack = 8
	if suspect := e.suspect(old); suspect != e.suspect(p) {
		return suspect
	}
	weight, was := e.weigh(p), e.weigh(old)
	return was > 2*weight+slack || weight <= 2*was+slack && e.better(p.entry, old.entry)
}

// better has an estimate's finer step where there are panels: a finding that is news, but not better, would be made over and over.
func (e *Editor) better(a, b proof.Entry) bool {
	return 4*a.Count > 5*b.Count || a.Cutoff < b.Cutoff/2 || e.Genesis.Panels > 0 && 8*a.Count > 9*b.Count
}

// stillUrgent says whether the whole desk should keep a proof. On a panel, growth is kept too.
func (e *Editor) stillUrgent(p *pending) bool {
	news := newsOf(e.views, p.entry)
	p.growth = news == proof.Growth
	return news == proof.Urgent || p.growth && e.Panel > 0
}

func newsOf(views func(epoch uint64) *role.View, e proof.Entry) proof.News {
	if v := views(e.CountedIn); v != nil {
		return e.News(v)
	}
	return proof.None
}

func (e *Editor) drop(p *pending) {
	delete(e.urgent, subject{p.Item, p.CountedIn})
	e.urgentBytes -= p.Size()
}

// offer keeps proofs unchecked. Once there are many it checks them as they come,
// and keeps only the best of each subject, so that junk and copies crowd nothing out.
func (e *Editor) offer(f post.Flow, packed []byte) {
	if e.offeredBytes[f] > MaxProposalBytes || e.offeredTotal > 4*maxPendingBytes {
		return
	}
	news, ok := e.news(packed)
	if !ok {
		e.Router.Close(f)
	}
	for _, p := range news {
		if s := (subject{p.Item, p.CountedIn}); e.offeredTotal > maxPendingBytes {
			if old, ok := e.vetted[s]; ok && !e.better(p.entry, old) {
				continue
			}
			if !e.sound(p.Proof) {
				e.Router.Close(f)
				return
			}
			e.vetted[s] = p.entry
		}
		p.flow, e.offered = f, append(e.offered, p)
		e.offeredBytes[f], e.offeredTotal = e.offeredBytes[f]+p.Size(), e.offeredTotal+p.Size()
	}
}

// proposed notes a true proposal, whoever's it is.
func (e *Editor) proposed(slot uint32, entries []proof.Entry) {
	e.proposedAt[slot], e.heardAt = e.Now.Mono, e.Now.Mono
	e.proposedFor = max(e.proposedFor, min(int(slot), e.Slot(e.Now.Wall)))
	for _, entry := range entries {
		s := subject{entry.Item, entry.CountedIn}
		if old, ok := e.flying[s]; !ok || entry.Count > 2*old.entry.Count+1 || e.Genesis.Panels > 0 && e.better(entry, old.entry) {
			e.flying[s] = flight{entry: entry, since: e.Now.Mono, first: e.Now.Mono}
		} else if e.slow() && old.again < mostHolds && 8*entry.Count >= 7*old.entry.Count {
			e.flying[s] = flight{entry: entry, since: e.Now.Mono, first: old.first, again: old.again + 1}
		}
	}
}

// slow says whether proposals overlap so far that repeating them would only make them slower.
func (e *Editor) slow() bool { return e.usualFlight > inFlight && !e.Sampled() }

func (e *Editor) certified(slot uint32) {
	e.certifiedAt = max(e.certifiedAt, e.Now.Mono-max(0, e.Now.Wall.Sub(e.SlotStart(slot))))
	if at, ok := e.proposedAt[slot]; ok {
		delete(e.proposedAt, slot)
		e.flights = append(e.flights[max(0, len(e.flights)-timedFlights+1):], e.Now.Mono-at)
		e.usualFlight = min(slices.Sorted(slices.Values(e.flights))[(len(e.flights)-1)/2], ballotTimeout)
	}
}

// rests says whether to let a slot go by. Each edition costs every peer a certificate, which is the largest cost that can give.
func (e *Editor) rests(slot int) bool {
	halved := (e.slow() || e.Short()) && !e.Sampled() && !e.Layout.Meshed()
	return halved && !e.Leads(slot) || !e.Stalled() && e.Spares(2*SlotLength)
}

func (e *Editor) tick() {
	e.count()
	e.readOn()
	if now := e.Slot(e.Now.Wall); now != e.slot {
		e.takeTurn(now)
		e.slot = now
	}
	e.standIn()
}

func (e *Editor) takeTurn(now int) {
	// A busy machine can sleep through its slot, and jurors allow for that.
	for slot := max(e.slot+1, now-3, 0); slot <= min(now, e.Slots()-1); slot++ {
		if e.EditorOf(uint32(slot)) == e.Self && !e.answered[uint32(slot)] {
			if e.Stalled() && !e.Short() || !e.rests(slot) {
				e.propose(uint32(slot))
			}
			break
		}
	}
}
