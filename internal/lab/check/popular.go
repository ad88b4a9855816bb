package check

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Flag is the time to flag of an item that became popular.
type Flag struct {
	Item   history.ItemID
	From   Time // when the trace made it popular
	Took   Time // the whole rest of the run, unless Listed
	Listed bool
	Apart  bool // it overlaps a period in which promise 1 is not checked
}

// outcome is what became of one item.
type outcome struct {
	shed          bool // only push-back kept it from being popular
	popular       bool
	flag          Flag
	judged        bool
	listed, count string // the violations, if any
}

// checkPopular checks promise 1, but for the count's upper bound.
func (r *run) checkPopular(res *Result) {
	var items []history.ItemID
	for item := range history.ItemID(len(r.Items)) {
		if len(r.deliveries.of(item)) >= r.needed || r.pushedBack(item) {
			items = append(items, item)
		}
	}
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
			res.Flags = append(res.Flags, o.flag)
		case o.judged || o.flag.Apart:
			res.Flags = append(res.Flags, o.flag)
		case o.popular:
			res.Summary.Lapsed++
		}
	}
}

func (r *run) follow(item history.ItemID) outcome {
	w := r.newWindow(r.acceptances(item))
	crowded := w.crowded(r.needed)
	if len(crowded) == 0 || crowded[0] >= r.watched {
		return r.followShed(item)
	}
	o := outcome{popular: true}
	duties := r.duties(w, crowded)
	last, most := crowded[0], 1
	for _, d := range duties {
		last, most = max(last, d.from), max(most, d.least())
	}
	agreed := r.agreementOn(item, last, most)
	for _, d := range duties {
		best := agreed.best(d.from, r.deadline(d.from))
		enough := best >= d.least()
		if !enough && r.deadline(d.from) > r.watched {
			continue // The watch ended first.
		}
		o.judged = true
		switch {
		case best == 0 && o.listed == "":
			o.listed = r.missed(item, w.takings, d, 1, "it was not listed")
		case !enough && o.count == "":
			o.count = r.missed(item, w.takings, d, d.least(), fmt.Sprintf("its count reached %d, not %d,", best, d.least()))
		}
	}
	from := crowded[0]
	if len(duties) > 0 {
		from = duties[0].from
	}
	o.flag = r.timeToFlag(item, from, agreed)
	o.flag.Apart = o.flag.Apart || !r.clear(r.reach.unchecked, crowded[0])
	return o
}

// timeToFlag starts the clock at the offer that makes the item popular, or at
// the acceptance that did if delays made it so sooner.
func (r *run) timeToFlag(item history.ItemID, accepted Time, agreed agreement) Flag {
	f := Flag{Item: item, From: accepted}
	if offered := r.newWindow(r.offersToRunning(item)).crowded(r.needed); len(offered) > 0 {
		f.From = min(f.From, offered[0])
	}
	end, listed := agreed.listedAt(f.From)
	if !listed {
		end = r.watched
	}
	f.Took, f.Listed, f.Apart = end-f.From, listed, !r.clear(r.reach.unchecked, f.From)
	return f
}

// offersToRunning dates each offer to an honest peer from when that peer is
// reachable, as a request that takes no time.
func (r *run) offersToRunning(item history.ItemID) []history.Answer {
	var offers []history.Answer
	for _, i := range r.offers.of(item) {
		o := r.Offers[i]
		for _, p := range o.To {
			taken := r.reach.stopped[p].after(o.At)
			if t := r.reach.out[p].after(taken); !r.liar[p] && t < r.heldUntil(taken) {
				offers = append(offers, history.Answer{Peer: p, Sent: t, Received: t})
			}
		}
	}
	return offers
}

// missed describes a duty that was not met: who held the item, and who did not
// list it with the least count at the deadline.
func (r *run) missed(item history.ItemID, takings []history.Answer, d duty, least int, what string) string {
	var holders, lacking, stale []int
	for _, a := range takings {
		if a.Received <= d.from && d.from < r.heldUntil(a.Sent) && r.stays(a, d.from) {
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
