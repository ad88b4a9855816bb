package sim

// This file has the stand-ins as holders, and the mail that they only pass on.

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// singles draws the whole network's reports for a moment, and sends what passes a loaded committee.
func (s *slice) singles(expected float64) {
	for range s.about(expected) {
		holder, item := roster.ID(s.random.IntN(s.Nodes)), s.newItem(plain)
		from, assigned := s.committeeOf(holder), s.rules.Assign(item)
		toHome, toTwin := s.passesLoaded(from, assigned.Home), s.passesLoaded(from, assigned.Committee(1))
		switch {
		case !toHome && !toTwin, slices.Contains(s.loaded, from): // Those are fed.
		case s.Traced && s.keptByLoaded(assigned) && s.chance(workload.CampaignShare): // Campaigns bring those.
		case s.runs[from]:
			s.post(s.nodes[holder], []history.Item{named(item)})
		default:
			s.single(s.stamp(item, holder, s.rules.Rate()), toHome)
		}
	}
}

func (s *slice) keptByLoaded(a rules.Assignment) bool {
	return slices.Contains(s.loaded, a.Home) || slices.Contains(s.loaded, a.Committee(1))
}

// about rounds up or down by chance, so as to be right on average.
func (s *slice) about(x float64) int { return int(x + s.random.Float64()) }

func (s *slice) passesLoaded(at, to int) bool {
	for at != to && !slices.Contains(s.loaded, at) {
		at = s.rules.Layout.Toward(at, to)
	}
	return slices.Contains(s.loaded, at)
}

// stamp returns a true report, with a ticket among the lowest share of all. That of a claim is the holder's own.
func (s *slice) stamp(item evidence.Item, holder roster.ID, share float64) evidence.Report {
	terms := evidence.Terms{Date: s.wall(), Ticket: evidence.Ticket(s.random.Float64() * (share*math.MaxUint32 - 1))}
	if s.scheme == evidence.Claim {
		s.draws.wanted = &terms.Ticket
		defer func() { s.draws.wanted = nil }()
		return evidence.Report{Item: item, Holder: holder, Evidence: s.rules.NewClaim(s.founded.Keys[holder], item, holder, terms.Date)}
	}
	return evidence.Report{Item: item, Holder: holder, Evidence: terms.Sign(s.signer, s.founded.Source, evidence.Stamp, item.Fingerprint(), holder)}
}

func (s *slice) retry(tries int) time.Duration {
	return params.Retry(s.Epoch, s.rules.Layout.Hops(), s.roundTrip(), tries)
}

// roundTrip is about what a node would measure.
func (s *slice) roundTrip() time.Duration {
	if s.Calm {
		return 2 * params.Tick
	}
	return 3 * params.Tick
}
