package check

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// indexCertified returns, by item, the answers in which honest peers called it certified, in order of Received.
func (r *run) indexCertified() groups[*history.Answer] {
	type saying struct {
		answer *history.Answer
		items  []history.EntryID
		item   history.ItemID // if there are no items
	}
	var said []saying
	for i := range r.Certified {
		if l := &r.Certified[i]; r.answered(l.Answer) && len(l.Entries) > 0 {
			said = append(said, saying{answer: &l.Answer, items: l.Entries})
		}
	}
	for i := range r.Lookups {
		if l := &r.Lookups[i]; r.answered(l.Answer) && l.Certified {
			said = append(said, saying{answer: &l.Answer, item: l.Entry.Item})
		}
	}
	slices.SortStableFunc(said, func(a, b saying) int { return cmp.Compare(a.answer.Received, b.answer.Received) })
	return group(len(r.Items), func(add func(history.ItemID, *history.Answer)) {
		for _, s := range said {
			if s.items == nil {
				add(s.item, s.answer)
			}
			for _, e := range s.items {
				add(r.Entries[e].Item, s.answer)
			}
		}
	})
}

// checkCertified holds the first answer that called each item certified to promise 2.
func (r *run) checkCertified(res *Result) {
	var items []history.ItemID
	for item := range history.ItemID(len(r.Items)) {
		if len(r.certified.of(item)) > 0 {
			items = append(items, item)
		}
	}
	for _, violation := range each(len(items), func(i int) string { return r.judgeCertified(items[i]) }) {
		res.judge(NotListed, violation)
	}
}

// judgeCertified tries every epoch so far, since the answer names none, and a count may be late.
func (r *run) judgeCertified(item history.ItemID) string {
	first := *r.certified.of(item)[0]
	var most []int
	for epoch := r.epochAt(first.Received) + 1; epoch > 0 && len(most) < r.threshold; epoch-- {
		covered := r.covered(epoch)
		if holders := r.mayHold(item, Span{covered.From, min(covered.To, first.Received+1)}); len(holders) > len(most) {
			most = holders
		}
	}
	if len(most) >= r.threshold {
		return ""
	}
	return fmt.Sprintf("%s was called certified, first by %s; but H + B = %d %s in the best epoch until then, which is under the threshold of %d",
		r.name(item), asked(first), len(most), some(most), r.threshold)
}

// timeToScore is the time to flag, but counts a peer from when it called the item certified, until it has forgotten its list.
func (r *run) timeToScore(f Flag) Time {
	said := r.certified.of(f.Item)
	if len(said) == 0 {
		return f.Took
	}
	took := f.Took
	r.replayWith(f.Item, said, f.From+f.Took, func(now Time, a *audience) bool {
		if now > f.From && took == 0 { // They agreed already when the clock began.
			return false
		}
		took = f.Took
		if a.agreed() > 0 {
			took = max(0, now-f.From)
		}
		return now < f.From || a.agreed() == 0
	})
	return took
}
