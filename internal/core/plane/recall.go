package plane

// While earlier versions' rows are being dealt, a home recalls each item that gains a report. Its former keepers deal that item first.

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

type recaller struct {
	// recalls has the items that this tick asks each former keeper for.
	recalls  map[roster.ID][]evidence.Item
	recalled []recalled
}

// A recalled row is urgent if its item is not listed.
type recalled struct {
	table  *table
	name   Name
	urgent bool
}

// recallItem is for a report that is new to a member of its home, which now has so many of that item.
// Only the first few recall it, each from another former keeper. Those that are only being handed over do not.
func (p *Plane) recallItem(r evidence.Report, epoch uint64, ofItem int) {
	v := p.seat.Rules
	last := p.undealtTo
	if p.now.Epoch < v.Roster.FromEpoch+dealEpochs { // Others may have more to deal than this peer.
		last = max(last, v.Roster.FromEpoch-1)
	}
	if ofItem > p.seat.Sizes().Need || last < max(1, v.FirstCounted(epoch)) || r.Date().Before(v.Genesis.StartOf(v.Roster.FromEpoch).Add(-SealLife)) {
		return
	}
	for version := min(p.dealtUnder, p.version()-1); version < p.version(); version++ {
		if keepers := p.keepersOnPath(p.rulesOf(version), r.Item); len(keepers) > 0 {
			id := keepers[ofItem%len(keepers)]
			p.recalls[id] = append(p.recalls[id], r.Item)
		}
	}
}

// keepersOnPath returns those of an item's keepers under an earlier version who are now on this peer's path. What they deal comes that way.
func (p *Plane) keepersOnPath(former *rules.Version, item evidence.Item) (ids []roster.ID) {
	if former == nil {
		return nil
	}
	assigned := former.Assign(item)
	for choice := range min(rules.Keepers, assigned.Choices()) {
		committee := assigned.Committee(choice)
		for seat := range former.Layout.Size(committee) {
			id := former.Layout.At(committee, seat)
			if place, seated := p.seat.Rules.Layout.Place(id); seated && place.Seat == p.seat.Router.Place.Seat {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (p *Plane) sendRecalls() {
	for _, id := range slices.Sorted(maps.Keys(p.recalls)) {
		for items := range slices.Chunk(p.recalls[id], PageRows) {
			m := wire.Message{Kind: wire.Recall, Period: p.seat.Rules.Period(p.now.Epoch), Body: Items(items).Pack(), Lazy: p.busy()}
			p.out.Send(m.Along(p.seat.Router.Place.Seat, p.seat.Self, id))
		}
	}
	clear(p.recalls)
}

// takeRecall queues the rows that count. A liar who recalls everything changes only the order in which those are dealt.
func (p *Plane) takeRecall(m wire.Message) (work params.Work, honest bool) {
	items, err := ReadItems(m.Body)
	if err != nil || p.undealt() == nil {
		return 0, true // Only its origin may be to blame.
	}
	last := rules.Before(p.now.Epoch, 1)
	first := p.seat.Rules.FirstCounted(last)
	for _, item := range items {
		p.found = p.Shelves.Find(item, p.found[:0])
		work += params.Work(1+len(p.found)) * rowWork
		urgent := len(p.found) > 0 && p.Listed(item, last) == 0
		for _, place := range p.found {
			t := p.table(place.Epoch)
			if t == nil || t.epoch < first || t.epoch > p.undealtTo || len(p.recalled) == maxRecalled || !urgent && t.contents == nil { // No count is worth a load.
				continue
			}
			if report, intact := p.read(place.Epoch, place.At); intact {
				p.recalled = append(p.recalled, recalled{t, NameOf(report), urgent})
			}
		}
	}
	return work, true
}

// dealRecalled lets urgent rows overdraw the pace.
func (p *Plane) dealRecalled() {
	p.recalled = slices.DeleteFunc(p.recalled, func(c recalled) bool {
		if c.table.epoch < p.oldest {
			return true
		}
		if !p.open(c.table) || !p.mayDeal(0) && !(c.urgent && p.mayDeal(p.dealRate/max(1, p.yield)/2)) {
			return false
		}
		r := c.table.find(c.name)
		return r == nil || !isUndealt(r) || p.mark(c.table, r, r.marks)
	})
}

// Items is the body of a Recall.
type Items []evidence.Item

// Pack returns its wire form.
func (items Items) Pack() (b []byte) {
	for _, item := range items {
		b = item.Pack(b)
	}
	return b
}

// ReadItems is the inverse of Pack.
func ReadItems(body []byte) (items Items, err error) {
	in := wire.NewReader(body)
	for in.More() && len(items) < PageRows {
		items = append(items, evidence.ReadItem(in))
	}
	return items, in.End()
}
