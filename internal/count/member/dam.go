package member

import (
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/tally"
)

// trickleShare is the part of a mean relay's mail that each of a suspect's flows may
// always bring. An honest one's retries take enough lanes to get through on that.
const trickleShare = 4

// dam holds back a flood of true claims at the end of a lane. When machines run short of CPU, honest
// relays are slowed down and liars are not, so the flood would have all that there is.
type dam struct {
	trickled map[post.Flow]int
	shared   post.Meter[struct{}] // by all suspects
}

func newDam() dam {
	return dam{trickled: map[post.Flow]int{}, shared: post.Meter[struct{}]{PerSecond: quota.MeanPerSecond}}
}

// bulk returns how many reports of the usual length one is worth.
func (m *Member) bulk(r evidence.Report) int { return m.charge(r) / m.leastCharge }

// gauge counts a report that is new to the tally. A sampled network's may not be sent again, so are never held back.
// What was fetched or replayed is left out: it may be several epochs' worth, and nobody would be convicted of forging it.
func (m *Member) gauge(r evidence.Report, source tally.Source) {
	if r.Item.Scheme() == evidence.Stamp || m.Sampled() || source == tally.Unvouched {
		return
	}
	if _, listed := m.Layout.Place(r.Holder); !listed || m.replayable(r) { // A liar may make up any number of holders.
		return
	}
	every := m.Flood.Add(m.Epoch, r.Holder, m.bulk(r))
	if every > 0 && source != tally.Checked && m.Random.IntN(every) == 0 && m.Rules.Check(r) != nil {
		m.Flood.Acquit(r.Holder)
		m.Forged(source)
	}
}

// replayable says whether to leave out a report that liars may have taken from another committee or epoch. They sit on all, and could
// bundle a relay's whole mail for one. A flood can be sent to fallbacks too, so all of those together count as much as an item's own.
func (m *Member) replayable(r evidence.Report) bool {
	attempt, ours := m.Attempt(r.Item, m.Router.Home.Committee)
	return !ours || attempt > 0 && m.Random.IntN(m.Attempts()-1) > 0 || m.before != nil && m.before.Tally.Has(r)
}

// putsOff says whether to drop a report, for its holder to send again. A large relay's part in a real campaign is taken.
func (m *Member) putsOff(a arrival) bool {
	if !m.Damming() || !m.Floods(a.Item, a.Holder) || !m.Floods(a.Item, m.Tally.Claimed(a.Item)...) {
		return false
	}
	if m.dam.trickled[a.flow] < m.MeanReports()/trickleShare {
		m.dam.trickled[a.flow] += m.bulk(a.Report)
		return false
	}
	if m.dam.shared.Allow(m.Now.Mono, struct{}{}, m.bulk(a.Report)) {
		return false
	}
	m.NotePutOff()
	return true
}
