package reporter

// This file is the repair loop. All that a holder sends for a report after the first try comes out of its one budget, which only more mail can raise.
// Chores take turns. One finds more to do only once it has sent all that it found before, so a backlog makes its messages longer, and not more.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/wire"
)

type loop struct {
	chores []chore
	turn   int
	budget flow.Bucket
}

type chore struct {
	find           func() // fills the outbox
	found          []wire.Message
	weight, credit float64
}

// price returns about what a message costs the network, in probes. One that asks causes a seal and a receipt.
func price(m wire.Message) float64 {
	const termsInAProbe, reportBytesInAProbe = 4, 220
	switch m.Kind {
	case wire.Probe:
		return 1 + float64(len(m.Body)/8/termsInAProbe)
	case wire.Retries:
		return 8 + float64(len(m.Body))/reportBytesInAProbe
	}
	return 2 + 4*float64(len(m.Body))/reportBytesInAProbe // They are likely to be new.
}

// repair appends as many messages as the budget allows.
func (r *Reporter) repair(out []wire.Message) []wire.Message {
	mail := float64(params.LeastRepairedMail)
	for b := range r.openBooks {
		mail = max(mail, float64(len(b.byTerm))/r.seat.EpochLength().Seconds())
	}
	rounds := float64(2*min(r.seat.Rules.Roster.Len(), r.roundAsks())) / r.roundEvery().Seconds()
	rate := rounds + params.RepairsPerReport(r.seat.Rules.Layout.Paths())*min(mail, r.now.Pace.PerSecond())
	r.budget.Resize(r.now.Mono, rate, rate*params.RepairBurst.Seconds())

	const turnsCredit = 16
	for idle := 0; idle < len(r.chores) && r.budget.Tokens(r.now.Mono) > 0; r.turn++ {
		c := &r.chores[r.turn%len(r.chores)]
		if len(c.found) == 0 {
			c.find()
			c.found = slices.Clone(r.out.flush())
		}
		if idle++; len(c.found) > 0 {
			idle, c.credit = 0, min(c.credit, 0)+c.weight*turnsCredit
		}
		for ; len(c.found) > 0 && c.credit > 0; c.found = c.found[1:] {
			r.budget.Spend(r.now.Mono, price(c.found[0]))
			c.credit, out = c.credit-price(c.found[0]), append(out, c.found[0])
		}
	}
	return out
}

// mayFind says whether a chore that has looked at so many reports may go on. What it finds should be sent within seconds.
func (r *Reporter) mayFind(reports int) bool {
	return reports < r.now.Budget(params.TickReports) && len(r.out.messages) < params.LapMessages
}
