package role

import (
	"hash/maphash"

	"tallyfold.org/tallyfold/internal/count/evidence"
)

// callMargin widens a call's cutoff, since some of the reports under it may be too fresh to estimate from.
const callMargin = 1.5

// call is what the jury has said of an item in an epoch.
type call struct {
	// cutoff is known to have enough reports under it. guess is only expected to, by
	// a sample that a spammer may have picked; so it orders reports, and stops none.
	cutoff, guess Ticket
}

func (v *View) callKey(item evidence.Item) uint64 { return maphash.String(v.callSeed, string(item)) }

// Call notes an entry, and says whether it is the item's first. One without a count has only a guess at the cutoff.
func (v *View) Call(item evidence.Item, count int, cutoff Ticket) (first bool) {
	if !v.Sampled() {
		return false
	}
	c, called := v.calls.get(v.callKey(item))
	if !called {
		c = call{AllTickets, cutoff}
	}
	if count > 0 {
		c.cutoff = min(c.cutoff, cutoff)
	}
	v.calls.put(v.callKey(item), c)
	return !called
}

// Called says whether the jury has asked an item's holders to report beyond the base
// cutoff. If so it returns the lowest ticket that is known to have enough reports under it.
func (v *View) Called(item evidence.Item) (Ticket, bool) {
	c, called := v.calls.get(v.callKey(item))
	return c.cutoff, called
}

// Guess returns the cutoff that a called item's first entry expected.
func (v *View) Guess(item evidence.Item) Ticket {
	c, _ := v.calls.get(v.callKey(item))
	return c.guess
}

// Asked returns the share of an item's holders that should report it.
func (v *View) Asked(item evidence.Item) float64 {
	if cutoff, called := v.Called(item); called {
		return max(v.BaseCutoff.Share(), callMargin*cutoff.Share())
	}
	return v.BaseCutoff.Share()
}

// Receipted says whether a report is given receipts. In a wide network only the base sample is.
func (v *View) Receipted(r evidence.Report) bool {
	return !v.Wide() || v.Ticket(v.Committee(r.Item, 0), r.Holder) <= v.BaseCutoff
}
