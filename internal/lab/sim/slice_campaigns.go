package sim

// This file has the campaigns that are not audited, and the stand-ins as their provers.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A campaign is an item, and how its reports reach its home.
type campaign struct {
	item          evidence.Item
	reports       int
	began, length time.Duration
	ramp          bool
	// proved has the reports of the last proof.
	proved []evidence.Report
}

// at returns when so many of its reports have come.
func (c *campaign) at(reports int) time.Duration {
	through := float64(reports) / float64(c.reports)
	return c.began + time.Duration(lo.Ternary(c.ramp, math.Sqrt(through), through)*float64(c.length))
}

// by is the inverse of at.
func (c *campaign) by(now time.Duration) int {
	if now >= c.began+c.length {
		return c.reports
	}
	through := float64(now-c.began) / float64(c.length)
	return int(lo.Ternary(c.ramp, through*through, through) * float64(c.reports))
}

// startCampaigns begins the whole network's. By default they are the roster's planned listings, each at once, in sizes by Zipf's law.
func (s *slice) startCampaigns() {
	sizes := s.rules.Roster.Sizes
	if !s.Traced {
		s.atRate(float64(sizes.PlannedListings), func() {
			s.begin(&campaign{reports: int(min(float64(sizes.Need)/s.random.Float64(), float64(s.Nodes)/4*s.rules.Rate()))})
		})
		return
	}
	audiences := workload.AudiencesOf(s.Nodes, sizes)
	s.atRate(audiences.PerSecond(float64(sizes.PlannedMail)), func() {
		holders, _ := audiences.Draw(s.random)
		seconds, ramp := workload.Spread(s.random, min(s.Epoch, s.For).Seconds())
		s.begin(&campaign{reports: s.about(float64(holders) * s.rules.Rate()), length: time.Duration(seconds * float64(time.Second)), ramp: ramp})
	})
}

// begin has a campaign reported to its keepers, if those are loaded, and otherwise proved by stand-ins. Liars bury half.
func (s *slice) begin(c *campaign) {
	loaded := func(committee int) bool { return slices.Contains(s.loaded, committee) }
	c.began, c.reports = s.now, min(c.reports, s.honestStandIns)
	c.item = s.itemWhere(oneOf(s.world, plain, buried), func(a rules.Assignment) bool { return loaded(a.Home) || !s.runs[a.Home] })
	assigned := s.rules.Assign(c.item)
	listed := c.reports >= s.rules.Roster.Sizes.Need
	if c.item.Fingerprint()[0] == buried && listed {
		s.bury(c.item)
	}
	if s.keptByLoaded(assigned) {
		holders := s.draw(c.reports, isAnyone)
		s.random.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
		for i, holder := range holders {
			s.after(c.at(i+1)-s.now, func() { s.single(s.stamp(c.item, holder, s.rules.Rate()), loaded(assigned.Home)) })
		}
	}
	if listed && !loaded(assigned.Home) {
		s.after(c.at(s.rules.Roster.Sizes.Need)-s.now, func() { s.proveFirst(c) })
	}
}

// proveFirst also plans the first recount, which waits a while for the item to stop growing.
func (s *slice) proveFirst(c *campaign) {
	if s.rules.Assign(c.item).Jury == 0 && s.Now() > warmUp && s.Now() < s.For {
		s.follow(c.item, 0).popularAt = s.now
	}
	s.proveWith(c, s.rules.Roster.Sizes.Need, 1)
	first := params.FirstRecount(s.Epoch)
	settled := c.began + c.length + params.Turn(s.Epoch) - s.now
	s.after(lo.Clamp(settled, first, first+2*params.BatchEvery(s.Epoch)), func() { s.recount(c) })
}

func (s *slice) recount(c *campaign) {
	sizes, reports := s.rules.Roster.Sizes, c.by(s.now)
	_, enough := s.rules.Count(min(reports, sizes.Sample), math.MaxUint32)
	listed := s.standIns.listed[c.item] > 0 || s.rules.Assign(c.item).Jury != 0
	if listed && (enough > len(c.proved) || reports > sizes.Sample) {
		s.proveWith(c, enough, min(1, float64(sizes.Sample)/float64(reports)))
	}
	if reports < c.reports {
		s.after(params.RecountEvery(s.Epoch), func() { s.recount(c) })
	}
}

// proveWith proves a campaign with so many reports, whose tickets are in the lowest share of the sample. It keeps what it can of the last proof.
func (s *slice) proveWith(c *campaign, reports int, share float64) {
	c.proved = slices.DeleteFunc(slices.Clone(c.proved), func(r evidence.Report) bool {
		return r.Ticket().Fraction() > share*s.rules.Rate() || !s.rules.Counts(s.rules.EpochOf(r), s.epoch())
	})
	c.proved = s.topUp(c.item, c.proved[:min(len(c.proved), reports-1)], reports, isHonest, share)
	s.prove(c.item, c.proved, false)
}

// topUp adds new holders' reports until there are so many, and puts all in a proof's order.
func (s *slice) topUp(item evidence.Item, reports []evidence.Report, total int, wanted func(*node) bool, share float64) []evidence.Report {
	had := lo.Keyify(lo.Map(reports, func(r evidence.Report, _ int) roster.ID { return r.Holder }))
	for _, holder := range s.draw(total-len(reports), func(n *node) bool { return wanted(n) && !lo.HasKey(had, n.id) }) {
		reports = append(reports, s.stamp(item, holder, share*s.rules.Rate()))
	}
	slices.SortFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
	return reports
}

