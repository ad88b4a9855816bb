package wal_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const keptReports = 10_000_000

func openShelves(t testing.TB, dir string) (*wal.Log, *shelf.Store) {
	log := rulestest.Must(wal.Open(wal.OS(dir), network))
	disk := store.New(log)
	must(t, disk.Replay(func(wire.Message, store.Ref) {}))
	return log, rulestest.Must(shelf.Open(disk))
}

// mailItem is mostly one that no other report has. A tenth are copies of a few, some far commoner than others.
func mailItem(random *rand.Rand) evidence.Item {
	n := random.Uint64()
	if random.IntN(10) == 0 {
		n = uint64(1 / (1e-5 + random.Float64()*random.Float64()) * 100)
	}
	return rulestest.Must(evidence.NewItem(evidence.Claim, binary.BigEndian.AppendUint64(make([]byte, 24), n)))
}

// BenchmarkOpenAfterACrash opens 10 million kept reports in a new process, with the files in the kernel's cache and without.
// It takes 1.5 GB of disk. The target is 2 s and 300 MiB for 4,000 shelves; 60,000 are a week of 10 s epochs.
func BenchmarkOpenAfterACrash(b *testing.B) {
	for _, epochs := range []int{4000, 60000} {
		b.Run(fmt.Sprint(epochs), func(b *testing.B) {
			dir, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
			log, s := openShelves(b, dir)
			e := shelf.Entry{Report: evidence.Report{Evidence: make([]byte, evidence.Bytes)}, Kept: true}
			for i := range keptReports {
				epoch := uint64(i * epochs / keptReports)
				e.Item, e.Holder = mailItem(random), roster.ID(random.IntN(1000))
				if at, _, _ := s.Append(epoch, e); at == 0 {
					s.SetSummary(epoch, make([]byte, 2000))
				}
				if i%50000 == 0 || keptReports-i < 5000 && i%500 == 499 {
					must(b, log.Sync())
				}
			}
			for _, cache := range []string{"warm", "cold"} {
				b.Run(cache, func(b *testing.B) { benchmarkOpen(b, dir, cache == "cold") })
			}
		})
	}
}

func benchmarkOpen(b *testing.B, dir string, cold bool) {
	for b.Loop() {
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range paths {
			if cold {
				file := rulestest.Must(wal.OS(dir).Open(filepath.Base(path)))
				file.Evict()
				file.Close()
			}
		}
		child := exec.Command(os.Args[0], "-test.run=TestOpenForTheBenchmark")
		child.Env = append(os.Environ(), "SHELVES_DIR="+dir)
		said, err := child.Output()
		line, _, _ := strings.Cut(string(said), "\n")
		if err != nil {
			b.Fatalf("%v: %s", err, said)
		}
		for pair := range slices.Chunk(strings.Fields(line), 2) {
			var value float64
			fmt.Sscan(pair[0], &value)
			b.ReportMetric(value, pair[1])
		}
	}
	b.ReportMetric(0, "ns/op")
}

func TestOpenForTheBenchmark(t *testing.T) {
	dir := os.Getenv("SHELVES_DIR")
	if dir == "" {
		t.Skip("BenchmarkOpenAfterACrash runs it")
	}
	began := time.Now()
	_, s := openShelves(t, dir)
	opened := time.Since(began)
	if s.Kept() != keptReports || s.Damaged() {
		t.Fatalf("it keeps %d; damaged: %v", s.Kept(), s.Damaged())
	}
	s.Crowded(4)
	crowded := time.Since(began) - opened
	_, after, _ := strings.Cut(string(rulestest.Must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	var peakKiB float64
	fmt.Sscan(after, &peakKiB)
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	fmt.Println(opened.Seconds(), "open-s", crowded.Seconds(), "crowded-s", peakKiB/1024, "peak-MiB", float64(heap.HeapAlloc)/float64(s.Kept()), "heap-B/report")
}
