package reporter

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

// sweeps are the probes that follow a round. Liars can say that every sum differs, so those are rationed, and
// sweeps go on at random: the ones that liars ask for leave the others their part.
type sweeps struct {
	all      []*sweep
	byErrand map[errand]*sweep
	ration   flow.Bucket
	earnedAt time.Duration
}

// An errand is to probe for a part of a deposit on one way; or, if it slides, beyond the end of that.
type errand struct {
	way
	epoch  uint64
	part   int
	slides bool
}

// A sweep is an errand that is under way. It goes round its records from a secret place, so that
// sweeps which the ration never lets end still reach all of a large deposit between them.
type sweep struct {
	errand
	book       *book
	records    []int32
	next, left int
}

// key is the same for all detours to one member. The latest takes over.
func (e errand) key() errand {
	if e.via != noVia {
		e.via = 0
	}
	return e
}

// beginSweeps starts an errand for some parts of the deposits that are some ages before its epoch.
func (r *Reporter) beginSweeps(e errand, ages rules.Ages, parts ...int) {
	for age := 0; age <= rules.Window && e.epoch > 0; age, e.epoch = age+1, e.epoch-1 {
		d := r.deposit(e.epoch, int(e.committee))
		for _, e.part = range parts {
			if d == nil || !ages.Has(age) || len(d.parts[e.part]) == 0 {
				continue
			}
			s, records := r.sweeps.byErrand[e.key()], d.parts[e.part]
			if s == nil {
				s = &sweep{book: r.book(e.epoch), records: records, next: r.random.IntN(len(records)), left: len(records)}
				r.sweeps.byErrand[e.key()], r.sweeps.all = s, append(r.sweeps.all, s)
			}
			s.errand = e
		}
	}
}

// sweep takes sweeps a message's worth further, for as long as the ration and the pace allow.
func (r *Reporter) sweep() {
	ss, now := &r.sweeps, r.now.Mono
	r.earn()
	for looks := r.now.Budget(params.TickReports); looks > 0 && len(ss.all) > 0 && r.mayTry() && ss.ration.Tokens(now) > 0; looks-- {
		i := r.random.IntN(len(ss.all))
		passed := r.advance(ss.all[i])
		ss.ration.Spend(now, float64(passed))
		r.tries.Spend(now, float64(passed)/params.NamesPerTry)
		if looks -= passed; ss.all[i].left == 0 {
			delete(ss.byErrand, ss.all[i].key())
			ss.all[i], ss.all = ss.all[len(ss.all)-1], ss.all[:len(ss.all)-1]
		}
	}
}

// advance returns how many records a sweep has passed.
func (r *Reporter) advance(s *sweep) (passed int) {
	b := s.book
	if !r.now.Open(s.epoch) {
		s.left = 0
	}
	for ; s.left > 0 && passed < rules.MaxBatchReports; s.next, s.left, passed = s.next+1, s.left-1, passed+1 {
		switch index := s.records[s.next%len(s.records)]; {
		case b.records[index].receipt.Len() == 0: // It is being retried.
		case s.slides:
			r.slide(b, index, s.way)
		default:
			r.probe(b, index, s.way)
		}
	}
	return passed
}

// earn pays out each report's ration over all the time that it is open. Otherwise liars could use it up before it was needed.
func (r *Reporter) earn() {
	ss, reports := &r.sweeps, 0
	for b := range r.openBooks {
		reports += len(b.records)
	}
	share := float64(r.now.Mono-ss.earnedAt) / float64((1+rules.Window)*r.seat.EpochLength())
	ss.ration.Spend(r.now.Mono, -params.NamesPerReport*float64(reports)*r.seat.Rules.Rate()*share)
	ss.earnedAt = r.now.Mono
}