// proveJunk has stand-ins prove an item that only liars hold, to the jury that runs.
func (s *slice) proveJunk(reports int, loud bool) {
	item := s.itemWhere(plain, func(a rules.Assignment) bool { return a.Jury == 0 && !s.runs[a.Home] })
	s.prove(item, s.topUp(item, nil, reports, isLiar, 1), loud)
}

// prove does as the provers of a committee do, until the item is listed. A jury of stand-ins needs only one try.
func (s *slice) prove(item evidence.Item, reports []evidence.Report, loud bool) {
	sizes, assigned := s.rules.Roster.Sizes, s.rules.Assign(item)
	proof, home := rules.Proof{Item: item, CountedIn: s.epoch(), HeardIn: s.epoch(), Reports: reports}, assigned.Home
	if assigned.Jury != 0 {
		if s.sendProof(home, proof, loud); slices.Contains(s.loaded, assigned.Committee(1)) {
			s.standIns.hear(s.rules.EntryOf(proof))
		}
		return
	}
	// The committee's ration sees one jury's share of its proofs, so it has that share of the allowance, and of the names.
	if s.rations[home] == nil {
		planned := 2 * float64(sizes.PlannedListings) / float64(s.rules.Layout.Committees()*sizes.Juries)
		s.rations[home] = flow.NewRation(planned, s.Nodes/sizes.Juries, sizes.Need, s.Epoch)
	}
	holders := lo.Map(reports, func(r evidence.Report, _ int) roster.ID { return r.Holder/roster.ID(3*sizes.Juries)*3 + r.Holder%3 })
	ration, count := s.rations[home], s.rules.EntryOf(proof).Count
	var try func(tries int)
	try = func(tries int) {
		if s.standIns.listed[item] >= count {
			return
		}
		if !loud { // A flood's share is for all its tries.
			s.after(s.retry(tries), func() { try(tries + 1) })
		}
		if first := tries == 1 && len(holders) == sizes.Need; first || loud || ration.Admits(s.now, ration.Price(s.now, holders)) {
			ration.Charge(s.now, holders)
			if s.sendProof(home, proof, loud); tries > 1 { // The twin has the reports too, and proves what stays unlisted.
				s.sendProof(assigned.Committee(1), proof, loud)
			}
		}
	}
	try(1)
}

// sendProof sends to those committees of the item's jury whose way meets one that runs.
func (s *slice) sendProof(home int, proof rules.Proof, loud bool) {
	layout, jury := s.rules.Layout, s.juriesOf(s.epoch())[s.rules.Assign(proof.Item).Jury]
	committees := lo.Filter(jury.Committees, func(to, _ int) bool { return s.runs[to] || s.passesLoaded(home, to) })
	if len(committees) == 0 {
		return
	}
	m := s.rules.Message(proof, s.epoch())
	m.Loud = loud
	// Provers know the holders of junk by their presence, and only offer it.
	first, junk := len(proof.Reports) == s.rules.Roster.Sizes.Need, s.nodes[proof.Reports[0].Holder].liar
	if junk || len(m.Body) > lo.Ternary(first, params.LongFirstBytes, params.LongBytes) {
		held := new(m)
		s.standIns.offered[proof.Item] = held
		s.after(s.retry(1), func() {
			if s.standIns.offered[proof.Item] == held {
				delete(s.standIns.offered, proof.Item)
			}
		})
		m = s.rules.OfferOf(proof, s.epoch())
	}
	m.Loud, m.Lazy = loud, !first
	for _, committee := range committees {
		for seat, juror := range layout.Members(committee) {
			member := layout.At(home, seat)
			s.standIns.carry(m.Along(seat, member, juror), member)
		}
	}
}

// judgeAsStandIn is a juror's part in what runs: it requests what is offered, and its jury lists what a running member proves.
func (r *standIns) judgeAsStandIn(m wire.Message) {
	if m.Kind == wire.Offer {
		if o, err := r.rules.ReadOffer(m); err == nil && r.listed[o.Item] < o.Count {
			request := wire.Message{Kind: wire.Request, Period: m.Period, Body: o.Item.Pack(nil), Loud: m.Loud}
			r.carry(request.Along(m.Path, m.To, m.Origin), m.To)
		}
		return
	}
	if r.nodes[m.Origin].standIn || r.nodes[m.To].liar {
		return
	}
	if proof, err := r.rules.ReadProof(m); err == nil && r.rules.Assign(proof.Item).Jury != 0 {
		if e := r.rules.EntryOf(proof); e.Count > r.heard[e.Item] && r.rules.VerifyProofs(proof)[0].Valid() {
			r.hear(e)
		}
	}
}

// hear gives an entry to its jury of stand-ins, for its next update.
func (r *standIns) hear(e rules.Entry) {
	jury := r.rules.Assign(e.Item).Jury
	r.heard[e.Item] = max(r.heard[e.Item], e.Count)
	r.dockets[jury] = append(slices.DeleteFunc(r.dockets[jury], func(old rules.Entry) bool { return old.Item == e.Item }), e)
}
