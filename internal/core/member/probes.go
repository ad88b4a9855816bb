package member

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// TakeProbe returns the answer to a probe, and its work. That is the items of which this member lacks that holder's
// report, or the epochs in which its sums differ. That none do is worth saying only on the member's own path.
func (m *Member) TakeProbe(probe wire.Message) (out []wire.Message, work params.Work) {
	const added = 1024 // terms, in the time of one message
	missing := wire.Message{Kind: wire.Missing, Period: probe.Period, Via: probe.Via, Detoured: probe.Detoured}
	if theirs, ok := rules.ReadSums(probe.Body); ok {
		own := rules.Sums{Salt: theirs.Salt}
		for age := range own.ByAge {
			switch x := m.indexes[rules.Before(probe.Epoch, uint64(age))]; {
			case x == nil || theirs.ByAge[age] == 0:
			case x.terms == nil: // The epoch has closed since the probe left.
				own.ByAge[age] = theirs.ByAge[age]
			default:
				own.ByAge[age] = own.Salt.Sum(x.terms[probe.Origin]...)
				work += params.MessageWork * params.Work(len(x.terms[probe.Origin])/added)
			}
		}
		if differences := theirs.Differences(own); differences != 0 || !probe.Detoured {
			missing.Body, missing.Lazy = differences.Pack(), differences == 0 // A gap takes three more messages to mend.
		}
	} else {
		for _, name := range m.lacked(probe) {
			missing.Body = append(missing.Body, name[:]...)
		}
	}
	if len(missing.Body) > 0 {
		out = append(out, missing.Along(probe.Path, m.seat.Self, probe.Origin))
	}
	return out, work
}

// lacked returns those of a probe's names for which the member has no true report. If what it has adds up to the probe's sum, that is the holder's own.
func (m *Member) lacked(probe wire.Message) []evidence.Name {
	x, names := m.indexes[probe.Epoch], rules.ReadNames(probe.Body)
	slotOf := func(name evidence.Name) *slot { return x.get(store.NameKey(name), probe.Origin, name.Source()) }
	var slots []*slot
	doubtful := false
	for _, name := range names {
		if s := slotOf(name); s != nil {
			slots, doubtful = append(slots, s), doubtful || s.is(unverified)
		}
	}
	if doubtful {
		m.Checked += params.MessageWork * params.Work(len(slots))
		if has := m.recall(probe.Epoch, slots...); !rules.NamesExactly(probe.Body, has.reports) {
			m.verified(has)
		}
	}
	return slices.DeleteFunc(names, func(name evidence.Name) bool { return slotOf(name) != nil })
}
