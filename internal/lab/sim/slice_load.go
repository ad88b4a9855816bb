package sim

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The first byte of a fingerprint says whether the liars bury it.
const (
	plain byte = iota
	buried
)

const (
	warmUp = 5 * time.Second // before the first audited campaign
	// auditEvery is how often a home gets an audited campaign. Much more, and its members would run out of shares.
	auditEvery = 6 * time.Second
	postEvery  = 200 * time.Millisecond // as package play gives a node its mail
	downFor    = 10 * time.Second
)

func (s *slice) newItem(mark byte) evidence.Item {
	item := [33]byte{byte(s.scheme), mark}
	binary.LittleEndian.PutUint64(item[2:], s.random.Uint64())
	return evidence.Item(item[:])
}

// itemWhere draws items until one is assigned as wanted.
func (s *slice) itemWhere(mark byte, wanted func(rules.Assignment) bool) evidence.Item {
	for {
		if item := s.newItem(mark); wanted(s.rules.Assign(item)) {
			return item
		}
	}
}

// beginsBuried says whether some bytes begin with a buried item.
func beginsBuried(body []byte) bool {
	const markAt = 2 // after the item's length and scheme
	return len(body) > markAt && body[markAt] == buried
}

// atRate does something at random moments, so many times a second.
func (s *slice) atRate(perSecond float64, do func()) {
	if perSecond > 0 {
		s.after(time.Duration(s.random.ExpFloat64()/perSecond*float64(time.Second)), func() {
			do()
			s.atRate(perSecond, do)
		})
	}
}

func (s *slice) startLoad() {
	sizes, liars := s.rules.Roster.Sizes, float64(s.Nodes)/3
	mail := float64(s.Nodes * sizes.PlannedMail)
	s.startFlood()
	switch s.Workload {
	case "failures":
		s.planFailures()
	case "junk":
		mail += liars * s.Junk
		s.atRate(liars*s.Junk/float64(sizes.Threshold()*sizes.Juries), func() { s.proveJunk(sizes.Need, false) })
	case "junk-aimed":
		s.aimJunk(liars * s.Junk * s.rules.Rate())
	}
	s.every(time.Millisecond, func() { s.singles(mail * s.rules.Rate() / 1000) })
	s.startCampaigns()
	for _, n := range s.running {
		if slices.Contains(s.loaded, s.committeeOf(n.id)) {
			s.feed(n)
		}
	}
	for _, home := range s.homes {
		for at := warmUp + s.between(0, auditEvery); at < s.For; at += auditEvery {
			s.after(at, func() { s.auditedCampaign(home, at < warmUp+auditEvery) })
		}
	}
	for at := warmUp; at < s.For; at += auditEvery {
		s.after(at, func() { s.campaign(s.target, s.draw(s.popular(), isHonest), s.between(0, 2*time.Second)) })
	}
}

// feed gives a running peer its relay's mail.
func (s *slice) feed(n *node) {
	var mail []history.Item
	s.atRate(float64(s.rules.Roster.Sizes.PlannedMail), func() { mail = append(mail, named(s.newItem(plain))) })
	s.after(s.between(0, postEvery), func() {
		s.every(postEvery, func() {
			s.post(n, mail)
			mail = nil
		})
	})
}

func named(item evidence.Item) history.Item {
	return history.Item{Scheme: item.Scheme().String(), Fingerprint: hex.EncodeToString(item.Fingerprint())}
}

func (s *slice) post(n *node, mail []history.Item) {
	if len(mail) > 0 {
		s.Go(func() { _, _ = n.Deliver(mail) }) // A peer that is down loses its mail.
	}
}

func isLiar(n *node) bool   { return n.liar }
func isHonest(n *node) bool { return !n.liar }
func isAnyone(*node) bool   { return true }

// draw returns so many stand-ins of some sort, in ascending order.
func (s *slice) draw(count int, wanted func(*node) bool) []roster.ID {
	drawn := map[roster.ID]bool{}
	for len(drawn) < count {
		if n := s.nodes[s.random.IntN(s.Nodes)]; n.standIn && wanted(n) {
			drawn[n.id] = true
		}
	}
	return slices.Sorted(maps.Keys(drawn))
}

