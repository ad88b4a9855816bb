package answer

import (
	"cmp"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	witnessed "tallyfold.org/tallyfold/internal/core/verdict"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Node is a running peer, which goes on ticking while it is read.
type Node interface {
	// Standing returns the latest published standing, and the time to judge it by.
	Standing() (peer.Standing, clock.Time)
	List() *list.List
}

// A Moment is what a node could say of its list at some time.
type Moment struct {
	client.Standing
	// Why is the reason for Stale.
	Why   string
	Doubt list.Doubt
	Time  clock.Time

	list   *list.List
	losses uint64
	lags   bool // It is stale only because counting is behind.
}

// Now is enough for an answer that has nothing from the list. Any other needs [Read].
func Now(n Node) Moment {
	standing, now := n.Standing() // First, or it could vouch for a list that was still incomplete.
	l := n.List()
	m := Moment{Standing: Standing(standing, now), Why: standing.Stale(now), list: l, losses: l.Losses(), Doubt: l.Doubt(), Time: now}
	m.lags = m.Stale && !standing.OutOfTouch(now)
	m.Epoch = EpochOf(m.Epoch, l)
	// A doubt ends in a tick too, a moment before the node publishes the head that has ended it.
	if h := standing.Head; h != nil && h.Update().Jury == rules.BareHead {
		m.Doubt.Why, m.Doubt.Of = cmp.Or(m.Doubt.Why, witnessed.NoFirmHead), func(evidence.Item) bool { return true }
	}
	return m
}

// EpochOf returns the epoch of an answer. Entries expire in a tick, a moment before the node publishes its new epoch.
func EpochOf(published uint64, l *list.List) uint64 {
	if oldest := l.Oldest(); oldest > 0 && published > 0 {
		return max(published, oldest+rules.Retain)
	}
	return published
}

// Read has read look at the list, and again if the list lost an entry or the standing or the doubt changed meanwhile.
// So what it last saw has all that the list had at its Moment, and was listed under that standing.
func Read(n Node, read func(Moment)) { ReadFrom(Now(n), n, read) }

// ReadFrom is Read, given a moment that is not from before the question came. It returns a later one.
func ReadFrom(before Moment, n Node, read func(Moment)) Moment {
	for {
		read(before)
		after := Now(n)
		same := after.Epoch == before.Epoch && after.Stale == before.Stale // A newer head takes nothing from the older.
		if same && after.Doubt.Why == before.Doubt.Why && after.losses == before.losses {
			return after
		}
		before = after
	}
}

// OfList is the standing of an answer about the whole list: that is stale while any part of it is in doubt.
func (m Moment) OfList() client.Standing { return ofList(m.Standing, m.Doubt) }

// Verdict looks an item up. A stale peer does not guess, even about an item that it lists.
func (m Moment) Verdict(item evidence.Item) client.Verdict {
	v := m.Unnamed(item)
	v.Fingerprint = fingerprint(item)
	return v
}

// Unnamed is Verdict without the fingerprint, for a caller that drops most of its verdicts.
func (m Moment) Unnamed(item evidence.Item) client.Verdict {
	v := client.Verdict{Scheme: item.Scheme().String(), Status: client.Stale}
	if e, why := m.Doubt.Lookup(item); !m.Stale && why == "" {
		v.Status, v.Count, v.CountedIn, v.LateBy = StatusOf(m.list.Bars(), e), e.Count, e.HeldIn(), e.LateBy
	} else {
		v.Remembered = m.Certified(item, why)
	}
	return v
}
