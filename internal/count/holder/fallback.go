package holder

import (
	"math/bits"
	"slices"
)

const (
	// fallbackTry and secondFallbackTry are the tries, from 0, from which a report
	// goes to so many fallbacks as well as to a committee that has not answered.
	fallbackTry, secondFallbackTry = 2, 3
	// eagerAttempts is how many committees may turn a report down before it is worth
	// waiting. In a cut or an overload all of them do, and each stores it again.
	eagerAttempts = 3
)

// A prospect is how unlikely a committee is to save a report.
type prospect int

const (
	hopeful     prospect = iota
	refusedOnce          // the last time that it answered this holder
	short                // the last two times
	unanswering          // it has let this report time out
)

func (o *Outbox) prospect(r *report, attempt int) prospect {
	switch way := o.known(o.Committee(r.item, attempt)); {
	case attempt != 0 && r.missed&(1<<attempt) != 0:
		return unanswering
	case way == nil || !way.refused:
		return hopeful
	case way.short:
		return short
	}
	return refusedOnce
}

// unplaced returns the fallbacks that have not placed a report, the most promising first.
// Any of them will do, so a liar that slanders one only changes their order.
func (o *Outbox) unplaced(r *report) (attempts []int) {
	prospects := make([]prospect, o.Attempts())
	for attempt := 1; attempt < o.Attempts(); attempt++ {
		if r.placed&(1<<attempt) == 0 {
			attempts, prospects[attempt] = append(attempts, attempt), o.prospect(r, attempt)
		}
	}
	slices.SortStableFunc(attempts, func(a, b int) int { return int(prospects[a] - prospects[b]) })
	return attempts
}

// fallbacks returns the attempts, two at most, to which a report's next try goes besides its own committee.
func (o *Outbox) fallbacks(r *report) []int {
	if r.receipts != 0 || r.placed&1 == 0 && r.tries < fallbackTry && o.prospect(r, 0) < short {
		return nil
	}
	attempts := o.unplaced(r)
	if len(attempts) > 1 && (r.tries >= secondFallbackTry || o.prospect(r, attempts[0]) >= short) {
		return attempts[:2]
	}
	return attempts[:min(1, len(attempts))]
}

// movesOn says whether a report that has just been placed without signatures goes to another committee at once.
func (o *Outbox) movesOn(r *report) bool {
	attempts := o.unplaced(r)
	if len(attempts) == 0 || slices.ContainsFunc(attempts, r.awaits) {
		return false
	}
	return bits.OnesCount8(r.placed) < eagerAttempts || o.prospect(r, attempts[0]) < short
}
