package e2e

import (
	"strconv"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// BenchmarkLookupsOverHTTP has one client send one batch at a time to a real
// node. Half of each batch is listed, and every answer is checked.
func BenchmarkLookupsOverHTTP(b *testing.B) {
	const batch = 1000
	n := start(b, time.Minute)
	var fingerprints []string
	var popular []message
	for i := range batch {
		m := newMessage(strconv.Itoa(i))
		if fingerprints = append(fingerprints, m.fingerprint); i%2 == 0 {
			popular = append(popular, m)
		}
	}
	for i := range peers {
		_, err := n.client(i).Observe(b.Context(), n.stamped(i, popular...), client.WaitDisk)
		n.must(err)
	}
	for _, m := range popular {
		n.awaitListed(0, m, peers)
	}
	node, before := n.client(0), n.Usage(0).CPU
	for b.Loop() {
		got, err := node.Lookups(b.Context(), fingerprints, "")
		n.must(err)
		for i := range batch {
			if want := []string{client.Popular, client.NotPopular}[i%2]; got.Results[i].Status != want {
				b.Fatalf("lookup %d: %+v, want %s", i, got.Results[i], want)
			}
		}
	}
	b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "lookups/s")
	b.ReportMetric(float64(n.Usage(0).CPU-before)/float64(b.N*batch), "node-ns/lookup")
}
