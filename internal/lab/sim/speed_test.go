package sim

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// These benchmarks are for profiling the simulator.

func BenchmarkTenSeeds(b *testing.B) {
	for b.Loop() {
		for seed := range uint64(10) {
			h, err := RunSeed(b.Context(), seed)
			if err != nil {
				b.Fatal(err)
			}
			check.Run(h)
		}
	}
}

func BenchmarkQuietNetwork(b *testing.B) {
	for _, nodes := range []int{100, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			w, err := workload.New("steady", workload.Options{Nodes: nodes, Epoch: 10 * time.Second, Epochs: 1, Rate: 0.2, Seed: 1})
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				next, stop := w.Lines()
				h, err := Run(b.Context(), Options{Header: w.Header, Next: next, Seed: 1})
				if stop(); err != nil {
					b.Fatal(err)
				}
				check.Run(h)
			}
		})
	}
}
