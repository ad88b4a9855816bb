package member

import (
	"hash/maphash"
	"math/bits"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// A ledger has the terms of one epoch's reports, verified or not, for their holders to probe for. It is nil once the epoch has closed.
type ledger map[account]termSet

// An account is one holder's reports: those whose home or twin this is, or the others, which are in no sum.
type account uint64

func accountOf(holder roster.ID, choice uint8) account {
	return account(holder)<<1 | account(min(1, choice/rules.Keepers))
}

// A termSet is a hash table with nothing but its keys, so that it can be summed as it lies. 0 marks a free place.
type termSet struct {
	places []uint64
	used   int
}

// termSeed keeps a holder from choosing terms that collide. Nothing that a peer does depends on its value.
var termSeed = maphash.MakeSeed()

// find returns where a term is or would be. There must be a free place.
func (s termSet) find(term uint64) int {
	at, _ := bits.Mul64(maphash.Comparable(termSeed, term), uint64(len(s.places)))
	for s.places[at] != 0 && s.places[at] != term {
		if at++; int(at) == len(s.places) {
			at = 0
		}
	}
	return int(at)
}

func (s termSet) has(term uint64) bool { return s.used > 0 && s.places[s.find(term)] != 0 }

func (l ledger) add(holder roster.ID, choice uint8, term uint64) {
	if l == nil {
		return
	}
	s := l[accountOf(holder, choice)]
	if s.used++; 8*s.used > 7*len(s.places) {
		old := s.places
		s.places = make([]uint64, max(8, len(old)*7/5))
		for _, term := range old {
			s.places[s.find(term)] = term
		}
	}
	s.places[s.find(term)], l[accountOf(holder, choice)] = term, s
}

func (l ledger) remove(holder roster.ID, choice uint8, term uint64) {
	s := l[accountOf(holder, choice)]
	if !s.has(term) {
		return
	}
	at := s.find(term)
	for s.places[at] = 0; s.places[(at+1)%len(s.places)] != 0; at++ { // Those that follow may have been put off by it.
		next := &s.places[(at+1)%len(s.places)]
		term, *next = *next, 0
		s.places[s.find(term)] = term
	}
	l[accountOf(holder, choice)] = termSet{s.places, s.used - 1}
}

// ledgerOf returns false if an epoch has closed since a probe left.
func (m *Member) ledgerOf(epoch uint64) (l ledger, open bool) {
	if x := m.indexes[epoch]; x != nil {
		return x.ledger, x.ledger != nil
	}
	return nil, true
}

// TakeProbe returns the answer to a probe if anything is amiss, and its work. While mates are filling an empty disk,
// every sum differs. To say so would have each holder send all its reports again, and the member batch them again.
func (m *Member) TakeProbe(probe wire.Message) (out []wire.Message, work params.Work) {
	const added = 1024 // terms, in the time of one message
	var missing rules.Missing
	if theirs, ok := rules.ReadSums(probe.Body); ok {
		for age, sum := range theirs.ByAge {
			if l, open := m.ledgerOf(probe.Epoch - uint64(age)); open && theirs.Ages.Has(age) && !m.refilling {
				own := l[accountOf(probe.Origin, 0)].places
				if work += params.MessageWork * params.Work(len(own)/added); theirs.Salt.Sum(own...) != sum {
					missing.Ages |= 1 << age
				}
			}
		}
	} else if l, open := m.ledgerOf(probe.Epoch); open {
		for term := range rules.Terms(probe.Body) {
			if !l[accountOf(probe.Origin, 0)].has(term) && !l[accountOf(probe.Origin, rules.Keepers)].has(term) {
				missing.Terms = rules.AppendTerm(missing.Terms, term)
			}
		}
	}
	if missing.Ages != 0 || len(missing.Terms) > 0 {
		answer := wire.Message{Kind: wire.Missing, Period: probe.Period, Body: missing.Pack(), Via: probe.Via, Detoured: probe.Detoured}
		out = append(out, answer.Along(probe.Path, m.seat.Self, probe.Origin))
	}
	return out, work
}
