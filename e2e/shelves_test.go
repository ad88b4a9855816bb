package e2e

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/lab/meter"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// BenchmarkRestartWithAFullWindow kills a node that has 10 million reports in a week's window, and times its first answer.
// It is alone, so that answer is stale, and nobody asks for the reports, whose signatures are made up. The target is 2 s and 300 MiB.
func BenchmarkRestartWithAFullWindow(b *testing.B) {
	const reports, epochs, members = 10_000_000, 2000, 7
	random, params, sizes := rand.NewChaCha8([32]byte{}), genesis.Defaults(), roster.DefaultSizes(members, 0, 0)
	params.TrustOnly(genesis.Anyone)
	params.Start, sizes.Window.Seconds = time.Now().Add(-epochs*params.Epoch).Truncate(time.Second), int(roster.MaxWindow.Seconds())
	w := rulestest.Must(founding.New(random, params, sizes, members, func(int) string { return nowhere }))
	dir, config := b.TempDir(), home.Config{Listen: freeAddress(b), API: freeAddress(b)}
	must(b, home.FoundNode(dir, w, 0, config))

	log := rulestest.Must(wal.Open(wal.OS(home.DataDir(dir)), w.Genesis.ID()))
	rulestest.Must(log.Replay(nil))
	shelves, fingerprint := rulestest.Must(shelf.Open(store.New(log))), make([]byte, 32)
	for i := range reports {
		random.Read(fingerprint)
		r := evidence.Report{Item: rulestest.Must(evidence.NewItem(evidence.Claim, fingerprint)), Holder: roster.ID(1 + i%(members-1)), Evidence: make([]byte, evidence.Bytes)}
		shelves.Append(uint64(1+i*epochs/reports), shelf.Entry{Report: r, Version: 1, Marks: uint16(plane.Shared | plane.ToHome), Kept: true})
		if i%50000 == 0 {
			must(b, log.Sync())
		}
	}
	must(b, log.Close())

	n := runLarge(b, dir, config.API, math.MaxInt)
	for used, before := time.Second, time.Duration(0); used-before > 300*time.Millisecond; { // It has yet to sum up those shelves.
		time.Sleep(5 * time.Second)
		before = used
		used, _, _ = meter.Process(n.cmd.Process.Pid)
	}
	for b.Loop() {
		must(b, n.cmd.Process.Kill())
		_ = n.cmd.Wait()
		n = runLarge(b, dir, config.API, math.MaxInt)
		n.await("its reports", func(s client.Status) bool { return s.TalliedReports == reports })
	}
	time.Sleep(20 * time.Second)
	n.stop("20 s after the last start")
}
