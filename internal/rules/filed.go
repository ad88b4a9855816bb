//go:build !streams

package rules

// This file says which reports are true where each is filed anew under every roster version. dated.go takes its place.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// seedOf returns the seed of a holder's draws. A newcomer knew this version's when it chose its key, and so has its own version's.
func (v *Version) seedOf(holder roster.ID) []byte {
	if joined := v.joinedIn(holder); joined != nil {
		return joined.Seed
	}
	return v.Roster.Seed
}

// NewClaim returns a holder's evidence of an item under this version.
func (v *Version) NewClaim(key *sig.PrivateKey, item evidence.Item, holder roster.ID, at time.Time) []byte {
	if v.DrawsTickets() {
		return evidence.NewDrawnClaim(v.Network, key, v.seedOf(holder), item.Fingerprint(), holder, at)
	}
	return evidence.NewClaim(v.Network, key, item.Fingerprint(), holder, at)
}

// hold makes some checks. Draws come last, as each costs as much as seven signatures.
func (v *Version) hold(checks []check) bool {
	signatures := make([]sig.Claim, len(checks))
	for i, c := range checks {
		if signatures[i] = c.signature; c.report.Renewed() {
			original, _ := v.Lately(c.report).signature(c.report.Original()) // renewer has checked all else of it.
			signatures = append(signatures, original)
		}
	}
	return v.Network.VerifyAll(signatures) && !slices.ContainsFunc(checks, func(c check) bool {
		r := c.report.Original()
		if !r.Drawn() {
			return false
		}
		key, _ := v.firstKey(v.SigningOf(r))
		return !r.DrawnBy(v.Network, key, v.seedOf(r.Holder))
	})
}

func (v *Version) signer(r evidence.Report) (key sig.PublicKey, err error) {
	if r.Renewed() {
		return v.renewer(r)
	}
	length, drawn := evidence.Bytes, r.Item.Scheme() == evidence.Claim && v.DrawsTickets()
	if drawn {
		length = evidence.DrawnBytes
	}
	if len(r.Evidence) != length {
		return key, fmt.Errorf("evidence is %d bytes, not %d", length, len(r.Evidence))
	}
	if r.Drawn() != drawn {
		return key, errors.New("a claim's first byte must say whether it is a drawn one")
	}
	if err := v.CheckAccepted(r); err != nil {
		return key, err
	}
	signing := v.SigningOf(r)
	_, enrolled := v.Layout.Place(r.Holder)
	if !enrolled || signing.Scheme == evidence.Claim { // A stamp needs no holder's key, which is seldom in the cache.
		key, enrolled = v.firstKey(signing)
	}
	if enrolled && signing.keyAhead() > 0 {
		key, enrolled = v.laterKey(signing)
	}
	if lost, overdue := v.overdue(signing); overdue || signing.Scheme == evidence.Claim && signing.Source == evidence.FormerMark {
		key, enrolled = lost.Key, overdue
	}
	switch {
	case !enrolled:
		return key, fmt.Errorf("peer %d is not on roster %d", r.Holder, v.Roster.Version)
	case signing.Dated < v.Roster.FirstDate(v.Genesis.Epoch) && !v.takesLate(signing.Dated):
		return key, fmt.Errorf("the evidence is too old to count under roster %d", v.Roster.Version)
	case r.Item.Scheme() == evidence.Claim:
		return key, nil
	}
	source, _ := v.Policy().Source(r.Source())
	return source, nil
}

// judging returns the rules for a proof's reports. A late proof's fresh ones may be from any time before the version.
// So may those of an open epoch before it, which renewals can bring.
func (v *Version) judging(p Proof) *Version {
	if !p.Late() && p.CountedIn >= v.Roster.FromEpoch {
		return v
	}
	return v.takingFrom(Before(p.CountedIn, Hold-1))
}

// Counts says whether a report that is dated in one epoch counts in another.
func (v *Version) Counts(dated, epoch uint64) bool { return dated <= epoch && epoch-dated <= v.Reach() }

// TicketOf returns the ticket by which a report is sampled and counted.
func (v *Version) TicketOf(r evidence.Report) evidence.Ticket { return r.Ticket() }

// RelayOf returns the id under which a holder's reports are counted.
func (v *Version) RelayOf(holder roster.ID) roster.ID { return v.Roster.LatestID(holder) }

func (v *Version) voices(p Proof) []voice {
	return lo.Map(p.Reports, func(r evidence.Report, _ int) voice { return voice{r.Holder, r.Ticket(), v.Fresh(r, p.CountedIn)} })
}

// checkReports returns why a proof may not have some of its reports.
func (v *Version) checkReports(p Proof) error {
	for i, r := range p.Reports {
		if i > 0 && r.Holder <= p.Reports[i-1].Holder {
			return errors.New("a proof's holders are repeated or out of order")
		}
	}
	if err := v.checkHolders(p); err != nil {
		return err
	}
	if p.Late() && len(v.StillProving(p)) < len(p.Reports) {
		return errors.New("a late proof has a claim under a key that has left the roster")
	}
	return nil
}

// checkHolders returns why a proof names a holder that the bar does not allow for, or one relay under two ids.
func (v *Version) checkHolders(p Proof) error {
	relays := p.Holders()
	for i, r := range p.Reports {
		if v.JoinedAfter(p.Item.Scheme(), r.Holder, p.CountedIn) {
			return errors.New("a proof has the claim of a peer that joined after its epoch")
		}
		if v.Roster.Former != nil && v.outlivesKey(v.SigningOf(r), p.CountedIn) {
			return errors.New("a proof has an old claim under a key that has left the roster")
		}
		relays[i] = v.Roster.LatestID(r.Holder)
	}
	if slices.Sort(relays); len(slices.Compact(relays)) < len(p.Reports) {
		return errors.New("a proof names one relay under two ids")
	}
	return nil
}
