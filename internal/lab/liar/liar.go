// Package liar is a peer that attacks in every role that it holds.
//
// A liar wraps an honest peer, its core, which keeps up its links and its
// appearances. It rewrites what the core hears and says, and forges more with
// the keys of all liars. Until an attack names it, it changes nothing.
// Package trace names each attack, and kinds.go is where each kind of message meets them.
//
// Liars never deceive each other, and know their own forgeries if honest peers pass those on. So
// every report and proof that a liar's core hears is true, and it need check none.
//
// Like its core, a Liar owns no clock or goroutine, and its seed decides all that it does.
package liar

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// plotEvery is how often a liar starts things of its own. Rewriting goes on all the time.
const plotEvery = 500 * time.Millisecond

// Liar is a lying peer.Machine.
type Liar struct {
	*peer.Peer
	cfg    peer.Config
	den    *Den
	self   roster.ID
	scheme evidence.Scheme // of the items that it makes up
	bytes  *rand.ChaCha8
	random *rand.Rand
	now    clock.Time
	// A reckless liar also forges batches, updates and tallies, and so is ignored for
	// those. The others keep their neighbours' ear, for the attacks that need it.
	reckless bool
	trick    trick

	plan    plan
	plots   []*plot
	plotAt  time.Duration
	present struct {
		plot *plot
		at   clock.Time
	}

	outbox
	taps
	// These are rewrite's, and are used again for each message and each frame.
	filtered wire.Message
	heard    []byte

	stamps map[evidence.Item][]byte // delivered to this liar
	// tainted says, for the updates and batches sent in this tick, whether they hold a buried item.
	tainted   map[string]bool
	falseVote []byte
	proposed  rules.Proposal // the latest honest head that it knows of
	late      []lateFrame
	echoes    []wire.Message
	twin      *twin
	stockpile stockpile
}

// New makes a liar of an honest peer, which was made from cfg.
func New(core *peer.Peer, cfg peer.Config, den *Den) *Liar {
	scheme, err := evidence.ParseScheme(cfg.Genesis.Schemes[0])
	if err != nil {
		panic(err) // The core has accepted this genesis.
	}
	self, _ := cfg.Rosters[len(cfg.Rosters)-1].Find(cfg.Keys[0].Public())
	bytes := rand.NewChaCha8(sha256.Sum256(cfg.Seed[:]))
	l := &Liar{
		Peer: core, cfg: cfg, den: den, self: self, scheme: scheme, bytes: bytes, random: rand.New(bytes),
		plan: newPlan(), outbox: outbox{links: map[roster.ID][]byte{}},
		stamps: map[evidence.Item][]byte{}, tainted: map[string]bool{},
	}
	l.reckless, l.trick = l.oneIn(3), trick(l.random.IntN(int(tricks)))
	return l
}

// LinkUp starts a link.
func (l *Liar) LinkUp(now clock.Time, id roster.ID) {
	l.links[id] = nil
	l.untap(id)
	l.eachCore(func(p *peer.Peer) { p.LinkUp(now, id) })
}

// LinkDown ends a link.
func (l *Liar) LinkDown(now clock.Time, id roster.ID) {
	delete(l.links, id)
	l.untap(id)
	l.eachCore(func(p *peer.Peer) { p.LinkDown(now, id) })
}

// Receive shows the core as much of a frame as suits the plan.
func (l *Liar) Receive(now clock.Time, from roster.ID, frame []byte) error {
	switch l.now = now; {
	case l.plan.idle():
		return l.Peer.Receive(now, from, l.overhear(from, frame))
	case l.Does(trace.Silent):
	case l.Does(trace.Slow):
		l.delay(from, frame)
	default:
		l.hear(from, frame)
	}
	return nil
}

// Tick sends as much of the core's frames as suits the plan, with the forgeries.
func (l *Liar) Tick(now clock.Time) peer.Effects {
	l.now = now
	l.readOrders()
	if l.plan.idle() {
		effects := l.Peer.Tick(now)
		l.overlook(effects.Frames)
		return effects
	}
	l.hearLate()
	if p := l.current(); p != nil && !l.Does(trace.Silent) {
		l.act(p)
	}
	effects := l.Peer.Tick(now)
	effects.Frames = l.say(append(effects.Frames, l.tickTwin()...))
	return effects
}

// act is all that a liar does unprompted.
func (l *Liar) act(p *plot) {
	l.release()
	l.preempt(p)
	l.hurry(p)
	l.certify(p)
	l.hurryHeads(p)
	l.certifyHeads(p)
	if l.now.Mono < l.plotAt {
		return
	}
	l.plotAt = l.now.Mono + plotEvery
	l.wake(p)
	l.frame(p)
	l.flood(p)
	l.repeat(p)
	l.climb(p)
	l.pad(p)
	l.stuff(p)
	l.jam(p)
	l.haunt(p)
	l.usurp(p)
	l.clog(p)
	l.pester(p)
}

