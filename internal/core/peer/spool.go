//go:build !streams

package peer

// This file gives the peer's own sightings to its reporters.

import (
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// holds says whether the peer has made a report of an item, dated in an epoch.
func (p *Peer) holds(t *term, item evidence.Item, epoch uint64) bool {
	return t.reporter.Has(item, epoch)
}

// spoolExpired logs a true stamp that no longer counts in the present epoch.
func (p *Peer) spoolExpired(stamp evidence.Report, dated uint64) error {
	if own := p.term(p.rosters.At(dated).Version); p.keeps(dated) && own != nil && own.seated() && own.rules.CheckEvidence(stamp) == nil {
		return p.spool(own, stamp)
	}
	return p.admit(func() bool { return p.late.Push(wire.Period{}, 0, []evidence.Report{stamp}) })
}

// spoolStamp logs a true stamp.
func (p *Peer) spoolStamp(t *term, report evidence.Report) error {
	if err := p.spool(t, report); err != nil {
		return err
	}
	// The epoch of a late stamp's date may be counted under an earlier version.
	own := p.term(p.rosters.At(t.rules.EpochOf(report)).Version)
	if own != t && own != nil && own.seated() && own.rules.CheckEvidence(report) == nil && !own.reporter.TakeOwn(report) {
		return errDiskIsBehind
	}
	return nil
}

// Hasten has an item's reports ask for their receipts from the first try on.
func (p *Peer) Hasten(item evidence.Item) {
	for t := range p.seatedTerms {
		t.reporter.Hasten(item)
	}
}

// spool logs a true report, within the fixed rate. A repeat is free: otherwise a batch that
// was refused halfway, and is sent again, could spend the rate on its first half for ever.
func (p *Peer) spool(t *term, report evidence.Report) error {
	if t.reporter.Repeats(report) {
		return nil
	}
	take := t.reporter.TakeOwn
	if p.refusals.passes(report.Item) {
		take = t.reporter.TakeExpress
	}
	return p.admit(func() bool { return take(report) })
}

// spoolClaim signs and logs a claim that has waited for its date. It returns false if that must be tried again.
func (p *Peer) spoolClaim(item evidence.Item, date time.Time) bool {
	epoch, report := p.cfg.Genesis.EpochAt(date), evidence.Report{Item: item, Holder: p.self}
	switch version := p.rosters.At(epoch).Version; {
	case p.keeps(epoch) && p.open(version).seated():
		if t := p.term(version); t.rules.CheckAccepted(report) == nil && !t.reporter.Has(item, epoch) {
			if report.Evidence = t.rules.NewClaim(t.seat.Key, item, p.self, date); !t.reporter.TakeOwn(report) {
				return false
			}
		}
	case epoch > 0: // Its epoch is gone, or the peer had been dropped by then. Any key will do until it is renewed.
		report.Evidence = evidence.NewClaim(p.cfg.Network, p.cfg.Keys[0], item.Fingerprint(), p.self, date)
		if !p.late.Push(wire.Period{}, 0, []evidence.Report{report}) {
			return false
		}
	}
	return true
}

func (p *Peer) newClaim(t *term, item evidence.Item, date time.Time) []byte {
	return t.rules.NewClaim(t.seat.Key, item, p.self, date)
}
