package reporter

import "tallyfold.org/tallyfold/internal/rules"

// sweeps are the probes that follow a round. Liars can say that every sum differs, so
// sweeps go on at random: the ones that liars ask for leave the others their part.
type sweeps struct {
	all      []*sweep
	byErrand map[errand]*sweep
}

// An errand is to probe a member for a part of a deposit; or, if it slides, to probe beyond that member.
type errand struct {
	way
	book   *book
	part   int
	slides bool
}

// A sweep is an errand that is under way. It goes round its records from a secret place, so that
// sweeps which the budget never lets end still reach all of a large deposit between them.
type sweep struct {
	errand
	on         way // the latest by which the member has answered
	records    []int32
	next, left int
}

// beginSweeps starts errands for some parts of the deposits that are some ages before an epoch. All detours to a member have one between them.
func (r *Reporter) beginSweeps(w way, slides bool, epoch uint64, ages rules.Ages, parts ...int) {
	e := errand{way: w, slides: slides}
	if w.via != noVia {
		e.via = 0
	}
	for e.book = range r.openBooks {
		d := e.book.deposits[int(w.committee)]
		for _, e.part = range parts {
			if d == nil || e.book.epoch > epoch || !ages.Has(int(epoch-e.book.epoch)) || len(d.parts[e.part]) == 0 {
				continue
			}
			s, records := r.sweeps.byErrand[e], d.parts[e.part]
			if s == nil {
				s = &sweep{errand: e, records: records, next: r.random.IntN(len(records)), left: len(records)}
				r.sweeps.byErrand[e], r.sweeps.all = s, append(r.sweeps.all, s)
			}
			s.on = w
		}
	}
}

// sweep takes some sweeps a message's worth further.
func (r *Reporter) sweep() {
	ss := &r.sweeps
	for passed := 0; passed < rules.MaxBatchReports && len(ss.all) > 0 && r.mayTry(); passed++ {
		i := r.random.IntN(len(ss.all))
		s := ss.all[i]
		for range min(s.left, rules.MaxBatchReports) {
			switch index := s.records[s.next%len(s.records)]; {
			case !s.book.records[index].saved(), !r.now.Open(s.book.epoch): // It is being retried, or is past that.
			case s.slides:
				r.slide(s.book, index, s.on)
			default:
				r.probe(s.book, index, s.on)
			}
			s.next, s.left, passed = s.next+1, s.left-1, passed+1
		}
		if s.left == 0 || !r.now.Open(s.book.epoch) {
			delete(ss.byErrand, s.errand)
			ss.all[i], ss.all = ss.all[len(ss.all)-1], ss.all[:len(ss.all)-1]
		}
	}
}
