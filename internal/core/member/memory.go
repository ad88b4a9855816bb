package member

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The most memory that each thing takes which liars can make a member keep.
const (
	reportBytes = 40
	strayBytes  = 80
	nameBytes   = 112 // of a batch
	entryBytes  = 48  // of a map in an index
	watchBytes  = 384 // with what the prover keeps
)

// Bytes returns the most memory that the member's reports take. The peer adds up its members', for role.Moment.
//
// From params.TightBytes on, each holder's room shrinks. A batch that the member has asked for must fit those rooms, and a mate pays
// dearly for pushing one that does not. So the rest is for holders who keep near the planned mail. At params.StoredBytes nothing more is stored, or signed.
func (m *Member) Bytes() int {
	bytes := nameBytes * m.Batches.Len()
	for _, x := range m.indexes {
		bytes += reportBytes*x.reports + strayBytes*x.strays + watchBytes*len(x.watched)
		bytes += entryBytes * (len(x.byPart) + len(x.sums) + len(x.guests))
	}
	return bytes
}

// leastRoom returns a holder's room while memory is tight. A third of the peers cannot then use up the rest: not in all
// the epochs that are open or kept, with a guest for each report, and with items that have just enough holders to be watched.
func leastRoom(peers int) int {
	const epochs, parts, dearestBytes = rules.Retain + rules.Hold + 1, 2.25, 200
	return 1 + int((params.StoredBytes-params.TightBytes)/(epochs*parts*2*dearestBytes*float64(peers)/3))
}

// excess returns how many of a batch's reports are new and beyond their holders' rooms, if memory is tight.
func (m *Member) excess(epoch uint64, b *rules.Batch) (reports int) {
	if !m.limits.tight {
		return 0
	}
	x := m.indexOf(epoch)
	for _, r := range b.Reports {
		if _, stored := x.get(store.Key(r.Item), r.Holder); !stored && !m.limits.hasRoom(x, m.partOf(r)) {
			reports++
		}
	}
	return reports
}

// watch says whether the prover should be told of an item that has enough holders, and has just gained a report.
// That takes over twice the memory of the least proof's reports. So in a flood it is spared the items that only flooders hold.
func (m *Member) watch(epoch, item uint64, gained evidence.Report) bool {
	x := m.indexes[epoch]
	if _, watched := x.watched[item]; watched {
		return true
	}
	modest := func(s slot) bool {
		p := m.partOf(gained)
		p.holder = s.holder
		// A third of the peers who make a flood have three times the mean.
		return int(x.byPart[p]) <= max(m.limits.least, 2*x.reports/m.seat.Rules.Roster.Len())
	}
	slots := x.slots(item)
	few := slots[:min(len(slots), 2*m.seat.Sizes().Need)]
	if x.reports >= m.limits.common && !modest(slot{holder: gained.Holder}) && !slices.ContainsFunc(few, modest) {
		return false
	}
	x.watched[item] = struct{}{}
	return true
}
