package proof

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
)

// Distinct returns a dkim proof with one report of each signed copy. Liars can report an honest holder's
// copy too, so it keeps the quietest holder's, or they could make the proof loud. Short of the
// threshold it first keeps one within the base sample, or they could keep the item from its call.
func (l Load) Distinct(v *role.View, p Proof) Proof {
	reports := slices.SortedStableFunc(slices.Values(p.Reports), func(a, b evidence.Report) int { return l[a.Holder] - l[b.Holder] })
	if v.Sampled() && len(evidence.OnePerCopy(reports)) < v.Threshold {
		committee := v.Committee(p.Item, 0)
		sample := slices.DeleteFunc(slices.Clone(reports), func(r evidence.Report) bool { return v.Ticket(committee, r.Holder) > v.BaseCutoff })
		reports = append(sample, reports...)
	}
	p.Reports = evidence.OnePerCopy(reports)
	slices.SortFunc(p.Reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
	return p
}
