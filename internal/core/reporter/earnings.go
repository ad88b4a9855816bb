package reporter

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
)

// earnings let a peer that a flood keeps busy send its own mail all the same.
//
// Holding new reports back relieves a network that has too much mail, and its receipts are then late. But if ticks
// stay late whatever is held back, while most receipts come promptly, it relieves nobody and loses the reports.
// Each prompt receipt then earns first tries that take none of a tick's room. Liars can keep receipts, so it is
// enough that most neighbours hold nothing back. Then the tries may be retries too.
type earnings struct {
	tries int
	// late is the share of recent receipts that were not prompt. In an overload some still are, so two thirds must be.
	late float64
	// easedAt is when the reporter was last slowed by less than an eighth of the utmost.
	easedAt, tickedAt time.Duration
}

// tick returns how many earned tries may be spent in a tick.
func (e *earnings) tick(now time.Duration, slowdown float64, atEase bool) int {
	if e.tickedAt = now; slowdown < flow.MaxSlowdown/8 {
		e.easedAt = now
	}
	if now-e.easedAt < params.HeldInVain {
		e.tries = 0
	} else if atEase {
		e.tries = params.MaxEarned
	}
	return min(e.tries, params.TickEarned)
}

// HoldingBack says whether the reporter's room has been cut by half or more.
func (r *Reporter) HoldingBack() bool { return r.earnings.easedAt < r.earnings.tickedAt }

// noteSaved takes the receipt of a report, which is prompt until some time.
func (e *earnings) noteSaved(promptUntil time.Duration) {
	const averaged = 256
	e.late -= e.late / averaged
	if e.tickedAt >= promptUntil {
		e.late += 1.0 / averaged
	} else if e.late < 1.0/3 {
		e.tries = min(e.tries+params.EarnedPerReceipt, params.MaxEarned)
	}
}
