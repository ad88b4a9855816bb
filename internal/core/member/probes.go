package member

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// TakeProbe returns the answer to a probe if anything is amiss, and its work. While mates are filling an empty disk,
// every sum differs. To say so would have each holder send all its reports again, and the member batch them again.
func (m *Member) TakeProbe(now role.Moment, probe wire.Message) (out []wire.Message, work params.Work) {
	var missing rules.Missing
	looked := 0
	if theirs, ok := rules.ReadSums(probe.Body); ok {
		for age, sum := range theirs.ByAge {
			if epoch := probe.Epoch - uint64(age); epoch >= m.firstOpen && theirs.Ages.Has(age) && !m.refilling {
				own := m.indexes[epoch].account(probe.Origin).summed
				if looked += len(own); theirs.Salt.Sum(own...) != sum {
					missing.Ages |= 1 << age
				} else if len(own) > 0 {
					m.noteFiler(now, probe, epoch)
				}
			}
		}
	} else if probe.Epoch >= m.firstOpen {
		a, lacked := m.indexes[probe.Epoch].account(probe.Origin), slices.AppendSeq(make([]uint64, 0, 4), rules.Terms(probe.Body))
		for _, term := range without(lacked, m.random.Uint64()|1, &looked, a.summed, a.slid) {
			missing.Terms = rules.AppendTerm(missing.Terms, term)
		}
	}
	if missing.Ages != 0 || len(missing.Terms) > 0 {
		out = append(out, probe.Reply(wire.Missing, missing.Pack()))
	}
	const terms = 1024 // in the time of one message
	return out, params.MessageWork * params.Work(looked/terms)
}

// without returns the asked terms that are in none of some lists, and counts its looks. Most that are asked for are among the last.
// The secret keeps a holder from choosing terms that all pass the filter.
func without(asked []uint64, secret uint64, looked *int, lists ...[]uint64) []uint64 {
	var filter [1 << 10]bool
	for _, term := range asked {
		filter[term*secret>>54] = true
	}
	for _, terms := range lists {
		for i := len(terms) - 1; i >= 0 && len(asked) > 0; i-- {
			if *looked++; filter[terms[i]*secret>>54] {
				*looked += len(asked)
				asked = slices.DeleteFunc(asked, func(term uint64) bool { return term == terms[i] })
			}
		}
	}
	return asked
}
