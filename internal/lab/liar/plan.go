package liar

import (
	"encoding/hex"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/mailing"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// plan is the sum of the orders that name a liar.
type plan struct {
	read    int // how many of the den's orders
	attacks map[string]bool
	buried  map[evidence.Item]bool
	framed  map[evidence.Item]bool
	frames  []evidence.Item // in the order given
	victims map[roster.ID]bool
	floods  []trace.Line
	// These are the latest order of each kind.
	repeats, jam, phantom trace.Line
}

func newPlan() plan {
	return plan{
		attacks: map[string]bool{}, victims: map[roster.ID]bool{},
		buried: map[evidence.Item]bool{}, framed: map[evidence.Item]bool{},
	}
}

func (p *plan) idle() bool { return len(p.attacks) == 0 }

func (p *plan) buries(item evidence.Item) bool { return p.buried[item] }

func (l *Liar) readOrders() {
	for ; l.plan.read < len(l.den.orders); l.plan.read++ {
		if line := l.den.orders[l.plan.read]; slices.Contains(line.By, int(l.self)) {
			l.obey(line)
		}
	}
}

func (l *Liar) obey(line trace.Line) {
	p := &l.plan
	p.attacks[line.Attack] = true
	fingerprint, _ := hex.DecodeString(line.Item)
	item, _ := evidence.NewItem(l.scheme, fingerprint) // A valid trace has one wherever it is needed.
	if l.scheme == evidence.DKIM {
		item = mailing.New(fingerprint).Item
	}
	switch line.Attack {
	case trace.Bury:
		p.buried[item] = true
	case trace.Frame:
		l.startFraming(item)
	case trace.Flood, trace.Grind:
		p.floods = append(p.floods, line)
	case trace.Repeat:
		p.repeats = line
	case trace.Jam:
		p.jam = line
	case trace.Phantom:
		p.phantom = line
	case trace.Eclipse:
		for _, victim := range line.Victims {
			p.victims[roster.ID(victim)] = true
		}
	}
}

// wake ends a sleeper's good behaviour, once it has earned an epoch's trust and its committee is the liars'.
func (l *Liar) wake(p *plot) {
	if !l.does(trace.Sleeper) || l.now.Mono < l.cfg.Genesis.Epoch || !p.captured() {
		return
	}
	delete(l.plan.attacks, trace.Sleeper)
	for _, attack := range []string{trace.Drop, trace.Deflate} {
		l.obey(trace.Line{Attack: attack})
	}
	l.obey(trace.Line{Attack: trace.Flood, Shared: true})
}
