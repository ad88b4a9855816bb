package check

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkUndercounts checks that no honest member signs a count below the reports that it has
// given receipts for. A lost disk is no excuse: a member that has not caught up can say nothing.
// It also checks that a tally which is not stale has every saved report that anyone owes it.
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
			res.blame(Saved, cmp.Or(r.judgeUndercount(t, reports[t.Item]), r.judgeHolders(t, reports[t.Item])))
		}
	}
}

func (r *run) judgeUndercount(t history.Tally, reports []history.Report) string {
	for _, st := range t.Body.Tallies {
		if slices.Contains(r.Header.Liars, st.Member) {
			continue
		}
		if holders := r.receipted(st.Member, t, reports); st.Count < len(holders) {
			return fmt.Sprintf("%s in epoch %d, by %s: honest member %d signed a count of %d, after it gave receipts to %s",
				r.name(t.Item), t.Body.TallyEpoch, asked(t.Answer), st.Member, st.Count, some(holders))
		}
	}
	return ""
}

// judgeHolders is the audit's rule, for the first answer to any question.
func (r *run) judgeHolders(t history.Tally, reports []history.Report) string {
	if t.Stale || len(t.Body.Holders) >= mostHolders {
		return ""
	}
	for _, rep := range reports {
		if !r.shownFor(rep, t) || slices.Contains(t.Body.Holders, rep.Peer) {
			continue
		}
		if keepers := r.keepers(rep, t); len(keepers) > 0 && r.mayAsk(t.Answer, t.Body.TallyEpoch) {
			return fmt.Sprintf("%s was saved for epoch %d at %s; %s was not stale, and gave holders %s without the sender, though %v had it and were reachable",
				r.name(rep.Item), t.Body.TallyEpoch, asked(rep.Answer), asked(t.Answer), some(t.Body.Holders), keepers)
		}
	}
	return ""
}

// shownFor reports whether a report's receipts had been shown, for a tally's epoch, before that was asked for.
func (r *run) shownFor(rep history.Report, t history.Tally) bool {
	return (rep.Body.ReportEpoch == t.Body.TallyEpoch || rep.About == t.Body.TallyEpoch || r.countsIn(rep, t.Body.TallyEpoch)) && rep.Received < t.Sent
}

// receipted returns the holders that had shown a member's receipt, for a tally's epoch, before it was asked for.
func (r *run) receipted(member int, t history.Tally, reports []history.Report) []int {
	var holders []int
	for _, rep := range reports {
		signed := slices.ContainsFunc(rep.Body.Receipts, func(rc history.Receipt) bool { return rc.Member == member })
		if signed && r.shownFor(rep, t) {
			holders = append(holders, rep.Peer)
		}
	}
	return sorted(holders)
}
