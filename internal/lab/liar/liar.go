// Package liar is a peer that attacks in every role that it holds.
//
// A liar wraps an honest peer, its core, which keeps up its links and its
// appearances. It rewrites what the core hears and says, and forges more with
// the keys of all liars. Until an attack names it, it changes nothing.
// docs/lab.md describes each attack.
//
// Like its core, a Liar owns no clock or goroutine, and its seed decides all that it does.
package liar

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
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

	plan   plan
	plots  map[uint64]*plot // by epoch
	plotAt time.Duration
	stamps map[evidence.Item][]byte // delivered to this liar
	// mailings are the dkim items that it has made up in this tick.
	mailings map[evidence.Item]ownMailing
	// links has what it has forged for each neighbour that is up.
	links  map[roster.ID][]byte
	rushed []peer.Frame
	late   []lateFrame
	echoes []echo
	twin   *twin

	stockpile stockpile

	decoder wire.Decoder
}

// New makes a liar of an honest peer, which was made from cfg.
func New(core *peer.Peer, cfg peer.Config, den *Den) *Liar {
	scheme, err := evidence.ParseScheme(cfg.Genesis.Schemes[0])
	if err != nil {
		panic(err) // The core has accepted this genesis.
	}
	self, _ := cfg.Rosters[len(cfg.Rosters)-1].Find(cfg.Keys[0].Public())
	bytes := rand.NewChaCha8(sha256.Sum256(cfg.Seed[:]))
	return &Liar{
		Peer: core, cfg: cfg, den: den, self: self, scheme: scheme, bytes: bytes, random: rand.New(bytes),
		plan: newPlan(), plots: map[uint64]*plot{}, stamps: map[evidence.Item][]byte{}, links: map[roster.ID][]byte{},
		mailings: map[evidence.Item]ownMailing{},
	}
}

// LinkUp starts a link.
func (l *Liar) LinkUp(now clock.Time, id roster.ID) {
	l.links[id] = nil
	l.eachCore(func(p *peer.Peer) { p.LinkUp(now, id) })
}

// LinkDown ends a link.
func (l *Liar) LinkDown(now clock.Time, id roster.ID) {
	delete(l.links, id)
	l.eachCore(func(p *peer.Peer) { p.LinkDown(now, id) })
}

// Receive shows the core as much of a frame as suits the plan.
func (l *Liar) Receive(now clock.Time, from roster.ID, frame []byte) error {
	switch l.now = now; {
	case l.plan.idle():
		return l.Peer.Receive(now, from, frame)
	case l.does(trace.Silent):
	case l.does(trace.Slow):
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
		return l.Peer.Tick(now)
	}
	l.hearLate()
	if p := l.plot(l.epoch()); p != nil {
		p.Punctual = true // Or its core would put its slot to honest use before it came.
		p.BehindUntil = 0 // It drops its core's proofs, and must not refuse its mail for want of their answers.
		if !l.does(trace.Silent) {
			l.release()
			l.act(p)
		}
	}
	effects := l.Peer.Tick(now)
	effects.Frames = l.say(append(effects.Frames, l.tickTwin()...))
	return effects
}

// act is all that a liar does unprompted.
func (l *Liar) act(p *plot) {
	clear(l.mailings)
	l.jam(p)
	for _, panel := range p.panels {
		l.edit(panel)
	}
	if l.edit(p); l.now.Mono < l.plotAt {
		return
	}
	l.plotAt = l.now.Mono + plotEvery
	l.wake(p)
	l.frame(p)
	l.flood(p)
	l.repeat(p)
	l.inflate(p)
	l.prove(p)
	l.pester(p)
	l.haunt(p)
}

// Observe takes a delivery, and reports it unless it is buried or hoarded.
func (l *Liar) Observe(now clock.Time, item evidence.Item, proof []byte) (uint64, error) {
	l.now = now
	if l.plan.buries(item) || l.does(trace.Silent) {
		return l.epoch(), nil
	}
	if l.does(trace.Hoard) && l.stockpile.keep(item, proof) {
		return l.epoch(), nil
	}
	epoch, err := l.Peer.Observe(now, item, proof)
	if err == nil && item.Scheme() == evidence.Stamp {
		l.hoard(item, proof)
	} else if err == nil && item.Scheme() == evidence.DKIM {
		l.hoard(item, l.adopt(item, proof, l.self))
	}
	return epoch, err
}

func (l *Liar) epoch() uint64 { return l.cfg.Genesis.EpochAt(l.now.Wall) }

func (l *Liar) does(attack string) bool { return l.plan.attacks[attack] }

func (l *Liar) oneIn(n int) bool { return l.random.IntN(n) == 0 }

func (l *Liar) junk(n int) []byte {
	b := make([]byte, n)
	_, _ = l.bytes.Read(b) // It cannot fail.
	return b
}

// plot is a liar's state in one epoch.
type plot struct {
	*jury.Jury
	// crew and honest are the members of its committee, in the order of seats.
	crew, honest []roster.ID
	// reckless liars vouch for forgeries, which gets them convicted for the
	// epoch. The others keep their mates' trust, for attacks that need it.
	reckless bool

	framed   int // how many of the plan's items it has claimed
	flooded  []int
	repeats  repertoire
	inflated map[evidence.Item]bool
	borrowed map[evidence.Item]bool
	answered map[uint64]bool    // by nonce
	snubbed  map[roster.ID]bool // mates whose next seal is withheld
	jam      *jam
	haunted  bool
	desk     desk
	panels   []*plot // each with its own Jury and desk
}

// plot returns nil if the core has no seat in the epoch, or no beacon for it.
func (l *Liar) plot(epoch uint64) *plot {
	v := l.View(epoch)
	if v == nil || v.Router == nil {
		return nil
	}
	if p := l.plots[epoch]; p != nil && p.View == v {
		return p
	}
	for old := range l.plots {
		if l.View(old) == nil {
			delete(l.plots, old)
		}
	}
	p := &plot{
		Jury: jury.Draw(v), reckless: l.oneIn(3), repeats: repertoire{known: map[uint64]bool{}},
		inflated: map[evidence.Item]bool{}, borrowed: map[evidence.Item]bool{},
		answered: map[uint64]bool{}, snubbed: map[roster.ID]bool{},
	}
	p.desk.slot = -1
	p.crew, p.honest = l.den.split(v.Layout.Members(p.home()))
	for _, panel := range p.Panels {
		p.panels = append(p.panels, &plot{Jury: panel, crew: p.crew, honest: p.honest, reckless: p.reckless, desk: p.desk})
	}
	l.plots[epoch] = p
	return p
}

// bench is plot, for one of the epoch's panels, or with 0 for its jury.
func (l *Liar) bench(epoch uint64, panel int) *plot {
	p := l.plot(epoch)
	if p == nil || panel == 0 {
		return p
	}
	if panel > len(p.panels) {
		return nil
	}
	return p.panels[panel-1]
}

func (p *plot) home() int { return p.Router.Home.Committee }

// short returns how many honest members the crew needs for a majority.
func (p *plot) short() int { return max(0, p.Layout.Majority(p.home())-len(p.crew)) }

func (p *plot) captured() bool { return p.short() == 0 }
