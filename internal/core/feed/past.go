package feed

// This file works out a head's past: that of its parent, and the updates which it covers besides.
//
// Invariant: whoever votes for a head can work out its parent's summaries, and has handed them to its owner. A parent is at most
// an epoch older, and sums up nothing from over two epochs before that. So no head leads to a summary that only liars have.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// summed is the name of an update's summary, and the bars by which that was made. Those become unknown if many versions come at once.
type summed struct {
	ref  rules.Ref
	bars [rules.Window + 1]int
}

func compareTimes(a, b *record) int {
	return cmp.Or(a.time.Compare(b.time), compareNames(a.name, b.name))
}

// newest returns the latest of some records that can be the parent of an epoch's heads, or nil.
func newest(records []*record, epoch uint64, fits func(*record) bool) (parent *record) {
	for _, r := range slices.Backward(records) {
		if r.past == nil || r.name.Epoch > epoch || r.name.Epoch+1 < epoch {
			continue
		}
		if (parent == nil || compareTimes(r, parent) > 0) && fits(r) {
			parent = r
		}
	}
	return parent
}

func (f *Feed) parentOf(head rules.Proposal) *record {
	return newest(f.named(head.Names), head.Epoch, (*record).whole)
}

// noteParent takes a whole head. The latest is offered however old it is, since the next proposer must name it.
func (f *Feed) noteParent(head *record) {
	f.parents = slices.DeleteFunc(f.parents, func(r *record) bool { return head.time.Sub(r.time) > params.Covered })
	if f.parents = append(f.parents, head); newest(f.parents, head.name.Epoch, (*record).whole) == head {
		f.offer(head)
	}
	if head.prompt {
		f.handOver(head)
	}
}

// additions returns the past of a whole head's parent, and the updates that the head adds to it.
func (f *Feed) additions(head rules.Proposal) (past []rules.Ref, added []*record) {
	parent := f.parentOf(head)
	if parent != nil {
		past = parent.past
	}
	return past, f.beyond(parent, head)
}

// beyond returns the updates that a head covers and its parent does not. It goes back in time from both
// until their ways have met, so it costs little however long the list is. Wrong clocks can make it return a few more.
func (f *Feed) beyond(parent *record, head rules.Proposal) (added []*record) {
	var ahead []*record // ascending
	isNew := map[*record]bool{}
	reach := func(names []rules.Name, fromNew bool) {
		for _, n := range names {
			if r := f.records[n]; r != nil && n.Epoch+rules.Retain > head.Epoch {
				wasNew, reached := isNew[r]
				if i, _ := slices.BinarySearchFunc(ahead, r, compareTimes); !reached {
					ahead = slices.Insert(ahead, i, r)
				}
				isNew[r] = fromNew && r != parent && (wasNew || !reached)
			}
		}
	}
	for reach(head.Names, true); slices.ContainsFunc(ahead, func(r *record) bool { return isNew[r] }); {
		r := ahead[len(ahead)-1]
		if ahead = ahead[:len(ahead)-1]; isNew[r] && !r.isHead() {
			added = append(added, r)
		}
		reach(r.names, isNew[r])
	}
	return added
}

func (f *Feed) refOf(r *record) rules.Ref {
	var now summed
	for age := range now.bars {
		now.bars[age] = f.List.Bars().Of(rules.Entry{CountedIn: rules.Before(r.name.Epoch, uint64(age)), Version: r.name.Version})
	}
	if r.summed != nil && r.summed.bars == now.bars {
		return r.summed.ref
	}
	if s := f.summaryOf(r); len(s.Notes) > 0 { // Otherwise the disk has damaged it.
		now.ref, r.summed = s.Ref(), &now
	}
	return now.ref
}

func (f *Feed) summaryOf(r *record) rules.Summary {
	p := rules.Proposal{Period: r.name.Period, Time: r.time, Entries: r.entries}
	if r.entries == nil || r.lean {
		p = f.read(r).Proposal
	}
	return rules.SummaryOf(p, f.List.Bars())
}

// handOver gives the owner a certified head's new summaries, once. If some of its updates have expired, the owner must fetch those.
func (f *Feed) handOver(r *record) {
	if f.owner.Summed == nil || r == nil || r.handedOver || r.past == nil || !f.confirms(r) {
		return
	}
	head := rules.Proposal{Period: r.name.Period, Jury: r.jury, Time: r.time, Names: r.names}
	parent, added := f.additions(head)
	summaries := lo.Map(added, func(u *record, _ int) rules.Summary { return f.summaryOf(u) })
	unnamed := lo.Map(summaries, func(s rules.Summary, _ int) rules.Summary { return s.Unnamed() }) // The log may have a head of protocol 7.
	for _, summaries := range [][]rules.Summary{summaries, unnamed} {
		past, made := rules.Sum(parent, lo.Map(summaries, func(s rules.Summary, _ int) rules.Ref { return s.Ref() }), r.time)
		if r.handedOver = slices.Equal(past, r.past); r.handedOver {
			if made != nil {
				f.owner.Summed(f.read(r), append(made, summaries...))
			}
			return
		}
	}
}

// Past returns what a head that Holds must give as its past.
// A closing head has none: former members can make one.
func (b Book) Past(head rules.Proposal) []rules.Ref {
	if head.Jury == rules.ClosingHead {
		return nil
	}
	parent, added := b.additions(head)
	past, _ := rules.Sum(parent, lo.Map(added, func(r *record, _ int) rules.Ref { return b.refOf(r) }), head.Time)
	return past
}

// Continues says whether a head that Holds has the right past, from a parent as late as any that has been held since some time.
// It insists on none that a later version has superseded, as others may dispute that.
func (b Book) Continues(since time.Duration, head rules.Proposal) bool {
	parent := b.parentOf(head)
	if parent == nil { // A break cannot be mended, so it is refused while there is any parent, however new.
		since = math.MaxInt64
	}
	owed := newest(b.parents, head.Epoch, func(r *record) bool {
		return b.due(r, head.Epoch, since) && !b.superseded(r.name.Period)
	})
	if owed != nil && (parent == nil || parent.time.Before(owed.time)) {
		return false
	}
	b.handOver(parent)
	return slices.Equal(head.Past, b.Past(head))
}
