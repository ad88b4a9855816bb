package tip

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// resendAfter is about how long a listing takes to come back.
	resendAfter = 1200 * time.Millisecond
	// maxSends leaves an item to its committee after that many.
	maxSends = 3
	// handover is how long before an epoch ends proofs go to the next jury too, since this one may not get to them.
	handover = 1500 * time.Millisecond
	// maxProving bounds the items that wait for their listing.
	maxProving = 1 << 10
)

type proving struct {
	item  evidence.Item
	due   time.Duration
	sends int
}

// Tick shares the items that are halfway, and proves those that are there. It is given the juries of this epoch and the next, or nil.
func (s *Spotter) Tick(sitting, next *jury.Jury) {
	s.rotate()
	slices.Sort(s.stirred)
	stirred := slices.Compact(s.stirred)
	s.share(stirred)
	for _, item := range stirred {
		waiting := slices.ContainsFunc(s.proving, func(p *proving) bool { return p.item == item })
		if !waiting && len(s.proving) < maxProving && len(s.tips(item)) >= s.threshold {
			s.proving = append(s.proving, &proving{item: item})
		}
	}
	s.stirred = nil

	juries := []*jury.Jury{sitting}
	if next != nil && next.Start().Sub(s.Now.Wall) < handover {
		juries = append(juries, next)
	}
	s.proving = slices.DeleteFunc(s.proving, func(p *proving) bool {
		if p.due > s.Now.Mono {
			return false
		}
		if p.sends == maxSends || s.listed(p.item) {
			return true
		}
		if s.Stalled() && (p.sends > 0 || s.Strained()) {
			return false
		}
		return !s.prove(p, juries)
	})
}

// share checks the items' new tips, and tells their other spotters.
func (s *Spotter) share(items []evidence.Item) {
	var reports []evidence.Report
	var slots []*slot
	for _, item := range items {
		tips := s.tips(item)
		if s.enough(tips) {
			continue
		}
		for _, tip := range tips {
			if tip.state == unchecked {
				reports, slots = append(reports, evidence.Report{Item: item, Holder: tip.holder, Evidence: tip.evidence[:]}), append(slots, tip)
			}
		}
	}
	haste := post.Now
	if s.Crowded() { // These make a third of a peer's frames.
		haste = post.Soon
	}
	for i, ok := range s.check(reports) {
		if !ok {
			slots[i].state = void
			s.router.Close(post.Flow{Origin: reports[i].Holder, Lane: int(slots[i].lane), Direct: slots[i].direct})
			continue
		}
		slots[i].state = checked
		message := wire.Encode(&wire.Message_Tips{Tips: reports[i].Pack(nil)})
		_, lanes := Spotters(s.router.Layout, reports[i].Item)
		for _, lane := range lanes {
			s.Office.Send(s.router.At(s.router.Home.Committee, lane), message, haste)
		}
	}
}

// prove sends each jury the proof that it can hear, and says whether there was any.
func (s *Spotter) prove(p *proving, juries []*jury.Jury) (sent bool) {
	for _, j := range juries {
		if j == nil || j.Router == nil {
			continue
		}
		made := proof.Proof{Item: p.item, CountedIn: j.Epoch}
		for _, tip := range s.tips(p.item) {
			if tip.state == checked && j.Rules.Live(tip.evidence[:]) {
				made.Reports = append(made.Reports, evidence.Report{Item: p.item, Holder: tip.holder, Evidence: tip.evidence[:]})
			}
		}
		if len(made.Reports) >= j.Threshold {
			if s.Suspended() { // The jury has all of a cut's items to list at once. Their counts can follow.
				made.Reports = made.Reports[:j.Threshold]
			}
			slices.SortFunc(made.Reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
			to := j.For(p.item)
			to.Submit(made.Pack(nil), true, j.Router.Pick(s.Random, to.Desk(), 1+2*p.sends)...)
			sent = true
		}
	}
	p.sends, p.due = p.sends+1, s.Now.Mono+s.Stretch(resendAfter, 6)
	return sent
}