// Observe takes a delivery, and reports it unless it is buried or hoarded.
func (l *Liar) Observe(now clock.Time, item evidence.Item, proof []byte) (uint64, error) {
	l.now = now
	if l.plan.buried[item] || l.Does(trace.Silent) {
		return l.epoch(), nil
	}
	if l.Does(trace.Hoard) && l.stockpile.keep(item, proof) {
		return l.epoch(), nil
	}
	if l.Does(trace.Lucky) && l.cheatTicket(item, proof) {
		return l.epoch(), nil
	}
	epoch, err := l.Peer.Observe(now, item, proof)
	if err == nil && item.Scheme() == evidence.Stamp {
		l.keepStamp(item, proof)
	}
	return epoch, err
}

// ObserveLate is Observe: a liar takes no care over dates.
func (l *Liar) ObserveLate(now clock.Time, item evidence.Item, proof []byte, _ time.Duration) (uint64, error) {
	return l.Observe(now, item, proof)
}

// Does says whether an attack has named this liar.
func (l *Liar) Does(attack string) bool { return slices.Contains(l.plan.attacks, attack) }

func (l *Liar) epoch() uint64 { return max(1, l.cfg.Genesis.EpochAt(l.now.Wall)) }

func (l *Liar) oneIn(n int) bool { return l.random.IntN(n) == 0 }

func (l *Liar) junk(n int) []byte {
	b := make([]byte, n)
	_, _ = l.bytes.Read(b) // It cannot fail.
	return b
}

func oneOf[T any](l *Liar, choices ...T) T { return choices[l.random.IntN(len(choices))] }

// plot is a liar's state in one epoch, under one roster version.
type plot struct {
	role.Seat
	wire.Period
	juries []*rules.Jury // and the stand-by
	// crew and honest are the members of its committee, in the order of seats.
	crew, honest []roster.ID
	// bench is nil unless it is a juror.
	bench *bench
	// stand is made when it is first needed.
	stand *stand

	framed           int   // how many of the plan's items it has claimed
	flooded          []int // how many fakes it has sent, for each order
	haunted, usurped bool
	snubbed          map[[32]byte]bool // the roots of the batches that it will not sign
	snatched         []evidence.Report // to be batched ahead of the honest members
	carried          map[evidence.Item]bool
	repeats          repertoire
	jams             jams
	notes            notes
}

// current returns the plot of the present epoch, or nil if the liar has no seat.
func (l *Liar) current() *plot {
	if l.present.plot == nil || l.present.at != l.now { // Each row that it serves asks.
		l.present.plot, l.present.at = l.findCurrent(), l.now
	}
	return l.present.plot
}

func (l *Liar) findCurrent() *plot {
	if l.now.Wall.Before(l.cfg.Genesis.Start) {
		return nil
	}
	for _, seat := range slices.Backward(l.Seats()) {
		if seat.Rules.Roster.FromEpoch <= l.epoch() {
			return l.plot(seat.Rules.Period(l.epoch()))
		}
	}
	return nil
}

// plot returns nil if the liar has no seat in a period, or that is far from the present.
func (l *Liar) plot(period wire.Period) *plot {
	for _, p := range slices.Backward(l.plots) {
		if p.Period == period {
			return p
		}
	}
	distant := func(period wire.Period) bool {
		return period.Epoch == 0 || period.Epoch > l.epoch()+1 || period.Epoch+rules.Retain < l.epoch()
	}
	seats := l.Seats()
	i := slices.IndexFunc(seats, func(s role.Seat) bool { return s.Rules.Roster.Version == period.Version })
	if i < 0 || distant(period) {
		return nil
	}
	l.plots = slices.DeleteFunc(l.plots, func(p *plot) bool { return distant(p.Period) })
	p := &plot{Seat: seats[i], Period: period, juries: seats[i].Rules.WithStandBy(period.Epoch), snubbed: map[[32]byte]bool{}}
	p.crew, p.honest = l.den.split(p.Rules.Layout.Members(p.Committee()))
	p.bench = l.newBench(p)
	l.plots = append(l.plots, p)
	return p
}

// short returns how many honest members the crew needs for a majority.
func (p *plot) short() int { return max(0, p.Rules.Layout.Majority(p.Committee())-len(p.crew)) }

func (p *plot) message(kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Period: p.Period, Body: body}
}

// due returns how much of an epoch's work should be done by now: all of it, evenly, by a little before the end.
func (l *Liar) due(p *plot, count int) int {
	elapsed := l.now.Wall.Sub(l.cfg.Genesis.StartOf(p.Epoch)) + 2*plotEvery
	return int(float64(count) * min(1, float64(elapsed)/float64(p.EpochLength())))
}

// keepSome adds to a sample of at most so many things. Once it is full, a new one displaces one at random.
func keepSome[T any](l *Liar, sample *[]T, most int, thing T) {
	if len(*sample) < most {
		*sample = append(*sample, thing)
	} else {
		(*sample)[l.random.IntN(most)] = thing
	}
}
