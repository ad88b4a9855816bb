package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// checkTallies checks that no tally counts a report twice, or one never made.
func (r *run) checkTallies(res *Result) {
	tallies := slices.DeleteFunc(r.allTallies(), func(t history.Tally) bool {
		empty := t.Stale && t.Body.Count == 0 && len(t.Body.Holders) == 0 && len(t.Body.Tallies) == 0
		return !r.answered(t.Answer) || empty
	})
	for i, err := range each(len(tallies), func(i int) error { return r.verifyTally(tallies[i]) }) {
		violation := ""
		if t := tallies[i]; err != nil {
			violation = fmt.Sprintf("%s in epoch %d, by %s: %v", r.name(t.Item), t.Body.TallyEpoch, asked(t.Answer), err)
		}
		res.judge(Once, violation)
	}
}

// allTallies returns the sampled tallies and those of the audits.
func (r *run) allTallies() []history.Tally {
	tallies := slices.Clone(r.Tallies)
	for _, a := range r.Audits {
		tallies = append(tallies, a.Tallies...)
	}
	return tallies
}

func (r *run) verifyTally(t history.Tally) error {
	b, covered := t.Body, r.covered(t.Body.TallyEpoch)
	possible := r.mayHold(t.Item, Span{covered.From, min(covered.To, t.Received+1)})
	attacked := slices.ContainsFunc(r.Attacks, func(a history.Attack) bool { return a.At <= t.Received })
	if attacked && r.Items[t.Item].Scheme == claimScheme {
		// A liar that is asked can make a claim there and then, with any liar's key.
		possible = sorted(append(possible, r.Header.Liars...))
	}
	if len(sorted(b.Holders)) != len(b.Holders) {
		return fmt.Errorf("a holder is there twice in %s", some(b.Holders))
	}
	for _, p := range b.Holders {
		if _, ok := slices.BinarySearch(possible, p); !ok {
			return fmt.Errorf("peer %d is among the holders, but only %s can have reported it", p, some(possible))
		}
	}
	return r.verifyCounts(t, possible)
}

// verifyCounts holds honest members and the count to the number of possible reporters, whoever holds the committee.
// A tally that is not stale must have a majority's signatures, and the count that its holders make.
func (r *run) verifyCounts(t history.Tally, reporters []int) error {
	b, members, answered := t.Body, []int{}, 0
	for _, st := range b.Tallies {
		message := tallyMessage(r.Header.Network, b, st.Count, r.Items[t.Item])
		switch {
		case slices.Contains(members, st.Member) || !r.signed(st.Member, message, st.Signature):
			return fmt.Errorf("member %d's tally is repeated or badly signed", st.Member)
		case !r.liar[st.Member] && st.Count > len(reporters):
			return fmt.Errorf("honest member %d counts %d, but only %s can have reported it", st.Member, st.Count, some(reporters))
		case slices.Contains(b.Committee, st.Member) && (st.Count <= b.Count || len(b.Holders) >= mostHolders):
			answered++
		}
		members = append(members, st.Member)
	}
	switch {
	case b.Count > len(reporters):
		return fmt.Errorf("the count is %d, but only %s can have reported it", b.Count, some(reporters))
	case t.Stale:
		return nil
	case b.Count < len(b.Holders) || b.Count > len(b.Holders) && len(b.Holders) < mostHolders:
		return fmt.Errorf("the count is %d, and the holders are %s", b.Count, some(b.Holders))
	case 2*answered <= len(b.Committee):
		return fmt.Errorf("it is not stale, though only %d of its committee %v signed a count of at most %d", answered, b.Committee, b.Count)
	}
	return nil
}
