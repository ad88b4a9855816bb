package peer

// This file gives the peer's own sightings to the plane, and answers clients about them.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// newClaim signs with the key by which the plane's version knows the peer, or else with that of a version which has yet to begin.
func (p *Peer) newClaim(t *term, item evidence.Item, date time.Time) []byte {
	if p.counted.seated() {
		t = p.counted
	}
	return t.rules.NewClaim(t.seat.Key, item, p.self, date)
}

// holds says whether the peer has made a report of an item, dated in an epoch.
func (p *Peer) holds(item evidence.Item, epoch uint64) bool {
	return p.plane.Holds(item, epoch, func(evidence.Report) bool { return true })
}

// spool logs a true report, within the fixed rate. A repeat is free: otherwise a batch that
// was refused halfway, and is sent again, could spend the rate on its first half for ever.
func (p *Peer) spool(t *term, report evidence.Report) error {
	sameSource := func(r evidence.Report) bool { return r.Source() == report.Source() }
	if p.plane.Holds(report.Item, t.rules.EpochOf(report), sameSource) {
		return nil
	}
	if dated := t.rules.EpochOf(report); !p.plane.Keeps(dated) {
		return p.checkKept(dated)
	}
	return p.admit(func() bool { return p.keep(report) })
}

// spoolClaim signs and logs a claim that has waited for its date. It returns false if that must be tried again.
func (p *Peer) spoolClaim(item evidence.Item, date time.Time) bool {
	v, claim := p.counted.rules, evidence.Report{Item: item, Holder: p.self}
	dated := p.cfg.Genesis.EpochAt(date)
	if p.countsNoMore(dated) || !p.plane.Keeps(dated) || v.CheckAccepted(claim) != nil || p.holds(item, dated) {
		return true
	}
	// If the peer has been dropped, any key will do until it is back, and signs the claim anew.
	claim.Evidence = v.NewClaim(cmp.Or(p.counted.seat.Key, p.cfg.Keys[0]), item, p.self, date)
	return p.keep(claim)
}

func (p *Peer) countsNoMore(dated uint64) bool {
	return dated == 0 || dated+p.counted.rules.Reach()+rules.MaxLate <= p.now.Epoch
}

// checkKept refuses a late report for good, if it could still count but has no shelf left. Trying it again would hold up all behind it.
func (p *Peer) checkKept(dated uint64) error {
	if p.plane.Keeps(dated) || p.countsNoMore(dated) {
		return nil
	}
	return fmt.Errorf("it came in epoch %d, whose reports have left the window, and this node has had to drop them for lack of room", dated)
}

// keep logs a report. It is sent unless it is outside the sample, or its ticket is twice too high for a proof of a count that is already listed.
func (p *Peer) keep(r evidence.Report) bool {
	v := p.counted.rules
	listed := p.feed.List.Had(r.Item, v.EpochOf(r)+1)
	superfluous := r.Ticket().Fraction()*float64(listed) > float64(2*v.Roster.Sizes.Sample)
	marks := lo.Ternary(v.Sampled(r) && !superfluous, plane.ToKeepers, 0)
	if p.room.wasRefused(r.Item) {
		marks |= plane.Slow
	}
	return p.plane.Observe(p.now, r, marks)
}

// stuffed says whether the peer keeps as much mail as it may.
func (p *Peer) stuffed() bool {
	return len(p.undated.has) >= params.MaxUndated || p.plane.Full()
}

// Hasten has an item's reports ask for their receipts at once.
func (p *Peer) Hasten(item evidence.Item) {
	p.alert()
	p.plane.Hasten(item)
}

// isAskable says whether clients may still ask about an epoch.
func (p *Peer) isAskable(epoch uint64) bool {
	return epoch > 0 && epoch+rules.Retain >= p.feed.Standing.Epoch && epoch <= p.now.Epoch+1
}

// Report returns the peer's report of an item that is held in an epoch: one that is saved, if it has several.
func (p *Peer) Report(item evidence.Item, epoch uint64) (Report, bool) {
	var held []Report
	governs := p.rulesOf(max(p.counted.version(), p.rosters.At(epoch).Version)) // It may have retired a source.
	for dated := epoch; p.isAskable(epoch) && dated > 0 && dated+rules.Hold > epoch; dated-- {
		for _, h := range p.plane.Own(item, dated) {
			if governs.CheckAccepted(h.Report) == nil {
				held = append(held, p.reportOf(h, dated))
			}
		}
	}
	if len(held) == 0 {
		return p.undatedReport(item, epoch)
	}
	best := lo.FindOrElse(held, held[0], func(r Report) bool { return r.State == Saved })
	for _, r := range held {
		if best.State == Saved && r.State == Pending && r.Epoch <= best.Epoch && item.Scheme() == evidence.Stamp {
			best.PendingSources = append(best.PendingSources, r.Source())
		}
	}
	return best, true
}

func (p *Peer) reportOf(h plane.Holding, dated uint64) Report {
	v := p.rulesOf(h.Version)
	if v == nil { // Without its roster a receipt shows nothing.
		v, h.Receipt = p.counted.rules, nil
	}
	r := pendingReport(v, h.Report, dated)
	if h.Receipt != nil {
		r.State, r.Receipt, r.CommitteeIndex = Saved, h.Receipt, h.Receipt.Committee
		r.Attempt, _ = v.Assign(h.Item).Choice(r.CommitteeIndex)
		r.Committee = v.Layout.Members(r.CommitteeIndex)
	} else if !h.Sent {
		r.State = Unsampled
	}
	return r
}

// Tally is what an item's committees said of it, and SignedTally what one member did.
type (
	Tally       = plane.Tally
	SignedTally = plane.SignedTally
)

// AskTally starts a question that a later Effects.Tallies answers.
func (p *Peer) AskTally(now clock.Time, item evidence.Item, epoch uint64) (question uint64, err error) {
	p.advance(now)
	switch {
	case p.feed.Standing.Epoch == 0:
		return 0, ErrNoEpoch
	case !p.isAskable(epoch):
		return 0, ErrEpochGone
	case !p.counted.seated():
		return 0, fmt.Errorf("%w: this node is no member yet, or no longer; ask another", ErrEpochGone)
	}
	p.alert()
	question, ok := p.plane.Inquire(p.now, item, epoch)
	if !ok {
		return 0, fmt.Errorf("too many tallies are being asked for: %w", ErrOverloaded)
	}
	return question, nil
}
