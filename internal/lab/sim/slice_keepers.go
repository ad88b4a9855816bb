package sim

// This file has the stand-ins as holders and keepers in the counting plane of streams: their asks, receipts and testimonies.

import (
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// keepers is what stand-ins have on their shelves. They keep only the audited reports.
type keepers struct {
	audited map[plane.Name]evidence.Report
	kept    map[keeping]map[roster.ID]evidence.Report
	arrears map[[2]roster.ID]*arrears // by server and follower
}

type keeping struct {
	committee int
	item      evidence.Item
}

func newKeepers() keepers {
	return keepers{map[plane.Name]evidence.Report{}, map[keeping]map[roster.ID]evidence.Report{}, map[[2]roster.ID]*arrears{}}
}

func (k keepers) noteAudited(r evidence.Report) { k.audited[plane.NameOf(r)] = r }

// keep has a committee of stand-ins share a report that one of them will have after some time, and bind it for its home.
func (r *standIns) keep(b *bound, committee int, delay time.Duration) {
	if r.byItem[b.Item] == nil {
		return
	}
	r.after(delay, func() {
		at := keeping{committee, b.Item}
		if _, has := r.kept[at][b.Holder]; has {
			return
		}
		if r.kept[at] == nil {
			r.kept[at] = map[roster.ID]evidence.Report{}
		}
		r.kept[at][b.Holder] = b.Report
		r.spreadRow(b, plane.ToHome, committee)
		if len(r.kept[at]) == r.rules.Roster.Sizes.Need && !r.hasHonestPath(committee, b.choices[0]) {
			reports := slices.SortedFunc(maps.Values(r.kept[at]), rules.InProofOrder)
			r.after(params.BatchEvery(r.Epoch)/2, func() { r.proveAsKeeper(committee, reports, 1) })
		}
	})
}

// proveAsKeeper has a twin or a spare prove an item, if liars are on every path to its home.
// A real one proves whatever stays unlisted, but that would cover for a fault of the members that run.
func (r *standIns) proveAsKeeper(committee int, reports []evidence.Report, tries int) {
	if item := reports[0].Item; r.listed[item] == 0 {
		r.sendProof(committee, rules.Proof{Item: item, CountedIn: r.epoch(), Reports: reports}, false)
		r.after(r.retry(tries), func() { r.proveAsKeeper(committee, reports, tries+1) })
	}
}

// single sends a report whose way to its home, or else to its twin, passes a loaded committee.
func (s *slice) single(r evidence.Report, toHome bool) {
	if toHome {
		s.report(r)
	} else {
		s.standIns.spreadRow(s.standIns.bind(r), plane.ToTwin, s.committeeOf(r.Holder))
	}
}

// A sentReport is a stand-in's.
type sentReport = bound

// report does as a holder does, except that it remembers no good path, and never rests.
func (s *slice) report(r evidence.Report) {
	const laterPaths = 3
	b, layout := s.standIns.bind(r), s.rules.Layout
	s.standIns.awaiting[r.Digest()] = b
	s.standIns.spreadRow(b, plane.ToKeepers, s.committeeOf(r.Holder))
	m := wire.Message{Kind: wire.Ask, Period: s.rules.Period(s.rules.EpochOf(r)), Body: plane.AskBody{Reports: []evidence.Report{r}}.Pack()}
	var try func(tries, first, paths int)
	try = func(tries, first, paths int) {
		if s.standIns.awaiting[r.Digest()] == nil {
			return
		}
		committee := b.choices[max(0, tries-1)%len(b.choices)]
		for i := range paths {
			path := (first + i) % layout.Paths()
			ask := m.Along(path, r.Holder, layout.At(committee, path))
			if tries > 1 && i == 0 {
				ask = s.standIns.detour(m, r.Holder, committee)
			}
			s.standIns.carry(ask, r.Holder)
		}
		s.after(s.retry(1), func() { try(tries+1, s.random.IntN(layout.Paths()), laterPaths) })
	}
	try(0, layout.PlaceOf(r.Holder).Seat, 1)
}

// vias returns a holder's neighbours that are neither its mates nor in some committee.
func (r *standIns) vias(holder roster.ID, to int) []roster.ID {
	return slices.DeleteFunc(r.rules.Layout.Neighbours(holder), func(id roster.ID) bool {
		return r.committeeOf(id) == to || r.committeeOf(id) == r.committeeOf(holder)
	})
}

// detour sends an Ask through a random via, on that one's path.
func (r *standIns) detour(m wire.Message, holder roster.ID, to int) wire.Message {
	via := r.pick(r.vias(holder, to))
	path := r.rules.Layout.PlaceOf(via).Seat
	return m.Along(path, holder, r.rules.Layout.At(to, path)).Through(via)
}

func (r *standIns) pick(ids []roster.ID) roster.ID { return ids[r.random.IntN(len(ids))] }

// resend does as a holder does with a saved report.
func (r *standIns) resend(b *bound, receipt rules.Receipt) {
	m := wire.Message{Kind: wire.Ask, Period: r.rules.Period(receipt.Epoch), Lazy: true}
	m.Body = plane.AskBody{Saved: true, Reports: []evidence.Report{b.Report}}.Pack()
	for _, committee := range b.choices[:rules.Keepers] {
		members := slices.DeleteFunc(r.rules.Layout.Members(committee), func(id roster.ID) bool {
			return slices.ContainsFunc(receipt.Signatures, func(s rules.Signature) bool { return s.Member == id })
		})
		hops, home := r.rules.Roster.Sizes.Hops, b.choices[0]
		for round, left := plane.Copies(hops, false, true), plane.Copies(hops, committee == home, receipt.Committee == home); left > 0; left -= round {
			for _, i := range r.random.Perm(len(members))[:min(len(members), round)] {
				r.carry(m.Along(r.rules.Layout.PlaceOf(members[i]).Seat, b.Holder, members[i]).Through(r.pick(r.vias(b.Holder, committee))), b.Holder)
			}
		}
	}
}

// sendJunk has a liar give reports to one mate. Their keepers share them all the same.
func (r *standIns) sendJunk(liar roster.ID, path int, reports []evidence.Report) {
	for _, report := range reports {
		r.pass(r.bind(report), plane.ToHome, r.committeeOf(liar), path, 0)
	}
}

func (r *standIns) isBuried(m wire.Message) bool {
	switch m.Kind {
	case wire.Receipt, wire.Question, wire.Answer:
		return false
	case wire.Ask:
		return beginsBuried(m.Body[min(1, len(m.Body)):])
	}
	return beginsBuried(m.Body)
}

func (r *standIns) hasNoForgery(m wire.Message) bool {
	if m.Kind != wire.Ask {
		return true
	}
	ask, err := plane.ReadAsk(m.Body)
	return err == nil && !slices.Contains(r.rules.Truths(ask.Reports), false)
}

// carriedAs returns the kind whose queue a carrier has a message wait in.
func carriedAs(kind wire.Kind) wire.Kind {
	switch kind {
	case wire.Receipt, wire.Offer, wire.Request:
		return params.Carried
	}
	return kind
}

func (r *standIns) arriveToCount(m wire.Message) {
	switch m.Kind {
	case wire.Ask:
		ask, _ := plane.ReadAsk(m.Body)
		for _, report := range ask.Reports {
			if ask.Saved {
				r.keep(r.bind(report), r.committeeOf(m.To), 0)
			} else {
				r.seal(m, report)
			}
		}
	case wire.Question:
		if q, err := plane.ReadQuestion(m.Body); err == nil && !r.nodes[m.To].liar {
			r.testify(m, q)
		}
	}
}

// seal gives a receipt after the member's next seal has gathered its signatures.
func (r *standIns) seal(came wire.Message, report evidence.Report) {
	const sealEvery = 2 * time.Second
	b, committee, digest := r.bind(report), r.committeeOf(came.To), report.Digest()
	if r.batched[digest] || report.Holder != came.Origin || !slices.Contains(b.choices, committee) {
		return
	}
	r.batched[digest] = true
	wait := r.between(0, sealEvery)
	r.keep(b, committee, wait)
	r.after(wait+8*params.Tick, func() {
		delete(r.batched, digest)
		r.sendReceipt(came, plane.Batches(r.rules, committee, []evidence.Report{report})[0])
	})
}

func (r *standIns) takeReceipt(receipt rules.Receipt) {
	for _, digest := range receipt.Digests {
		sent := r.awaiting[digest]
		if sent == nil || !receipt.Saves(slices.Index(sent.choices, receipt.Committee), digest) {
			continue
		}
		if c := r.byItem[sent.Item]; c != nil {
			if _, err := r.rules.VerifyReceipt(receipt); err != nil {
				return
			}
			c.saved = append(c.saved, sent.Holder)
			r.after(plane.ResendAfter(r.Epoch), func() { r.resend(sent, receipt) })
		}
		delete(r.awaiting, digest)
	}
}

// testify answers for a member of a twin or a spare. Every audited item's home runs.
func (r *standIns) testify(came wire.Message, q plane.Question) {
	kept := r.kept[keeping{r.committeeOf(came.To), q.Item}]
	holders := slices.Sorted(maps.Keys(kept))
	a := plane.Answer{Question: q, Testimony: &plane.Testimony{Statement: r.statement(), Count: len(holders)}}
	a.Testimony.Holders = holders[:min(len(holders), params.MaxAnswerReports)]
	for some := range slices.Chunk(a.Testimony.Holders, params.MaxCarriedBytes/evidence.MaxReportBytes) {
		part := plane.Answer{Question: q}
		for _, id := range some {
			part.Reports = append(part.Reports, kept[id])
		}
		r.carry(came.Reply(wire.Answer, part.Pack()), came.To)
	}
	a.Signature = r.signer.Sign(r.founded.Keys[came.To], plane.TestimonyDomain, a.Testified(came.Period))
	r.carry(came.Reply(wire.Answer, a.Pack()), came.To)
}
