//go:build !streams

package sim

// This file has the stand-ins in the old counting plane: their reports, copies, probes and rounds.

import (
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// keepers has the audited reports.
type keepers struct{ byTerm map[uint64]evidence.Report }

func newKeepers() keepers { return keepers{map[uint64]evidence.Report{}} }

func (k keepers) noteAudited(r evidence.Report) { k.byTerm[rules.SumTerm(r)] = r }

// sessions is empty, since these messages need none.
type sessions struct{}

func (*standIns) beginStreams(e *standInEnd)               { e.sessions = sessions{} }
func (*standIns) tendStreams(*standInEnd)                  {}
func (*standIns) takeFromStream(*standInEnd, wire.Message) {}

func (r *standIns) isBuried(m wire.Message) bool {
	if m.Kind == wire.Probe || m.Kind == wire.Missing {
		if m.Kind == wire.Missing {
			m.Body = rules.ReadMissing(m.Body).Terms
		}
		return slices.ContainsFunc(slices.Collect(rules.Terms(m.Body)), func(term uint64) bool {
			report, audited := r.byTerm[term]
			return audited && report.Item.Fingerprint()[0] == buried
		})
	}
	ofItems := m.Kind != wire.Receipt && m.Kind != wire.Question && m.Kind != wire.Answer
	return ofItems && beginsBuried(m.Body)
}

func (r *standIns) hasNoForgery(m wire.Message) bool {
	if !m.Kind.In(wire.Reports, wire.Retries, wire.Copies) {
		return true
	}
	reports, err := evidence.Unpack(m.Body)
	return err == nil && r.rules.CheckCounted(m.Epoch, reports) == nil
}

// carriedAs returns the kind whose queue a carrier has a message wait in.
func carriedAs(kind wire.Kind) wire.Kind {
	if kind.In(wire.Receipt, wire.Probe, wire.Missing, wire.Offer, wire.Request) {
		return params.Carried
	}
	return kind
}

func (r *standIns) arriveToCount(m wire.Message) {
	switch m.Kind {
	case wire.Missing:
		for term := range rules.Terms(rules.ReadMissing(m.Body).Terms) {
			if report, audited := r.byTerm[term]; audited && report.Holder == m.To {
				copies := wire.Message{Kind: wire.Copies, Period: m.Period, Via: m.Via, Detoured: m.Detoured, Body: report.Pack(nil)}
				r.carry(copies.Along(m.Path, m.To, m.Origin), m.To)
			}
		}
	case wire.Reports, wire.Retries:
		reports, _ := evidence.Unpack(m.Body)
		for _, report := range reports {
			if home := r.rules.Assign(report.Item).Home; home != r.committeeOf(m.To) { // A fallback passes it home, and gives no receipt.
				copies := wire.Message{Kind: wire.Copies, Period: m.Period, Body: report.Pack(nil)}
				r.carry(copies.Along(m.Path, m.To, r.rules.Layout.At(home, m.Path)), m.To)
			} else if digest := report.Digest(); !r.batched[digest] && report.Holder == m.Origin {
				r.batched[digest] = true
				// A member batches it in its turn, and waits for signatures.
				wait := r.between(0, params.Turn(sliceEpoch)) + 8*params.Tick
				r.after(wait, func() { r.giveReceipt(m, report) })
			}
		}
	}
}

func (r *standIns) giveReceipt(came wire.Message, report evidence.Report) {
	delete(r.batched, report.Digest())
	batch, _ := rules.NewBatch([]evidence.Report{report})
	r.sendReceipt(came, batch)
}

func (r *standIns) sendJunk(liar roster.ID, path int, reports []evidence.Report) {
	m := wire.Message{Kind: wire.Reports, Period: r.rules.Period(r.epoch()), Body: evidence.PackAll(reports)}
	r.carry(m.Along(path, liar, r.rules.Layout.At(r.target, path)), liar)
}

// single sends a report whose way to its home, or else to its twin, passes a loaded committee.
func (s *slice) single(r evidence.Report, toHome bool) {
	assigned := s.rules.Assign(r.Item)
	if toHome {
		s.report(r)
		s.visit(r.Holder, assigned.Home)
		return
	}
	s.spreadReport(wire.Copies, r, assigned.Committee(1), s.random.IntN(s.rules.Layout.Paths()))
	s.visit(r.Holder, assigned.Committee(1))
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
