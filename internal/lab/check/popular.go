package check

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Flag is the time to flag of an item that became popular.
type Flag struct {
	Item   history.ItemID
	From   Time // when the trace made it popular
	Took   Time // the whole rest of the run, unless Listed
	Scored Time // as Took, but until they listed it or called it certified
	Listed bool
	Apart  bool   // it is reported apart from the rest,
	Why    Reason // for this reason
}

// Reason is why an item is reported apart.
type Reason int

// The reasons for which an item is timed apart. With the first two, promise 1 may not have been owed.
const (
	OutOfPlay  Reason = iota + 1 // it overlaps a period with too many peers lying or unreachable
	Overloaded                   // it overlaps a declared overload, or the recovery from it
	Loud                         // under true junk, the guarantee of fairness did not cover it
)

// outcome is what became of one item.
type outcome struct {
	shed          bool // it needed mail beyond the documented rate to be popular
	popular       bool
	flag          Flag
	afterHeal     []float64 // its wait in seconds, if it was waiting when the network came back
	judged        bool
	listed, count string // the violations, if any
}

// checkPopular checks promise 1, but for the count's upper bound.
func (r *run) checkPopular(res *Result) {
	var items []history.ItemID
	for item := range history.ItemID(len(r.Items)) {
		if r.recipients(item) >= r.needed {
			items = append(items, item)
		}
	}
	var afterHeal []float64
	for _, o := range each(len(items), func(i int) outcome { return r.follow(items[i]) }) {
		if o.judged {
			res.judge(Listed, o.listed)
		}
		if o.judged && o.listed == "" {
			res.judge(Count, o.count)
		}
		switch {
		case o.shed:
			res.Summary.Shed++
		case o.judged || o.flag.Apart:
			res.Flags = append(res.Flags, o.flag)
		case o.popular:
			res.Summary.Lapsed++
		}
		afterHeal = append(afterHeal, o.afterHeal...)
	}
	res.Summary.AfterHealS = percentiles(afterHeal)
}

func (r *run) follow(item history.ItemID) outcome {
	takings, excess := r.takings(item)
	w := r.newWindow(item, takings)
	crowded := w.crowded(r.needed)
	if len(crowded) == 0 || crowded[0] >= r.watched {
		withExcess := r.newWindow(item, append(takings, excess...)).crowded(r.needed)
		return outcome{shed: len(withExcess) > 0 && withExcess[0] < r.watched}
	}
	o := outcome{popular: true}
	loudUntil, loud := r.loudUntil[item]
	duties := r.duties(w, crowded)
	last, most := crowded[0], 1
	for _, d := range duties {
		last, most = max(last, d.from), max(most, d.least)
	}
	agreed := r.agreementOn(item, last, most)
	for _, d := range duties {
		r.judgeDuty(&o, item, takings, d, agreed)
	}

	from := crowded[0]
	if len(duties) > 0 {
		from = duties[0].from
	}
	o.flag = r.timeToFlag(item, from, agreed)
	overlaps := func(ss spans) bool { return !r.clear(ss, o.flag.From) || !r.clear(ss, crowded[0]) }
	switch {
	case overlaps(r.reach.overload):
		o.flag.Why = Overloaded
	case overlaps(r.reach.outOfPlay):
		o.flag.Why = OutOfPlay
		o.afterHeal = r.waitAfterHeal(o.flag, crowded[0])
	case loud && crowded[0] < loudUntil:
		o.flag.Why = Loud
	}
	o.flag.Apart = o.flag.Why != 0
	return o
}

// judgeDuty adds to an item's outcome, which keeps the first violation of each kind.
func (r *run) judgeDuty(o *outcome, item history.ItemID, takings []history.Answer, d duty, agreed agreement) {
	deadline := r.deadline(d.from)
	best := agreed.best(d.from, deadline)
	enough := best >= d.least
	lasted := agreed.lasts(d.from, deadline, r.Header.Epoch, r.watched)
	if (!enough || !lasted) && deadline > r.watched+postedWithin {
		return // The watch ended first.
	}
	o.judged = true
	switch {
	case o.listed != "":
	case best == 0:
		o.listed = r.missed(item, takings, d, 1, "it was not listed")
	case !lasted:
		o.listed = r.missed(item, takings, d, 1, "it was listed, but did not begin an unbroken epoch")
	case !enough && o.count == "":
		o.count = r.missed(item, takings, d, d.least, fmt.Sprintf("its count reached %d, not %d,", best, d.least))
	}
}

// waitAfterHeal returns how long an item went on waiting after the last period that it
// overlaps, and outwaited, with too many peers out of play. It is empty if there was none.
func (r *run) waitAfterHeal(f Flag, crowded Time) []float64 {
	end := f.From + f.Took
	for _, s := range slices.Backward(r.reach.outOfPlay) {
		if s.touches(min(f.From, crowded), r.deadline(max(f.From, crowded))) && s.To <= end {
			return []float64{(end - s.To).Seconds()}
		}
	}
	return nil
}

// timeToFlag starts the clock at the offer that makes the item popular, or at
// the acceptance that did if delays made it so sooner.
func (r *run) timeToFlag(item history.ItemID, accepted Time, agreed agreement) Flag {
	f := Flag{Item: item, From: accepted}
	if offered := r.newWindow(item, r.offersToRunning(item)).crowded(r.needed); len(offered) > 0 {
		f.From = min(f.From, offered[0])
	}
	end, listed := agreed.listedAt(f.From)
	if !listed {
		end = r.watched
	}
	f.Took, f.Listed = end-f.From, listed
	f.Scored = r.timeToScore(f)
	return f
}

// missed describes a duty that was not met: who held the item, and who did not
// list it with the least count at the deadline.
func (r *run) missed(item history.ItemID, takings []history.Answer, d duty, least int, what string) string {
	var holders, lacking, stale []int
	for _, a := range takings {
		if a.Received <= d.from && d.from < r.heldUntil(a.Sent) && r.stays(item, a, d.from) || r.stillCounts(item, a, d.from) {
			holders = append(holders, a.Peer)
		}
	}
	deadline := r.deadline(d.from)
	a := r.replay(item, deadline, func(Time, *audience) bool { return true })
	for _, p := range r.honest {
		switch v := a.peers[p]; {
		case v.out:
		case !v.speaking:
			stale = append(stale, p)
		case v.count < least:
			lacking = append(lacking, p)
		}
	}
	return fmt.Sprintf("%s had H = %d at %s (epoch %d; held by %s), and %s at %d%% of peers by %s: of %d reachable then, %d lacked it %s and %d were stale or silent %s",
		r.name(item), d.holders, at(d.from), r.epochAt(d.from), some(sorted(holders)), what, listingPercent, at(deadline),
		a.reachable, len(lacking), some(lacking), len(stale), some(stale))
}
