package liar

import (
	"encoding/hex"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// plan is the sum of the orders that name a liar.
type plan struct {
	read    int // how many of the den's orders
	attacks []string
	latest  map[string]trace.Line // of each attack
	buried  map[evidence.Item]bool
	framed  map[evidence.Item]bool
	frames  []evidence.Item // in the order given
	victims map[roster.ID]bool
	floods  []trace.Line
	// falsified has the items that any liar frames, and lucky says that any cheats with tickets.
	falsified map[evidence.Item]bool
	lucky     bool
	// readsReports is set once an attack may look at reports that are not buried.
	readsReports bool
}

func newPlan() plan {
	return plan{
		latest: map[string]trace.Line{}, victims: map[roster.ID]bool{},
		buried: map[evidence.Item]bool{}, framed: map[evidence.Item]bool{}, falsified: map[evidence.Item]bool{},
	}
}

func (p *plan) idle() bool { return len(p.attacks) == 0 }

// targets returns those of some peers that an attack's order names as victims, or all if it names none.
func (p *plan) targets(attack string, among []roster.ID) []roster.ID {
	victims := p.latest[attack].Victims
	if victims == nil {
		return among
	}
	return slices.DeleteFunc(slices.Clone(among), func(id roster.ID) bool { return !slices.Contains(victims, int(id)) })
}

func (l *Liar) readOrders() {
	for _, line := range l.den.ordersFrom(l.plan.read) {
		if l.plan.read++; slices.Contains(line.By, int(l.self)) {
			l.obey(line)
		}
		if line.Attack == trace.Frame {
			l.plan.falsified[l.itemOf(line)] = true
		}
		l.plan.lucky = l.plan.lucky || line.Attack == trace.Lucky
	}
}

func (l *Liar) itemOf(line trace.Line) evidence.Item {
	fingerprint, _ := hex.DecodeString(line.Item)
	item, _ := evidence.NewItem(l.scheme, fingerprint) // A valid trace has one wherever it is needed.
	return item
}

func (l *Liar) obey(line trace.Line) {
	p := &l.plan
	if p.latest[line.Attack] = line; !l.Does(line.Attack) {
		p.attacks = append(p.attacks, line.Attack)
	}
	p.readsReports = p.readsReports || line.Attack != trace.Bury && line.Attack != trace.Flood
	switch item := l.itemOf(line); line.Attack {
	case trace.Bury:
		p.buried[item] = true
	case trace.Frame:
		l.startFraming(item)
	case trace.Flood, trace.Grind:
		p.floods = append(p.floods, line)
	case trace.Eclipse:
		for _, victim := range line.Victims {
			p.victims[roster.ID(victim)] = true
		}
	}
}

// wake ends a sleeper's good behaviour, once it has earned an epoch's
// trust, and its committee is the liars' or it is the first to propose.
func (l *Liar) wake(p *plot) {
	powerful := p.short() == 0 || p.bench != nil && p.bench.rank == 0
	if !l.Does(trace.Sleeper) || l.now.Mono < p.EpochLength() || !powerful {
		return
	}
	l.plan.attacks = slices.DeleteFunc(l.plan.attacks, func(attack string) bool { return attack == trace.Sleeper })
	for _, attack := range []string{trace.Drop, trace.Deflate, trace.Stall} {
		l.obey(trace.Line{Attack: attack})
	}
	l.obey(trace.Line{Attack: trace.Flood, Shared: true})
}
