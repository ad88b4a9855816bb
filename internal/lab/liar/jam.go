package liar

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// defaultJam and defaultPhantoms are the counts of orders that give none.
	defaultJam, defaultPhantoms = 100, 20_000
	// jamReports makes a bundle so short that half of them escape a member's spot check.
	jamReports = 128
	// jamTries is how often a bundle is sent, in case a spot check catches it.
	jamTries = 3
	// realNamesEvery is how many bundles go by for each whose holders are on the roster.
	realNamesEvery = 8
	// jamAge is how many epochs old a tally is when it is no longer proved, but the next still inherits from it.
	jamAge = 3
	// firstNobody is an id that no roster of the lab reaches.
	firstNobody = 1 << 20
)

// jam is one epoch's false bundles. They are offered, not sent, as a bundle that is fetched convicts nobody.
type jam struct {
	epoch   uint64 // of the tally that they go into
	bundles map[pull.ID][]byte
	ids     []byte
	offered map[roster.ID]bool
	// trigger names one more bundle, which has an old tally's junk proved all at once.
	trigger   []byte
	triggerAt time.Duration
}

// jam offers each honest mate the junk just after its turn to prove, so that all of it is there for the next.
func (l *Liar) jam(p *plot) {
	order := l.plan.jam
	if !l.does(trace.Jam) || order.Shared && p.Epoch <= jamAge {
		return
	}
	if p.jam == nil {
		p.jam = l.newJam(p, order)
	}
	j, editors := p.jam, p.Layout.Size(p.Desk())
	triggered := j.trigger != nil && l.now.Mono >= j.triggerAt
	for _, id := range p.honest {
		if !l.aimsAt(order, id) {
			continue
		}
		place, _ := p.Layout.Place(id)
		if !j.offered[id] && (p.Slot(l.now.Wall)-place.Seat)%editors == 0 {
			j.offered[id] = true
			l.offer(id, j.epoch, wire.Topic_TOPIC_BUNDLES, j.ids)
		}
		if triggered {
			l.offer(id, j.epoch+1, wire.Topic_TOPIC_BUNDLES, j.trigger)
		}
	}
	if triggered {
		j.trigger = nil
	}
}

func (l *Liar) newJam(p *plot, order trace.Line) *jam {
	j := &jam{epoch: p.Epoch, bundles: map[pull.ID][]byte{}, offered: map[roster.ID]bool{}}
	common := l.makeUp(p, firstNobody, 0, p.home())
	if order.Shared {
		j.epoch -= jamAge
		j.trigger = j.add(l.nobodies(common, j.epoch+1, 1))
		j.triggerAt = l.now.Mono + 6*time.Second + p.Genesis.Epoch/6
	}
	for n := range cmp.Or(order.Count, defaultJam) {
		if n%realNamesEvery == realNamesEvery-1 {
			j.ids = append(j.ids, j.add(l.realNames(p, j.epoch, n))...)
		} else {
			j.ids = append(j.ids, j.add(l.nobodies(common, j.epoch, jamReports))...)
		}
	}
	return j
}

// add makes a bundle, and returns its name.
func (j *jam) add(reports []evidence.Report) []byte {
	slices.SortStableFunc(reports, byHolder)
	b, err := bundle.Parse(evidence.PackAll(reports))
	if err != nil {
		panic(err) // The reports are ours, and in order.
	}
	id := pull.ID(b.Root[:])
	j.bundles[id] = b.Packed
	return id[:]
}

// nobodies returns reports of one item from holders that do not exist.
func (l *Liar) nobodies(item evidence.Item, epoch uint64, count int) (reports []evidence.Report) {
	for range count {
		holder := roster.ID(firstNobody + l.random.Uint32N(1<<27))
		reports = append(reports, evidence.Report{Item: item, Holder: holder, Evidence: l.counterfeit(l.cfg.Genesis.StartOf(epoch))})
	}
	return reports
}

// realNames returns the nth bundle's worth of made-up items, each forged for just enough real peers to list it.
func (l *Liar) realNames(p *plot, epoch uint64, n int) (reports []evidence.Report) {
	for len(reports) < jamReports {
		item := l.makeUp(p, firstNobody+1+uint64(l.self), n*jamReports+len(reports), anyCommittee)
		for _, holder := range p.Layout.Roster.IDs()[:p.Threshold] {
			reports = append(reports, evidence.Report{Item: item, Holder: holder, Evidence: l.counterfeit(l.cfg.Genesis.StartOf(epoch))})
		}
	}
	return reports
}

// serveJam gives a mate the junk that it asks for.
func (l *Liar) serveJam(to roster.ID, ask *wire.Offer) {
	p := l.plot(l.epoch())
	if p == nil || p.jam == nil {
		return
	}
	for ids := ask.Ids; len(ids) >= len(pull.ID{}); ids = ids[len(pull.ID{}):] {
		packed := p.jam.bundles[pull.ID(ids)]
		for try := 0; packed != nil && try < jamTries; try++ {
			l.blurt(to, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: ask.Epoch, Asked: true, Reports: packed}})
		}
	}
}

// haunt offers neighbours, once an epoch, a great many things that do not exist.
func (l *Liar) haunt(p *plot) {
	if !l.does(trace.Phantom) || p.haunted || l.now.Wall.Sub(p.Start()) < time.Second {
		return
	}
	p.haunted = true
	order := l.plan.phantom
	for _, id := range p.Office.Up() {
		if !l.aimsAt(order, id) {
			continue
		}
		l.offer(id, p.Epoch, wire.Topic_TOPIC_EDITIONS, l.junk(len(pull.ID{})*p.Slots()))
		if p.Router.IsMate(id) {
			l.offer(id, p.Epoch, wire.Topic_TOPIC_BUNDLES, l.junk(len(pull.ID{})*cmp.Or(order.Count, defaultPhantoms)))
		}
	}
}

// aimsAt says whether an order is aimed at a peer. One that names no victims is aimed at all.
func (l *Liar) aimsAt(order trace.Line, id roster.ID) bool {
	return l.deceives(id) && (order.Victims == nil || slices.Contains(order.Victims, int(id)))
}

func (l *Liar) offer(to roster.ID, epoch uint64, topic wire.Topic, ids []byte) {
	l.blurt(to, &wire.Message_Offer{Offer: &wire.Offer{Epoch: epoch, Topic: topic, Ids: ids}})
}

// blurt sends a message in a frame of its own, in this tick.
func (l *Liar) blurt(to roster.ID, k wire.Kind) {
	l.rushed = append(l.rushed, peer.Frame{To: to, Bytes: wire.Append(nil, wire.Encode(k))})
}
