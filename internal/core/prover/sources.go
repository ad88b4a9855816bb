package prover

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// provable returns the holders that a proof of an item may name, and how many sources it must have among them.
// There are no holders while they have too few.
func (p *Prover) provable(from Source, item evidence.Item, countedIn uint64) (holders []member.Holder, sources int) {
	holders, sources = from.Provable(item, countedIn), p.seat.Rules.LeastSources(item, countedIn)
	if !leadWith(sources, holders) {
		return nil, sources
	}
	return holders, sources
}

// leadWith moves to the front the first holders that can give stamps of so many sources, one each, and says whether there are that many.
// The rest keep their order. So whatever a proof prefers, it has its sources however short it is cut.
// The very first is one whose report is fresh, as a proof must have one.
//
// That holder gives none of its older stamps, which may be the only ones of a source. So the next fresh holder is tried then.
// Enough sources take no more than so many holders, so one further try is the last that can help.
func leadWith(sources int, holders []member.Holder) bool {
	for i, tries := 0, 0; i < len(holders) && tries <= sources; i++ {
		if holders[i].Old {
			continue
		}
		if order := slices.Clone(holders); leadBy(i, sources, order) {
			copy(holders, order)
			return true
		}
		tries++
	}
	return false
}

// leadBy is leadWith for one choice of the fresh holder.
func leadBy(fresh, sources int, holders []member.Holder) bool {
	promote(holders[:fresh+1])
	holders[0].Others = slices.DeleteFunc(slices.Clone(holders[0].Others), isOld)
	m := matching{holders: holders}
	var leaders []int
	for i := 0; i < len(holders) && len(leaders) < sources; i++ {
		if clear(m.tried[:]); m.place(i) {
			leaders = append(leaders, i)
		}
	}
	for led, i := range leaders {
		promote(holders[led : i+1])
	}
	return len(leaders) == sources
}

func isOld(h member.Holder) bool { return h.Old }

// promote moves the last holder to the front.
func promote(holders []member.Holder) {
	last := holders[len(holders)-1]
	copy(holders[1:], holders)
	holders[0] = last
}

// A matching gives some holders a source each.
type matching struct {
	holders []member.Holder
	giver   [genesis.MaxSources + 1]int // one more than its index
	tried   [genesis.MaxSources + 1]bool
}

// place finds a holder a source, if need be by having that one's giver turn to another.
func (m *matching) place(i int) bool {
	if m.take(m.holders[i].Source, i) {
		return true
	}
	for n, other := range m.holders[i].Others {
		if m.take(other.Source, i) {
			m.holders[i] = m.holders[i].With(n)
			return true
		}
	}
	return false
}

func (m *matching) take(source uint8, i int) bool {
	if m.tried[source] {
		return false
	}
	if m.tried[source] = true; m.giver[source] > 0 && !m.place(m.giver[source]-1) {
		return false
	}
	m.giver[source] = i + 1
	return true
}
