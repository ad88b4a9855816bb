package arrears

import (
	"math/rand/v2"
	"testing"

	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Pushes, pops, syncs, crashes and epochs come in any order. A push or a pop counts only once it is synced.
func TestEverySyncedReportComesToTheFront(t *testing.T) {
	for seed := range uint64(200) {
		random, log, present := rand.New(rand.NewPCG(seed, 1)), &rulestest.Log{}, uint64(1)
		disk := store.New(log)
		q, owed, unsynced := New(disk), map[evidence.Item]bool{}, map[evidence.Item]bool{}
		sync := func() {
			if disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: present}}); disk.Await() > 0 && disk.StartSync(0) {
				log.Sync()
				disk.EndSync(nil)
			}
			for item, pushed := range unsynced {
				owed[item] = pushed
			}
			clear(unsynced)
		}
		crash := func() {
			log.Crash()
			clear(unsynced)
			disk = store.New(log)
			q = New(disk)
			rulestest.Must(0, disk.Replay(func(m wire.Message, body store.Ref) {
				if m.Kind == Note {
					q.Replay(m, body)
				}
			}))
		}
		pop := func() bool {
			r, found := q.Front()
			if found {
				unsynced[r.Item] = false
				q.Pop()
			}
			return found
		}
		for step := range 400 {
			switch q.Tend(present); random.IntN(7) {
			case 0:
				var reports []evidence.Report
				for i := range 1 + random.IntN(4) {
					reports = append(reports, evidence.Report{Item: rulestest.Item(4*step + i), Evidence: make([]byte, evidence.Bytes)})
					unsynced[reports[i].Item] = true
				}
				if !q.Push(wire.Period{}, 0, reports) {
					t.Fatalf("seed %d: a push failed", seed)
				}
			case 1, 2:
				pop()
			case 3:
				sync()
			case 4:
				crash()
			default:
				present += random.Uint64N(3 * fileEpochs)
			}
			disk.Drop(q.Release(rules.Before(present, 4)))
		}
		for pop() {
		}
		for range 4 {
			q.Tend(present)
			sync()
		}
		for item, is := range owed {
			if is {
				t.Fatalf("seed %d: item %d is lost", seed, rulestest.Number(item))
			}
		}
		if crash(); q.Len() != 0 {
			t.Fatalf("seed %d: %d reports are back after a start", seed, q.Len())
		}
	}
}
