package member

import (
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// The most memory that each thing takes which liars can make a member keep.
const (
	reportBytes = 50
	strayBytes  = 80
	nameBytes   = 256 // of a batch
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
		bytes += entryBytes * (len(x.byPart) + 2*len(x.terms) + len(x.guests) + len(x.awake))
	}
	return bytes
}

// leastRoom returns a holder's room while memory is tight. A third of the peers cannot then use up the rest: not in all
// the epochs that are open or kept, with a guest for each report, and with items that have just enough holders to be watched.
// But a report can bring a few more guests, and each roster version has rooms of its own. So once half of the rest has gone, they shrink with what is left.
func leastRoom(peers, storedBytes int) int {
	const epochs, parts, dearestBytes = rules.Retain + rules.Hold + 1, 2.25, 200
	rest := min(params.StoredBytes-params.TightBytes, 2*max(0, params.StoredBytes-storedBytes))
	return 1 + int(float64(rest)/(epochs*parts*2*dearestBytes*float64(peers)/3))
}

// excess returns how many of a batch's reports are new and beyond their holders' rooms, if memory is tight.
func (m *Member) excess(epoch uint64, b *rules.Batch) (reports int) {
	if !m.limits.tight {
		return 0
	}
	x := m.indexOf(epoch)
	for _, r := range b.Reports {
		if m.slotFor(epoch, r) == nil && !m.limits.hasRoom(x, m.partOf(r)) {
			reports++
		}
	}
	return reports
}

// hosts returns how many of an item's reports in an index make room for a guest. While memory is tight, those are
// only the reports of holders who are within their rooms. Otherwise the flood that made it so could be doubled.
func (m *Member) hosts(x *index, item uint64, choice uint8) (hosts int) {
	const looks = 256 // for a hot item
	slots := x.slots(item)
	if !m.limits.tight {
		return len(slots) - int(x.guests[item])
	}
	for _, s := range slots[:min(len(slots), looks)] {
		if p := (part{s.holder, choice}); int(x.byPart[p]) <= m.limits.room(p) {
			hosts++
		}
	}
	return hosts
}
