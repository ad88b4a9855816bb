package sim

// This file has the stand-ins as holders: their reports, copies, probes and rounds.

import (
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// singles draws the whole network's reports for a moment, and sends what passes a loaded committee.
func (s *slice) singles(expected float64) {
	for range s.about(expected) {
		holder, item := roster.ID(s.random.IntN(s.Nodes)), s.newItem(plain)
		from, assigned := s.committeeOf(holder), s.rules.Assign(item)
		toHome, toTwin := s.passesLoaded(from, assigned.Home), s.passesLoaded(from, assigned.Committee(1))
		switch {
		case !toHome && !toTwin, slices.Contains(s.loaded, from): // Those are fed.
		case s.runs[from]:
			s.post(s.nodes[holder], []history.Item{named(item)})
		case toHome:
			s.report(s.stamp(item, holder, s.rules.Rate()))
			s.visit(holder, assigned.Home)
		default:
			s.spreadReport(wire.Copies, s.stamp(item, holder, s.rules.Rate()), assigned.Committee(1), s.random.IntN(s.rules.Layout.Paths()))
			s.visit(holder, assigned.Committee(1))
		}
	}
}

// about rounds up or down by chance, so as to be right on average.
func (s *slice) about(x float64) int { return int(x + s.random.Float64()) }

func (s *slice) passesLoaded(at, to int) bool {
	for at != to && !slices.Contains(s.loaded, at) {
		at = s.rules.Layout.Toward(at, to)
	}
	return slices.Contains(s.loaded, at)
}

// visit sends a keeper one report's share of all rounds, as they are once holders have had mail for three epochs.
// The sums are of the two earlier epochs and of nothing, so that none differs.
func (s *slice) visit(holder roster.ID, committee int) {
	layout := s.rules.Layout
	deposits, committees := rules.Keepers*float64(s.rules.Roster.Sizes.PlannedMail)*s.rules.Rate(), float64(layout.Committees())
	kept := -committees * math.Expm1(-deposits*(rules.Window+0.5)*sliceEpoch.Seconds()/committees)
	asked := min(layout.Size(committee), max(params.LeastAsked, params.RoundAsks/layout.Hops()/int(kept)))
	sums := rules.Sums{Ages: rules.AllAges &^ 1}.Pack()
	for range s.about(kept / params.RoundEvery(sliceEpoch).Seconds() / deposits) {
		s.after(s.between(0, warmUp), func() {
			first := s.random.IntN(layout.Size(committee))
			for i := range asked {
				path := (first + i) % layout.Size(committee)
				m := wire.Message{Kind: wire.Probe, Period: s.rules.Period(s.epoch()), Body: sums}.Along(path, holder, layout.At(committee, path))
				s.standIns.carry(m, holder)
				s.standIns.carry(m.Through(s.via(holder)), holder)
			}
		})
	}
}

// via returns one of a holder's neighbours in adjacent committees.
func (s *slice) via(holder roster.ID) roster.ID {
	own, _ := s.rules.Layout.Place(holder)
	return s.rules.Layout.At(oneOf(s.world, s.rules.Layout.Adjacent(own.Committee)...), own.Seat)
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

// A sentReport is a stand-in's, and has gone on the paths from first up to before next.
type sentReport struct {
	evidence.Report
	first, next, tries int
}

// report does as a reporter does, except that it remembers no failed committee.
func (s *slice) report(r evidence.Report) {
	sent, digest := &sentReport{Report: r, next: s.random.IntN(s.rules.Layout.Paths())}, r.Digest()
	s.standIns.awaiting[digest] = sent
	assigned := s.rules.Assign(r.Item)
	var try func(kind wire.Kind)
	try = func(kind wire.Kind) {
		if s.standIns.awaiting[digest] == nil {
			return
		}
		sent.first, sent.next, sent.tries = sent.next, sent.next+s.rules.Roster.Sizes.Paths-1, sent.tries+1
		if s.spreadReport(kind, r, assigned.Home, sent.first); sent.tries == 1 {
			s.spreadReport(wire.Copies, r, assigned.Committee(1), sent.first)
		} else {
			s.spreadReport(kind, r, assigned.Committee(1+(sent.tries-2)%(assigned.Choices()-1)), sent.first)
		}
		if sent.tries == 2 { // The fallback's receipt takes about so long.
			s.after(params.BatchEvery(sliceEpoch), func() {
				if s.standIns.awaiting[digest] != nil {
					s.detour(r, nil)
				}
			})
		}
		s.after(s.retry(sent.tries), func() { try(wire.Retries) })
	}
	try(wire.Reports)
	s.after(s.retry(1)*2/3+params.Heartbeat, func() { // It asks a few more members first.
		if own, _ := s.rules.Layout.Place(r.Holder); s.standIns.awaiting[digest] != nil {
			s.sendOn(wire.Retries, r, assigned.Home, own.Seat, own.Seat+1)
			s.sendOn(wire.Retries, r, assigned.Home, sent.next, sent.next+params.AskPaths-1)
			sent.next += params.AskPaths - 1
		}
	})
}

func (s *slice) retry(tries int) time.Duration {
	const roundTrip = 3 * params.Tick
	return params.Retry(sliceEpoch, s.rules.Layout.Hops(), roundTrip, tries)
}

// spreadReport sends one on its holder's own path, and on the usual number from the first on.
func (s *slice) spreadReport(kind wire.Kind, r evidence.Report, committee, first int) {
	own, _ := s.rules.Layout.Place(r.Holder)
	s.sendOn(kind, r, committee, own.Seat, own.Seat+1)
	s.sendOn(kind, r, committee, first, first+s.rules.Roster.Sizes.Paths-1)
}

// sendOn sends a stand-in's report to a committee on some paths, counted round in a circle.
func (s *slice) sendOn(kind wire.Kind, r evidence.Report, committee, first, next int) {
	layout := s.rules.Layout
	m := wire.Message{Kind: kind, Period: s.rules.Period(s.rules.EpochOf(r)), Body: r.Pack(nil)}
	if kind == wire.Probe {
		m.Body = rules.AppendTerm(nil, rules.SumTerm(r))
	}
	for i := first; i < next; i++ {
		path := i % layout.Paths()
		s.standIns.carry(m.Along(path, r.Holder, layout.At(committee, path)), r.Holder)
	}
}

func (r *standIns) takeReceipt(receipt rules.Receipt) {
	for _, digest := range receipt.Digests {
		sent := r.awaiting[digest]
		if sent == nil || receipt.Committee != r.rules.Assign(sent.Item).Home {
			continue
		}
		if c := r.byItem[sent.Item]; c != nil {
			if _, err := r.rules.VerifyReceipt(receipt); err != nil {
				return
			}
			c.saved = append(c.saved, sent.Holder)
		}
		delete(r.awaiting, digest)
		r.sendOn(wire.Probe, sent.Report, receipt.Committee, sent.next, sent.first+r.rules.Layout.Paths()-1)
		r.detour(sent.Report, receipt.Signatures)
	}
}

// detour probes those of a home's members that have not signed.
func (s *slice) detour(r evidence.Report, signatures []rules.Signature) {
	probe := wire.Message{Kind: wire.Probe, Period: s.rules.Period(s.rules.EpochOf(r)), Body: rules.AppendTerm(nil, rules.SumTerm(r))}
	for path, member := range s.rules.Layout.Members(s.rules.Assign(r.Item).Home) {
		if slices.ContainsFunc(signatures, func(signed rules.Signature) bool { return signed.Member == member }) {
			continue
		}
		for range params.Detours {
			s.standIns.carry(probe.Along(path, r.Holder, member).Through(s.via(r.Holder)), r.Holder)
		}
	}
}
