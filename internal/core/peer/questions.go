//go:build !streams

package peer

// This file answers clients about the peer's own reports, and asks committees for tallies.

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/inquiry"
	"tallyfold.org/tallyfold/internal/core/reporter"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Report returns the peer's report of an item that counts in an epoch: one that is saved, if it has several.
func (p *Peer) Report(item evidence.Item, epoch uint64) (best Report, found bool) {
	seats := p.seatsFor(epoch)
	for _, seat := range seats {
		for dated := epoch; dated > 0 && dated+rules.Hold > epoch; dated-- {
			state, has := p.term(seat.Rules.Roster.Version).reporter.State(item, dated)
			if shelved := slices.DeleteFunc(p.shelved(dated, store.Key(item)), evidence.Report.Renewed); !has && len(shelved) > 0 {
				state.Report, has = shelved[0], true
			}
			if retired := has && len(state.Report.Evidence) > 0 && seats[0].Rules.Roster.Version > seat.Rules.Roster.Version && seats[0].Rules.CheckAccepted(state.Report) != nil; !has || retired {
				continue
			}
			r := reportOf(seat.Rules, state, dated)
			if r.State == Saved {
				for other := rules.Before(dated, rules.Hold-1); other <= dated; other++ {
					r.PendingSources = append(r.PendingSources, p.term(r.RosterVersion).reporter.UnsavedSources(item, other)...)
				}
				return r, true
			}
			if len(r.Evidence) > 0 {
				p.term(r.RosterVersion).reporter.WantReceipt(r.Report)
			}
			if !found {
				best, found = r, true
			}
		}
	}
	if !found {
		return p.undatedReport(item, epoch)
	}
	return best, found
}

func reportOf(v *rules.Version, state reporter.State, dated uint64) Report {
	assigned := v.Assign(state.Report.Item)
	r := Report{Report: state.Report, State: Pending, Epoch: dated, RosterVersion: v.Roster.Version, CommitteeIndex: assigned.Home}
	if state.Receipt != nil {
		r.State, r.Receipt, r.CommitteeIndex = Saved, state.Receipt, state.Receipt.Committee
		r.Attempt, _ = assigned.Choice(r.CommitteeIndex)
	} else if state.Unsampled {
		r.State = Unsampled
	}
	r.Committee = v.Layout.Members(r.CommitteeIndex)
	return r
}

// seatsFor returns the seats whose committees may have reports that count in an epoch. The first is that of
// the version under which the epoch was counted: the one that governs it, unless that one spread too late.
func (p *Peer) seatsFor(epoch uint64) (seats []role.Seat) {
	if epoch+rules.Retain < p.feed.Standing.Epoch || epoch > p.now.Epoch+1 {
		return nil
	}
	governs, counted := p.rosters.At(epoch).Version, p.countedUnder(epoch)
	for _, seat := range slices.Backward(p.Seats()) {
		if version := seat.Rules.Roster.Version; version == counted {
			seats = slices.Insert(seats, 0, seat)
		} else if version <= governs {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (p *Peer) wasSeatedIn(epoch uint64) bool {
	t := p.term(p.countedUnder(epoch))
	return t != nil && t.seated() && (t.version() == 1 || epoch >= t.rules.Roster.FromEpoch)
}

// beforeJoining returns the open terms without a seat whose committees may have saved reports that count in an epoch.
// Nothing shows when the last holder or committee learned of the next version.
func (p *Peer) beforeJoining(epoch uint64) []*term {
	counted := p.countedUnder(epoch)
	return slices.DeleteFunc(slices.Clone(p.terms), func(t *term) bool { return t.seated() || t.version() > counted })
}

// reaches says whether the peer has so many vias into a term that liars are no likelier to be all of them than to hold a committee.
func (p *Peer) reaches(t *term) bool {
	return len(p.vias(t)) >= min(t.rules.Layout.Majority(0), t.rules.Roster.Len()/3+1)
}

// Tally is what an item's committees said of it, and SignedTally what one member did.
type (
	Tally       = inquiry.Tally
	SignedTally = inquiry.SignedTally
)

// AskTally starts a question that a later Effects.Tallies answers.
func (p *Peer) AskTally(now clock.Time, item evidence.Item, epoch uint64) (question uint64, err error) {
	p.advance(now)
	if p.feed.Standing.Epoch == 0 {
		return 0, ErrNoEpoch
	}
	seats := p.seatsFor(epoch)
	if len(seats) == 0 || epoch == 0 {
		return 0, ErrEpochGone
	}
	// A newcomer has only detours to the committees of earlier versions. It does not rest a whole epoch's reports on those.
	earlier := p.beforeJoining(epoch)
	if first := max(1, rules.Before(epoch, rules.Hold-1)); !p.wasSeatedIn(epoch) || !p.wasSeatedIn(first) || slices.ContainsFunc(earlier, func(t *term) bool { return !p.reaches(t) }) {
		return 0, fmt.Errorf("%w: this node has joined too lately to reach all who keep its reports; ask another", ErrEpochGone)
	}
	q := inquiry.Question{Nonce: p.random.Uint64(), Item: item}
	questions := p.inquiries.Ask(p.now, q, epoch, seats, p.heard)
	if questions == nil {
		return 0, fmt.Errorf("too many tallies are being asked for: %w", ErrOverloaded)
	}
	for _, t := range earlier {
		questions = append(questions, p.inquiries.AskUnder(q, p.self, t.rules, p.vias(t))...)
	}
	p.sendQuestions(questions)
	return q.Nonce, nil
}

func (p *Peer) sendQuestions(questions []wire.Message) {
	for _, m := range questions {
		if t := p.term(m.Version); t != nil {
			p.send(t, m)
		}
	}
}
