package liar

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxRefrains bounds the messages that a liar keeps in an epoch, to say again.
const maxRefrains = 1 << 10

// repertoire is what a liar has to repeat in one epoch.
type repertoire struct {
	refrains []refrain
	sent     int // reports
}

// A refrain is a message of true reports whose path starts at the liar, or leads through it.
type refrain struct {
	wire.Message
	reports int
}

// learn keeps a message that the liar sends or carries. Of those that it carries, it keeps only the victims', if it has any.
func (l *Liar) learn(p *plot, m wire.Message, reports []evidence.Report) {
	if !l.Does(trace.Repeat) || len(reports) == 0 || l.den.Has(m.To) {
		return
	}
	victims := l.plan.latest[trace.Repeat].Victims
	if victims == nil || m.Origin == l.self || slices.Contains(victims, int(m.Origin)) {
		m.Body = slices.Clone(m.Body)
		keepSome(l, &p.repeats.refrains, maxRefrains, refrain{m, len(reports)})
	}
}

// repeat sends the repeats that are due. Each passes every check, takes its
// holder's share of a queue, and as a retry asks to be batched again.
func (l *Liar) repeat(p *plot) {
	r, due := &p.repeats, l.due(p, cmp.Or(l.plan.latest[trace.Repeat].Count, defaultFlood))
	for len(r.refrains) > 0 && r.sent < due {
		f := oneOf(l, r.refrains...)
		f.Kind, f.Lazy = l.guise(), true
		l.postAlong(p, f.Message)
		r.sent += f.reports
	}
}