// popular returns the fewest honest holders of an item that must be listed.
func (s *slice) popular() int {
	return int(math.Ceil(float64(s.Nodes) * 2 / 3 * float64(s.rules.Roster.Sizes.PopularPPM) / roster.Million))
}

// auditedCampaign is three times in four just popular, and otherwise just rare. If a home's first is rare it gets a popular one too, or a short run might judge none.
func (s *slice) auditedCampaign(home int, first bool) {
	holders := s.draw(s.popular(), isHonest)
	if s.chance(0.25) {
		if first {
			s.campaign(home, holders, s.between(0, 2*time.Second))
		}
		holders = s.draw(max(1, s.Nodes*s.rules.Roster.Sizes.RarePPM/roster.Million-1), isAnyone)
	}
	s.campaign(home, holders, s.between(0, 2*time.Second))
}

// campaign delivers an item that the liars bury, and whose home and jury run.
func (s *slice) campaign(home int, holders []roster.ID, length time.Duration) {
	item := s.itemWhere(buried, func(a rules.Assignment) bool { return a.Home == home && a.Jury == 0 })
	s.bury(item)
	c := s.follow(item, len(holders))
	if c.stranded = !s.canGather(holders, s.rules.Assign(item)); c.stranded {
		s.pathless++
	}
	for _, holder := range holders {
		if !s.nodes[holder].liar {
			c.honest++
		}
		s.after(s.between(0, length), func() {
			if c.delivered++; c.delivered == s.popular() {
				c.popularAt = s.now
			}
			r := s.stamp(item, holder, 1)
			if s.rules.Sampled(r) {
				c.reported[holder] = r
				s.standIns.noteAudited(r)
				s.report(r)
			}
		})
	}
}

// canGather says whether streams alone can bring the home or the twin all the reports of a buried item. With the
// default sizes that is false for under one item in 100,000, but with committees of 9 and three hops for one in twelve.
func (s *slice) canGather(holders []roster.ID, a rules.Assignment) bool {
	home, twin := a.Home, a.Committee(1)
	allReach := func(to int) bool {
		return !slices.ContainsFunc(holders, func(id roster.ID) bool { return !s.hasHonestPath(s.committeeOf(id), to) })
	}
	return s.hasHonestPath(twin, home) || allReach(home) || allReach(twin)
}

func (s *slice) hasHonestPath(from, to int) bool {
	for path := range s.rules.Layout.Paths() {
		if !slices.ContainsFunc(s.standIns.way(nil, from, to, path), func(id roster.ID) bool { return s.nodes[id].liar }) {
			return true
		}
	}
	return false
}

func (s *slice) bury(item evidence.Item) {
	s.den.Attack(trace.Line{Attack: trace.Bury, Item: named(item).Fingerprint, By: s.liars})
}

// planFailures adds every attack on committees and juries, a hot item, a restart of 5% of all peers, and a peer that is cut off.
func (s *slice) planFailures() {
	crews := [][]string{
		{trace.Inflate, trace.Stall, trace.Shout, trace.Creep},
		{trace.Deflate, trace.Hurry, trace.Whisper, trace.Preempt},
	}
	for i, id := range s.liars {
		for _, attack := range append(crews[i%len(crews)], trace.Drop, trace.Equivocate, trace.Spoil, trace.Tease, trace.Vouch) {
			s.den.Attack(trace.Line{Attack: attack, By: []int{id}})
		}
	}
	s.after(s.For/2, func() {
		s.campaign(s.target, s.draw(s.Nodes/2, isAnyone), time.Second)
		for _, n := range s.nodes {
			if s.chance(0.05) {
				s.bounce(n)
			}
		}
	})
	s.after(warmUp, func() {
		n := s.honest(s.target)[0]
		n.deaf, n.mute, s.cutAt = true, true, s.now
		s.after(downFor, func() { n.deaf, n.mute = false, false })
	})
}

func (s *slice) bounce(n *node) {
	if n.standIn {
		n.dark = true
		s.after(downFor, func() { n.dark = false })
		return
	}
	n.kill()
	s.after(downFor, func() { s.fail(n.start()) })
}
