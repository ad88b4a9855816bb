//go:build !streams

package peer

// This file is the one way for mail that is late. Whatever has no receipt when its epoch closes joins
// the arrears, under whichever version, id or key it was taken. It leaves them as a renewal, which is a report
// of the present epoch like any other. So that is sent, probed for and saved, or else joins the arrears again.

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/arrears"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type late struct {
	*arrears.Queue
	renewals flow.Bucket
	// The files from sweptFrom on have the only copy of some report until sweptBy is synced.
	sweptFrom uint64
	sweptBy   Mark
}

// A ledger is the observations that the log has of one period, in their order.
type ledger struct {
	wire.Period
	held    int
	unsaved func(i int) (evidence.Report, bool)
}

// closed says whether an epoch's reports are no longer taken, and do not merely seem so by a wrong clock.
func (p *Peer) closed(epoch uint64) bool { return epoch+rules.Window < min(p.now.Epoch, p.present()) }

// unswept yields the closed ledgers that have yet to be looked through.
func (p *Peer) unswept(yield func(ledger) bool) {
	ledgers := slices.Clone(p.unseated)
	for t := range p.seatedTerms {
		ledgers = p.appendLedgers(ledgers, t)
	}
	for _, l := range ledgers {
		if p.closed(l.Epoch) && p.late.Taken(l.Period) < l.held && !yield(l) {
			return
		}
	}
}

func (p *Peer) appendLedgers(ledgers []ledger, t *term) []ledger {
	r := t.reporter
	for epoch := range r.Epochs {
		ledgers = append(ledgers, ledger{t.rules.Period(epoch), r.Held(epoch), func(i int) (evidence.Report, bool) { return r.Unsaved(epoch, i) }})
	}
	return ledgers
}

// unseatedLedgers returns those of the versions under which the start found the peer no seat. It may have had another id then.
func (p *Peer) unseatedLedgers() (ledgers []ledger) {
	byAge := func(a, b wire.Period) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Version, b.Version))
	}
	for _, period := range slices.SortedFunc(maps.Keys(p.unread), byAge) {
		observations, saved := []store.Ref(nil), map[[32]byte]bool{}
		for _, record := range p.unread[period] {
			if record.kind == wire.Observation {
				observations = append(observations, record.body)
			} else if record.kind == wire.Receipt {
				body, _ := p.disk.Read(period.Epoch, record.body)
				receipt, _ := rules.ReadReceipt(period.Epoch, body) // One that is lost saves nothing.
				for _, digest := range receipt.Digests {
					saved[digest] = true
				}
			}
		}
		ledgers = append(ledgers, ledger{period, len(observations), func(i int) (evidence.Report, bool) {
			reports := p.disk.Reports(period.Epoch, observations[i])
			if len(reports) != 1 {
				return evidence.Report{}, false
			}
			return reports[0], !saved[reports[0].Digest()]
		}})
	}
	return ledgers
}

// sweep moves a tick's worth of late reports to the arrears.
func (p *Peer) sweep() {
	if p.disk.Safe(p.late.sweptBy) {
		p.late.sweptFrom = 0
	}
	room := p.now.Budget(params.TickReports)
	for l := range p.unswept {
		next, reports := p.late.Taken(l.Period), []evidence.Report(nil)
		for ; next < l.held && room > 0; next, room = next+1, room-1 {
			if report, unsaved := l.unsaved(next); unsaved {
				reports = append(reports, report.Original())
			}
		}
		if p.late.Push(l.Period, next, reports) && len(reports) > 0 {
			p.late.sweptFrom, p.late.sweptBy = min(cmp.Or(p.late.sweptFrom, l.Epoch), l.Epoch), p.disk.Appended()
		}
		if room == 0 {
			return
		}
	}
}

// firstOwed returns the first epoch whose file has the only copy of some confirmed mail, or else a later one.
func (p *Peer) firstOwed(later uint64) uint64 {
	for epoch := range p.undated.files {
		later = min(later, epoch)
	}
	for l := range p.unswept {
		later = min(later, l.Epoch)
	}
	return p.late.Release(min(later, cmp.Or(p.late.sweptFrom, later)))
}

// renewArrears renews as many as the links, the pace and the receipts of earlier ones allow.
func (p *Peer) renewArrears() {
	t := p.due()
	report, waits := p.late.Front()
	if !waits || !t.seated() || !p.now.Connected || p.now.ClockIsWrong || p.now.Epoch > p.present()+keptEpochs {
		return
	}
	// Fresh mail has a deadline. So has a late report that no window keeps, while its committees still have the others of its epoch.
	rate, dated := min(p.now.Pace.PerSecond(), params.MailPerSecond), t.rules.EpochOf(report)
	if urgent := t.keeper == nil && dated >= p.calendar.oldest; !urgent && float64(p.heldBack()) > rate*params.ShortWait.Seconds() {
		rate *= params.SpareShare
	}
	renewals := &p.late.renewals
	renewals.Resize(p.now.Mono, rate, max(1, rate*params.LongTick.Seconds()))
	room := min(p.now.Budget(params.TickReports)/8, t.reporter.RenewalRoom(p.now), int(renewals.Tokens(p.now.Mono)))
	for ; waits && room > 0 && p.renew(t, report); room-- {
		renewals.Spend(p.now.Mono, 1)
		p.late.Pop()
		report, waits = p.late.Front()
	}
}

// renew files a late report under today's date. It returns false if that must be tried again.
func (p *Peer) renew(t *term, report evidence.Report) bool {
	dated := t.rules.EpochOf(report)
	if dated+rules.Hold > p.now.Epoch { // The clock has been put back.
		return false
	}
	own := report.Holder == p.self && t.rules.Lately(report).CheckEvidence(report) == nil
	if !own && report.Item.Scheme() == evidence.Claim && p.made(report) {
		report, own = p.claimAnew(t, report)
	}
	renewal := report.Renew(p.cfg.Network, t.seat.Key, p.now.Wall)
	switch {
	case own && t.rules.Renews(dated, p.now.Epoch) && !t.reporter.Repeats(renewal):
		return t.reporter.TakeOwn(renewal)
	// A stamp may name a former id, and an item has one renewal from each source in an epoch. Partners fetch such reports from the window.
	case t.keeper != nil && t.keeper.Keep(p.now, report):
		if !own && t.rules.CheckEvidence(renewal) == nil { // No receipt can reach a former id, but a proof needs a fresh report.
			p.sendCopies(t, renewal, t.rules.Layout.Paths())
		}
	case !t.reporter.Repeats(renewal):
		p.counts.expiredReports++
	}
	return true
}

// made says whether a claim is the peer's own, perhaps under a former id. The log may have been copied from another peer.
func (p *Peer) made(claim evidence.Report) bool {
	return claim.Holder == p.self || slices.ContainsFunc(p.cfg.Keys, func(key *sig.PrivateKey) bool {
		return p.cfg.Network.VerifyAll([]sig.Claim{claim.SignedBy(key.Public())})
	})
}

// claimAnew signs a claim with its own date, and the id, key and seed that a term asks for. It says whether the result is true.
func (p *Peer) claimAnew(t *term, claim evidence.Report) (evidence.Report, bool) {
	if key := p.privateKey(t.rules.HolderKey(p.self, t.rules.EpochOf(claim))); key != nil {
		claim.Holder, claim.Evidence = p.self, t.rules.NewClaim(key, claim.Item, p.self, claim.Date())
		_, isTrue := t.rules.Lately(claim).SignerOf(claim)
		return claim, isTrue
	}
	return claim, claim.Holder == p.self && t.rules.CheckEvidence(claim) == nil
}
