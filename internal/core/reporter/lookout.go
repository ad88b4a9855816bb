package reporter

// Only a receipt shows that a committee is at work: liars can answer a round for the dead. So while none of a
// report's keepers gives any, its holder asks the later fallbacks in each round whether the item's other holders have come there.
// A member that has their reports says that it misses this one. Liars can keep no honest member from saying so.

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// lookouts are sweeps of idle homes' deposits. They have a ration of their own, so they take nothing from the rounds, nor do liars from them.
type lookouts struct {
	sweeps flow.FIFO[*sweep]
	begun  map[errand]bool
	names  flow.Bucket
}

func (r *Reporter) beginLookout(e errand) {
	if !r.lookouts.begun[e] && r.seat.Rules.Layout.Committees() > rules.Keepers {
		r.lookouts.begun[e] = true
		r.lookouts.sweeps.Push(&sweep{errand: e})
	}
}

// lookOut takes each sweep in turn a message's worth further.
func (d *dispatch) lookOut() {
	l := &d.lookouts
	for looked := 0; l.sweeps.Len() > 0 && d.hasRoom() && looked < d.room && l.names.Tokens(d.now.Mono) > 0; looked++ {
		s, last := l.sweeps.Pop(), true
		if deposit := d.deposit(s.epoch, s.committee); deposit != nil && d.now.Open(s.epoch) && d.isIdle(s.committee) {
			var records []int32
			records, last = s.take(deposit.records, d.random)
			looked += len(records)
			d.lookOutFor(s, records)
		}
		if last {
			delete(l.begun, s.errand)
		} else {
			l.sweeps.Push(s)
		}
	}
}

func (r *Reporter) isIdle(committee int) bool {
	v := r.rounds.visits[committee]
	return v != nil && v.idle && !v.signed
}

// lookOutFor names some records to each of their later fallbacks on a path that is new each time, and to the next on the peer's own too.
func (d *dispatch) lookOutFor(s *sweep, records []int32) {
	all, next := map[int][]byte{}, map[int][]byte{}
	d.lookouts.names.Spend(d.now.Mono, float64(len(records))/2) // For reading them. Half are only the twin's.
	for _, index := range records {
		record := &d.books[s.epoch].records[index]
		if record.receipt.Len() == 0 {
			continue
		}
		report, intact := d.read(s.epoch, index)
		if !intact {
			continue
		}
		assigned, keepers, name := d.seat.Rules.Assign(report.Item), int(record.keepers), report.Item.Name()
		idle := assigned.Home == s.committee
		for choice := range keepers {
			idle = idle && d.isIdle(assigned.Committee(choice))
		}
		for choice := keepers; idle && choice < assigned.Choices(); choice++ {
			committee := assigned.Committee(choice)
			if all[committee] = append(all[committee], name[:]...); choice == keepers {
				next[committee], record.lookedOut = append(next[committee], name[:]...), true
			}
		}
	}
	for _, committee := range slices.Sorted(maps.Keys(all)) {
		d.postLookout(d.envelope(wire.Probe, s.epoch, committee, d.random.IntN(d.seat.Rules.Layout.Paths())), all[committee])
		d.postLookout(d.envelope(wire.Probe, s.epoch, committee, d.seat.Router.Place.Seat), next[committee])
	}
}

func (d *dispatch) postLookout(m wire.Message, names []byte) {
	if len(names) > 0 && d.open(m) {
		m.Body = rules.Lookout(names)
		d.post(m)
		d.sent++
		d.lookouts.names.Spend(d.now.Mono, float64(len(rules.ReadNames(names))))
	}
}
