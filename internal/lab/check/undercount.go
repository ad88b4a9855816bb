package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkUndercounts checks that no honest member signs a count below the reports that it has
// given receipts for. A lost disk is no excuse: a member that has not caught up can say nothing.
//
// But if every honest member has lost its disk, they cannot know that they have not caught up. They see
// just what they would if the other members were honest, and had nothing; and then they must answer.
func (r *run) checkUndercounts(res *Result) {
	reports := map[history.ItemID][]history.Report{}
	add := func(rep history.Report) {
		if r.answered(rep.Answer) && len(rep.Body.Receipts) > 0 {
			reports[rep.Item] = append(reports[rep.Item], rep)
		}
	}
	for _, rep := range r.Reports {
		add(rep)
	}
	for _, a := range r.Audits {
		add(a.Report)
	}
	for _, t := range r.allTallies() {
		if r.answered(t.Answer) {
			res.blame(Saved, r.judgeUndercount(t, reports[t.Item]))
		}
	}
}

func (r *run) judgeUndercount(t history.Tally, reports []history.Report) string {
	reports = slices.DeleteFunc(slices.Clone(reports), func(rep history.Report) bool { return r.lostByAll(rep, t) })
	for _, st := range t.Body.Tallies {
		if slices.Contains(r.Header.Liars, st.Member) {
			continue
		}
		if holders := receipted(st.Member, t, reports); st.Count < len(holders) {
			return fmt.Sprintf("%s in epoch %d, by %s: honest member %d signed a count of %d, after it gave receipts to %s",
				r.name(t.Item), t.Body.TallyEpoch, asked(t.Answer), st.Member, st.Count, some(holders))
		}
	}
	return ""
}

// lostByAll reports whether each honest member of a report's committee was wiped after its receipt was shown, and before a tally.
func (r *run) lostByAll(rep history.Report, t history.Tally) bool {
	return !slices.ContainsFunc(rep.Body.Committee, func(member int) bool {
		honest := slices.Contains(r.honest, member)
		return honest && !r.reach.wipes[member].touches(rep.Received, t.Received)
	})
}

// receipted returns the holders that had shown a member's receipt, for a tally's epoch, before it was asked for.
func receipted(member int, t history.Tally, reports []history.Report) []int {
	var holders []int
	for _, rep := range reports {
		counts := rep.Body.ReportEpoch == t.Body.TallyEpoch || rep.About == t.Body.TallyEpoch
		signed := slices.ContainsFunc(rep.Body.Receipts, func(rc history.Receipt) bool { return rc.Member == member })
		if counts && signed && rep.Received < t.Sent {
			holders = append(holders, rep.Peer)
		}
	}
	return sorted(holders)
}
