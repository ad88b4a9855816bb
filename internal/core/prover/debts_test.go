package prover

import (
	"runtime"
	"testing"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// owe offers a debt of epoch 5 with four holders in a row, and says whether it was taken.
func owe(ds *Debts, number int, first roster.ID) bool {
	owed := plan{entry: rules.Entry{Item: rulestest.Item(number), Count: 4, CountedIn: 5}}
	proof := rules.Proof{Item: owed.entry.Item, CountedIn: 5}
	for id := first; id < first+4; id++ {
		owed.holders = append(owed.holders, member.Holder{ID: id})
		proof.Reports = append(proof.Reports, evidence.Report{Item: proof.Item, Holder: id, Evidence: make([]byte, evidence.Bytes)})
	}
	taken := ds.admits(owed)
	if taken {
		ds.add(proof, 4, roletest.Network.Version)
	}
	return taken
}

func TestLiarsDebtsFillNeitherTheMemoryNorAnotherHoldersShare(t *testing.T) {
	const peers, liars = 24, 8
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	ds, before, number := NewDebts(nil, list.New()), heap(), 0
	for ds.peers = peers; owe(ds, number, roster.ID(number%(liars/4)*4)); {
		number++
	}
	const watchBytes = 576
	if took := heap() - before + number*watchBytes; took > ds.Bytes() || ds.Bytes() > params.OwedBytes {
		t.Errorf("%d debts take %d MiB, and are reckoned as %d", number, took>>20, ds.Bytes()>>20)
	}
	for honest := range 3000 {
		if !owe(ds, number+honest, liars-3) {
			t.Fatalf("an honest holder, beside three liars, has room for %d debts", honest)
		}
	}
}

func TestADebtOutlivesACrashAtAnyMoment(t *testing.T) {
	const steps = 40
	for crashAt := 2; crashAt < steps; crashAt++ {
		log := new(rulestest.Log)
		disk := store.New(log)
		ds, now := NewDebts(disk, list.New()), role.Moment{}
		owe(ds, 1, 0)
		for step := range crashAt {
			oldest := uint64(4 + step/3)
			now.Mono += params.SyncGap
			if ds.Tick(now, oldest, oldest+4, 7); step%2 == 1 && disk.StartSync(now.Mono) {
				log.Sync()
				disk.EndSync(nil)
			}
			if disk.Drop(min(oldest, ds.FirstFile())); ds.FirstFile()+1 < oldest {
				t.Fatalf("the file of epoch %d is kept, where %d is the oldest", ds.FirstFile(), oldest)
			}
		}
		log.Crash()
		after := NewDebts(store.New(log), list.New())
		if err := after.disk.Replay(func(m wire.Message, _ store.Ref) { after.Replay(m) }); err != nil || len(after.byItem) != 1 {
			t.Errorf("a crash at step %d leaves %d debts: %v", crashAt, len(after.byItem), err)
		}
	}
}
