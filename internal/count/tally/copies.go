package tally

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Counted is Holders with only one report of each signed copy. That one has the lowest
// ticket, so that a liar cannot take a copy out of the sample by reporting it too.
func (t *Tally) Counted(item evidence.Item) []evidence.Report {
	reports := t.Holders(item)
	if item.Scheme() != evidence.DKIM {
		return reports
	}
	committee, tickets := t.view.Committee(item, 0), map[roster.ID]role.Ticket{}
	for _, r := range reports {
		tickets[r.Holder] = t.view.Ticket(committee, r.Holder)
	}
	slices.SortStableFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(tickets[a.Holder], tickets[b.Holder]) })
	return slices.SortedFunc(slices.Values(evidence.OnePerCopy(reports)), func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
}
