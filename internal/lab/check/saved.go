package check

import (
	"fmt"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

func (r *run) saved(rep history.Report) bool {
	return r.answered(rep.Answer) && rep.Body.State == "saved"
}

// checkReceipts checks the first half of promise 3: that "saved" means signed
// receipts, for this very report, from a majority of a committee.
func (r *run) checkReceipts(res *Result) {
	var reports []history.Report
	type request struct {
		history.Answer
		item  history.ItemID
		about uint64
	}
	seen := map[request]bool{}
	add := func(rep history.Report) {
		if id := (request{rep.Answer, rep.Item, rep.About}); r.saved(rep) && !seen[id] {
			seen[id] = true
			reports = append(reports, rep)
		}
	}
	for _, rep := range r.Reports {
		add(rep)
	}
	for _, a := range r.Audits {
		add(a.Report)
	}
	for i, err := range each(len(reports), func(i int) error { return r.verifyReport(reports[i]) }) {
		violation := ""
		if rep := reports[i]; err != nil {
			violation = fmt.Sprintf("%s was called saved for epoch %d by %s, but %v", r.name(rep.Item), rep.Body.ReportEpoch, asked(rep.Answer), err)
		}
		res.judge(Saved, violation)
	}
}

func (r *run) verifyReport(rep history.Report) error {
	b := rep.Body
	if least := r.leastCommittee(b.RosterVersion); len(sorted(b.Committee)) != len(b.Committee) || len(b.Committee) < least {
		return fmt.Errorf("%v is not a committee of %d peers", b.Committee, least)
	}
	if err := verifyInclusion(rep.Peer, reportDigest(rep.Peer, r.Items[rep.Item], b.Evidence), b.Inclusion); err != nil {
		return err
	}
	message := receiptMessage(r.Header.Network, b)
	var signers []int
	for _, rc := range b.Receipts {
		if slices.Contains(b.Committee, rc.Member) && !slices.Contains(signers, rc.Member) && r.signed(rc.Member, message, rc.Signature) {
			signers = append(signers, rc.Member)
		}
		if 2*len(signers) > len(b.Committee) {
			return r.verifyAge(rep)
		}
	}
	return fmt.Errorf("only %v of its committee %v gave valid receipts", signers, b.Committee)
}

// verifyAge checks that receipts are for the epoch that was asked about.
// The one before will do, for a delivery that is held in both.
func (r *run) verifyAge(rep history.Report) error {
	signed, about := rep.Body.ReportEpoch, rep.About
	switch {
	case about == 0 || signed == about:
		return nil
	case signed+1 != about:
		return fmt.Errorf("the question was about epoch %d", about)
	case !slices.Contains(r.mayHold(rep.Item, Span{r.held(about).From, r.endOf(signed)}), rep.Peer):
		return fmt.Errorf("its evidence had expired by epoch %d, which the question was about", about)
	}
	return nil
}

// sorted returns peers in order, each once.
func sorted(peers []int) []int { return slices.Compact(slices.Sorted(slices.Values(peers))) }

// checkAudits checks the second half: that a saved report survives.
func (r *run) checkAudits(res *Result) {
	for _, a := range r.Audits {
		t, ok := r.decisive(a)
		if !ok || !r.saved(a.Report) {
			continue
		}
		rep, crashed := a.Report, r.crashed(a.Report, t.Answer)
		if _, down := r.reach.gone[rep.Peer].around(t.Sent, t.Received); down && len(crashed) >= len(rep.Body.Committee)/3 {
			res.Summary.Audits++
		}
		violation := ""
		switch {
		case !r.shows(t, a):
			violation = fmt.Sprintf("%s was saved for epoch %d at %s; after %v of its committee %v crashed, %s gave code %d and holders %s without the sender, though %v had it and were reachable",
				r.name(rep.Item), audited(a), asked(rep.Answer), crashed, rep.Body.Committee,
				asked(t.Answer), t.Code, some(t.Body.Holders), r.owing(a, t))
		case rep.Body.Attempt == 0 && r.oneVersion(rep.Body, t.Body) && !slices.Equal(sorted(rep.Body.Committee), sorted(t.Body.Committee)):
			violation = fmt.Sprintf("%s has committee %v in epoch %d by %s, and %v by %s",
				r.name(rep.Item), rep.Body.Committee, rep.Body.ReportEpoch, asked(rep.Answer), t.Body.Committee, asked(t.Answer))
		}
		res.judge(Saved, violation)
	}
}

// oneVersion reports whether a receipt and a tally must have one home: in a run with one roster they do, whatever they say.
func (r *run) oneVersion(rep history.ReportBody, t history.TallyBody) bool {
	return len(r.eras) == 1 || rep.RosterVersion == t.RosterVersion
}

// audited returns the epoch in which a report must be counted: the one that it was called
// saved for, though its receipts may be from an earlier one.
func audited(a history.Audit) uint64 { return max(a.Epoch, a.Report.Body.ReportEpoch) }

func (r *run) shows(t history.Tally, a history.Audit) bool {
	return r.answered(t.Answer) && t.Body.TallyEpoch == audited(a) && slices.Contains(t.Body.Holders, a.Report.Peer)
}

// decisive returns a tally that shows the report, or else the last that should
// have: a search for a lost report may go on until nobody need have it. A tally
// that no peer owing the report answered may be a lost question, so it decides only if it ends
// the search, or a whole epoch of searching. To say that the epoch is not kept,
// and not be stale, is an answer.
func (r *run) decisive(a history.Audit) (last history.Tally, ok bool) {
	since := forever
	for i, t := range a.Tallies {
		if r.shows(t, a) {
			return t, true
		}
		owing := r.owing(a, t)
		if len(owing) == 0 {
			continue
		}
		since = min(since, t.Sent)
		denied := slices.ContainsFunc(t.Body.Tallies, func(st history.SignedTally) bool { return slices.Contains(owing, st.Member) })
		forgotten := t.Code == http.StatusNotFound && !t.Stale
		if denied || forgotten || i == len(a.Tallies)-1 || t.Received-since >= r.Header.Epoch {
			last, ok = t, true
		}
	}
	return last, ok
}

// owing returns the honest peers that owe an audit's tally its report: the keepers, and the sender while it holds the report.
func (r *run) owing(a history.Audit, t history.Tally) []int {
	// A newcomer may decline the tallies of its first epoch, and of earlier ones.
	declined := !r.answered(t.Answer) && r.tenure[t.Peer].From >= r.endOf(audited(a))-r.Header.Epoch
	if declined || !r.mayAsk(t.Answer, audited(a)) {
		return nil
	}
	peers := r.keepers(a.Report, t)
	if t.Received < r.endOf(audited(a)) && r.stillHas(a.Report.Peer, a.Report, t) {
		peers = append(peers, a.Report.Peer)
	}
	return sorted(peers)
}

// mayAsk reports whether an asker is owed anything. It is not once a sound clock may say that the epoch is dropped.
func (r *run) mayAsk(tally history.Answer, epoch uint64) bool {
	return !r.liar[tally.Peer] && r.caughtUp(tally.Peer, tally.Sent, tally.Received) && tally.Received+clockBound < r.endOf(epoch+keptEpochs)
}

// keepers returns the honest members that must have a saved report, and that a tally can reach. They are those that signed for
// it, and, since the signers may all be liars, those of its home that the sender has since had an epoch to reach.
func (r *run) keepers(rep history.Report, t history.Tally) (peers []int) {
	for _, rc := range rep.Body.Receipts {
		peers = append(peers, rc.Member)
	}
	from, to := rep.Received, rep.Received+r.Header.Epoch
	inReach := func(p int) bool { return p >= 0 && p < r.Header.Nodes && !r.reach.out[p].touches(from, to) }
	open := to+clockBound < r.endOf(rep.Body.ReportEpoch+listingEpochs)
	if open && to <= t.Sent && inReach(rep.Peer) && !r.reach.unchecked.touches(from, to) {
		peers = append(peers, slices.DeleteFunc(slices.Clone(t.Body.Committee), func(p int) bool { return !inReach(p) })...)
	}
	peers = slices.DeleteFunc(peers, func(p int) bool { return !r.stillHas(p, rep, t) })
	return sorted(append(peers, r.heirs(rep, t)...))
}

// stillHas reports whether a peer that once had a report is honest, has kept its disk, and is within a tally's reach.
func (r *run) stillHas(p int, rep history.Report, t history.Tally) bool {
	since := r.endOf(rep.Body.ReportEpoch) - r.Header.Epoch - clockBound // A receipt may be as old as the report's epoch.
	return p >= 0 && p < r.Header.Nodes && !r.liar[p] && r.caughtUp(p, t.Sent, t.Received) && !r.reach.wipes[p].touches(since, t.Received)
}

// caughtUp reports whether a peer was reachable from from to to, and had been
// seen not stale since it last was not. Promise 3 sets no time for a restart,
// but being stale excuses only a peer that does catch up, or is kept from it.
func (r *run) caughtUp(peer int, from, to Time) bool {
	back := -forever
	for _, s := range r.reach.out[peer] {
		if s.From <= to {
			back = s.To
		}
	}
	return r.feed.freshAgain(peer, back) <= from || back <= from && r.stuck(comeback{peer, max(back, 0)})
}

// crashed returns the members that went down after the report was seen saved,
// and were restarted before the tally was answered. A sender that is a member
// stays down.
func (r *run) crashed(rep history.Report, tally history.Answer) []int {
	return slices.DeleteFunc(sorted(rep.Body.Committee), func(p int) bool {
		return p < 0 || p >= r.Header.Nodes || !slices.ContainsFunc(r.reach.crashes[p], func(o outage) bool {
			return o.maybe.From >= rep.Received && (o.maybe.To <= tally.Received || p == rep.Peer)
		})
	})
}
