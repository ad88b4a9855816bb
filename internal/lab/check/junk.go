package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// True junk is items that liars really hold, so that a network may list them, and can
// spend all its time doing so. The guarantee of fairness says which real items are not
// held back meanwhile. The others are timed apart, though promise 1 is owed to them too. A holder's level is how many listings it has lately had a part in.
// An item is covered if its T quietest honest holders average under twice the level of
// an honest peer at the planned rate. docs/promises.md has the rule in full.
const levelDecay = 10 * time.Second

// underTrueJunk reports whether liars had more items of their own to list than there were
// popular ones, or were told to claim the same made-up items where a claim is enough.
func (r *run) underTrueJunk() bool {
	sharedFlood := func(a history.Attack) bool { return a.Shared && len(a.By) >= r.threshold }
	if r.Header.Scheme == claimScheme && slices.ContainsFunc(r.Attacks, sharedFlood) {
		return true
	}
	junk, popular := 0, 0
	for item := range history.ItemID(len(r.Items)) {
		switch honest, liars := r.countRecipients(item); {
		case honest >= r.needed:
			popular++
		case honest+liars >= r.threshold && liars >= honest:
			junk++
		}
	}
	return junk > popular
}

func (r *run) countRecipients(item history.ItemID) (honest, liars int) {
	for _, i := range r.offers.of(item) {
		for _, p := range r.inSample(item, r.Offers[i].To) {
			if r.liar[p] {
				liars++
			} else {
				honest++
			}
		}
	}
	return honest, liars
}

// levels has each holder's level, as it was when it last changed.
type levels []struct {
	at    Time
	value float64
}

func (ls levels) of(peer int, now Time) float64 {
	return ls[peer].value * math.Exp(-float64(now-ls[peer].at)/float64(levelDecay))
}

// quietest returns the n of some peers whose levels are lowest, and their mean level.
func (ls levels) quietest(peers []int, n int, now Time) (quiet []int, mean float64) {
	quiet = slices.SortedStableFunc(slices.Values(peers), func(a, b int) int { return cmp.Compare(ls.of(a, now), ls.of(b, now)) })[:n]
	for _, p := range quiet {
		mean += ls.of(p, now) / float64(n)
	}
	return quiet, mean
}

func (ls levels) charge(peers []int, now Time) {
	for _, p := range peers {
		ls[p].value, ls[p].at = ls.of(p, now)+1, now
	}
}

// gathering is an item's recipients so far.
type gathering struct {
	all, honest []int
	charged     bool
	covered     bool
}

// findLoud returns the items that the guarantee did not cover when they reached T honest
// peers, each with the time until which it did not. Levels follow from the trace alone, as if
// every item were listed on reaching T peers: what a network chooses to list changes nothing.
func (r *run) findLoud(order []uint32) map[history.ItemID]Time {
	if !r.underTrueJunk() {
		return nil
	}
	planned := float64(r.Header.PlannedListings) * levelDecay.Seconds() * float64(r.threshold) / float64(len(r.eras[0].honest))
	loudUntil, gatherings := map[history.ItemID]Time{}, map[history.ItemID]*gathering{}
	ls := make(levels, r.Header.Nodes)
	for _, i := range order {
		o := r.Offers[i]
		if gatherings[o.Item] == nil && r.recipients(o.Item) >= r.threshold {
			gatherings[o.Item] = new(gathering)
		}
		g := gatherings[o.Item]
		if g == nil || g.covered {
			continue
		}
		g.add(r.inSample(o.Item, o.To), r.liar)
		if len(g.honest) >= r.threshold {
			_, mean := ls.quietest(g.honest, r.threshold, o.At)
			if g.covered = mean < 2*planned; !g.covered {
				loudUntil[o.Item] = forever
			} else if loudUntil[o.Item] == forever {
				loudUntil[o.Item] = o.At
			}
		}
		if len(g.all) >= r.threshold && !g.charged {
			quiet, _ := ls.quietest(g.all, r.threshold, o.At)
			ls.charge(quiet, o.At)
			g.charged = true
		}
	}
	return loudUntil
}

func (g *gathering) add(peers []int, liar []bool) {
	for _, p := range peers {
		if slices.Contains(g.all, p) {
			continue
		}
		if g.all = append(g.all, p); !liar[p] {
			g.honest = append(g.honest, p)
		}
	}
}

// junkListed counts the items that an honest peer listed, and that none was offered or given.
func (r *run) junkListed() int {
	toHonest := func(offer uint32) bool {
		return slices.ContainsFunc(r.Offers[offer].To, func(p int) bool { return !r.liar[p] })
	}
	junk := map[history.ItemID]bool{}
	for _, s := range r.showings() {
		if !slices.ContainsFunc(r.offers.of(s.Item), toHonest) && len(r.acceptances(s.Item)) == 0 {
			junk[s.Item] = true
		}
	}
	return len(junk)
}
