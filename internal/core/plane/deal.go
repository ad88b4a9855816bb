package plane

// This file deals out the rows of earlier versions, at an even pace: rule 11. Until a row is dealt it is on no stream.
// No listing waits for that, since a home recalls the items that gain reports: see recall.go.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
)

type dealer struct {
	// The shelves after undealtTo have no rows left to deal.
	undealtTo uint64
	// dealRate is in rows a second. It never falls, and deals pays for every row, whatever has it dealt.
	dealRate float64
	deals    flow.Bucket
	// yield divides that rate. It doubles in each beat in which the peer does not keep up, since a long window can be any number of times its mail.
	yield float64
	// withheld says that Levels have vouched for less than the peer's statement.
	withheld bool
}

// isUndealt takes a report's last row.
func isUndealt(r *row) bool { return r.marks.has(earlier) && r.marks.has(toAny) }

// undealt returns the newest shelf that may have rows left to deal, or nil. A peer that has left has no streams, and deals nothing.
func (p *Plane) undealt() *table {
	if p.undealtTo == 0 || !p.seated() {
		return nil
	}
	after, _ := p.search(p.undealtTo + 1)
	for _, t := range slices.Backward(p.tables[:after]) {
		if t.undealt > 0 || !p.summed(t) {
			p.undealtTo = t.epoch
			return t
		}
	}
	p.undealtTo = 0
	return nil
}

// dealsWindow says whether a row that a tally can need has yet to be dealt.
func (p *Plane) dealsWindow() bool { return p.undealt() != nil && p.undealtTo >= p.floor() }

// setDealRate has the window take dealEpochs, and all shelves no longer than they are kept for that. A peer that is behind takes longer.
func (p *Plane) setDealRate() {
	if p.undealt() == nil {
		return
	}
	all, counted, first := 0, 0, p.seat.Rules.FirstCounted(p.now.Epoch)
	for _, t := range p.tables {
		all += t.undealt
		if t.epoch >= first {
			counted += t.undealt
		}
	}
	inAnEpoch := max(float64(counted)/dealEpochs, float64(all)/releaseEpochs)
	p.dealRate = max(p.dealRate, leastDealRate, inAnEpoch/p.seat.EpochLength().Seconds())
	rate := p.dealRate * min(1, float64(p.now.Mono-p.adoptedAt+beat)/float64(p.easeIn()))
	if p.now.Pressed {
		rate /= max(1, p.now.Tempo)
	}
	troubled := p.now.Pressed && !p.now.Coping
	p.yield = lo.Clamp(p.yield*lo.Ternary(troubled, 2, 0.8), 1, p.dealRate/leastDealRate)
	p.deals.Resize(p.now.Mono, rate/p.yield, p.dealRate/p.yield)
}

// deal takes what has been recalled first, and then the newest rows.
func (p *Plane) deal() {
	p.dealRecalled()
	for t := p.undealt(); t != nil && p.openToKnow(t) && p.mayDeal(0) && p.dealLast(t); {
		t = p.undealt()
	}
	if p.withheld && !p.dealsWindow() {
		p.withheld = false
		for _, l := range p.streams {
			if l.server != nil {
				l.server.answered = 0
			}
		}
	}
}

// mayDeal says whether the pace allows another row, if so many may be owed.
func (p *Plane) mayDeal(debt float64) bool { return p.work > 0 && p.deals.Tokens(p.now.Mono) > -debt }

// dealLast deals a table's last row that has not been. It returns false if the disk takes no more.
func (p *Plane) dealLast(t *table) bool {
	for ; t.dealtFrom > 0; t.dealtFrom-- {
		if r := t.find(t.row(t.dealtFrom - 1).name); isUndealt(r) {
			return p.mark(t, r, r.marks)
		}
		p.work -= params.NameWork
	}
	t.undealt = 0 // The rest were found false.
	return true
}

// firstAsk returns when to ask for a row's receipt. A version ends the seals of some seconds' mail, and an Ask has that dealt at once.
// So those are spread out, the newest first: they may have reached no keeper. Any that are older are a backlog, and cannot wait.
func (p *Plane) firstAsk(t *table, r *row) time.Duration {
	if !r.marks.has(earlier) {
		return p.now.Mono
	}
	report, intact := p.report(t, r)
	if !intact {
		return p.now.Mono
	}
	age := p.now.Wall.Sub(report.Date()) - (p.now.Mono - p.adoptedAt)
	if 2*age > p.easeIn() {
		return p.now.Mono
	}
	return max(p.now.Mono, p.adoptedAt+2*age)
}

// easeIn returns how long a hand-over takes to reach its pace. New sessions, juries and heads cost most in those seconds.
func (p *Plane) easeIn() time.Duration { return min(longestEaseIn, p.seat.EpochLength()/2) }

// vouching returns the statement for a link's Level. A stream has had nothing of earlier versions from the shelves that are yet to be dealt.
func (p *Plane) vouching(l *link) Statement {
	s := p.statement
	dealing, slow := l.index != nowhere && p.dealsWindow(), l.server.due[SlowLane] || p.slowRowsWait()
	if dealing || slow {
		p.withheld, s.Eras = p.withheld || dealing, slices.Clone(s.Eras)
	}
	for i := range s.Eras {
		e := &s.Eras[i]
		if slow {
			e.Missed = Never
		}
		if dealing {
			e.Past = max(e.Past, p.undealtTo+1)
		}
		if dealing && e.Version < p.version() {
			e.Own = max(e.Own, p.undealtTo+1)
		}
	}
	return s
}
