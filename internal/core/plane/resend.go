package plane

// This file sends each saved report again, by other ways than its streams take: rule 8.
// A receipt does not end delivery, since liars may have signed it, and be on all of the holder's paths.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type resender struct {
	// filling has the bundles that take more reports, and bundles all that have yet to leave.
	filling map[destination]*bundle
	bundles flow.Timers[*bundle]
	bundled int // reports
	pace    flow.Bucket
	// resumed says that what the last run may have left unsent has been bundled.
	resumed bool
}

type destination struct {
	epoch     uint64
	committee int
}

// ResendAfter is for how long a bundle fills. A stranded item's listing waits for that, so a long epoch does not lengthen it.
func ResendAfter(epoch time.Duration) time.Duration { return min(epoch/2, 10*time.Second) }

// A bundle waits, so that its reports share their messages.
type bundle struct {
	destination
	reports []savedReport
}

type savedReport struct {
	evidence.Report
	signatures []rules.Signature // of its receipt
	copies     int               // that are yet to be sent
}

// Copies returns by how many ways a saved report is sent to one of its committees. A receipt from elsewhere shows that
// liars may be on every path to the home, and each further hop makes another way less likely to be honest.
func Copies(hops int, toHome, signedByHome bool) int {
	if toHome && !signedByHome {
		return resends << max(0, hops-1)
	}
	return resends
}

func (r savedReport) signedBy(id roster.ID) bool {
	return slices.ContainsFunc(r.signatures, func(s rules.Signature) bool { return s.Member == id })
}

// planResend bundles a saved report for its home and its twin. One that is slow would make a flood larger.
func (p *Plane) planResend(t *table, r *row, receipt *rules.Receipt) {
	s := &p.resender
	home, twin, _ := r.places.unpack()
	if !p.seated() || home == p.committee || r.marks.has(Slow) || s.bundled >= maxBundled {
		return
	}
	report, intact := p.report(t, r)
	if !intact {
		return
	}
	if s.filling == nil {
		s.filling = map[destination]*bundle{}
	}
	for _, committee := range lo.Without([]int{home, twin}, p.committee) { // It serves all of its mates itself.
		to := destination{t.epoch, committee}
		b := s.filling[to]
		if b == nil || len(b.reports) == PageRows {
			b = &bundle{destination: to}
			s.filling[to] = b
			s.bundles.Set(p.now.Mono+p.now.Slow(ResendAfter(p.seat.EpochLength())), b)
		}
		b.reports = append(b.reports, savedReport{report, receipt.Signatures, Copies(p.seat.Sizes().Hops, committee == home, receipt.Committee == home)})
		s.bundled++
	}
}

// resumeResends is for a start. Bundles are not logged, and any that had yet to leave were of the last two shelves.
func (p *Plane) resumeResends() {
	last := p.tables[max(0, len(p.tables)-2):]
	if lo.CountBy(last, p.open) < len(last) {
		return
	}
	p.resender.resumed = true
	for _, t := range last {
		receipts := map[heldReceipt]*rules.Receipt{}
		for _, i := range t.own {
			r := t.find(t.row(int(i)).name)
			held, saved := t.receipts[r.name]
			if !saved || r.marks.has(earlier|Dealt) { // A new version gives it other paths.
				continue
			}
			if receipts[held] == nil {
				_, receipts[held] = p.readReceipt(t.epoch, held.at)
			}
			if receipts[held] != nil {
				p.planResend(t, r, receipts[held])
			}
		}
	}
}

// resend sends the bundles that are due, at the pace of the holder's allowance. A pressed peer puts that off.
func (p *Plane) resend() {
	s := &p.resender
	if !s.resumed {
		p.resumeResends()
	}
	rate := max(leastAllowance, rules.Keepers*allowanceFactor*p.seat.PlannedMail())
	s.pace.Resize(p.now.Mono, rate/max(1, p.now.Tempo), max(rate, PageRows))
	for p.now.Connected && !p.now.Pressed && s.bundles.Due(p.now.Mono) && s.pace.Tokens(p.now.Mono) > 0 {
		b := s.bundles.Pop()
		if s.filling[b.destination] == b {
			delete(s.filling, b.destination)
		}
		s.bundled -= len(b.reports)
		s.pace.Spend(p.now.Mono, float64(len(b.reports)))
		for again := false; len(b.reports) > 0; again = true {
			p.sendBundle(b, again)
			b.reports = slices.DeleteFunc(b.reports, func(r savedReport) bool { return r.copies <= 0 })
		}
	}
}

// sendBundle sends each report to a few members who did not sign its receipt. If all who did are liars, those hardly are.
// What has copies left is sent again, through other vias.
func (p *Plane) sendBundle(b *bundle, again bool) {
	layout, vias := p.seat.Rules.Layout, p.vias(b.committee)
	sent := make([]int, len(b.reports))
	for _, seat := range p.Random.Perm(min(layout.Size(b.committee), layout.Paths())) { // Only a member with a path takes an Ask.
		member, ask := layout.At(b.committee, seat), AskBody{Saved: true}
		m := wire.Message{Kind: wire.Ask, Period: p.seat.Rules.Period(b.epoch), Lazy: true}.Along(seat, p.seat.Self, member)
		switch l := p.links[member]; {
		case l != nil && l.onPath(): // It has had them by its stream.
			continue
		case p.seat.Router.IsNeighbour(member) && p.heard(member):
		case len(vias) > 0:
			onPath := slices.IndexFunc(vias, func(id roster.ID) bool { return layout.PlaceOf(id).Seat == seat }) // That saves a hop.
			m = m.Through(vias[lo.Ternary(onPath >= 0 && !again, onPath, seat%len(vias))])
		}
		for i, r := range b.reports {
			if sent[i] < resends && !r.signedBy(member) {
				ask.Reports = append(ask.Reports, r.Report)
				sent[i]++
			}
		}
		if len(ask.Reports) > 0 {
			m.Body = ask.Pack()
			p.out.Send(m)
		}
	}
	for i := range b.reports {
		b.reports[i].copies -= resends
	}
}

// keepsAlready says whether a report that is sent again needs nothing more of this member, as nearly all do.
func (p *Plane) keepsAlready(epoch uint64, r evidence.Report) bool {
	i, found := p.search(epoch)
	if !found || !p.open(p.tables[i]) {
		return false
	}
	known := p.tables[i].find(NameOf(r))
	return known != nil && known.marks.has(keeper)
}
