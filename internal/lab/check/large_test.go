package check

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// BenchmarkThousandPeers checks two minutes of 14,000 deliveries a second, with
// 300 list changes a second at each of 667 honest peers, and 50 restarts.
func BenchmarkThousandPeers(b *testing.B) {
	const seconds, honest = 120, 667
	rng := rand.New(rand.NewPCG(1, 1))
	r := history.NewRecorder(history.Header{
		Nodes: 1000, Liars: peers(honest, 1000), Epochs: 6, Popular: 0.005, Epoch: 20 * time.Second, Hold: 2, Retain: 3, Links: 64,
	})
	for t := range seconds {
		ask := func(p int) history.Answer {
			sent := sec(float64(t) + rng.Float64()/2)
			return history.Answer{Peer: p, Sent: sent, Received: sent + time.Millisecond, Code: 200, Epoch: uint64(t/20 + 1)}
		}
		var listed []history.Listed
		for i := range 11300 {
			name, to := strconv.Itoa(t*20000+i), []int{rng.IntN(1000)}
			if i < 300 {
				to = rng.Perm(honest)[:4+300/(i+1)]
				listed = append(listed, history.Listed{Fingerprint: name, Scheme: "stamp", Count: len(to), CountedIn: uint64(t/20 + 1)})
			}
			item := r.Item("stamp", name)
			r.Offer(history.Offer{At: sec(float64(t)), Item: item, To: to})
			for _, p := range to {
				r.Post(history.Post{Answer: ask(p), Accepted: []history.ItemID{item}})
			}
		}
		entries := r.Entries(listed)
		for p := range honest {
			a := ask(p)
			a.Received += time.Second
			r.List(history.List{Answer: a, Entries: entries})
		}
		if t < 50 {
			r.Fault(history.Fault{Began: sec(float64(t)), Done: sec(float64(t + 3)), Kind: history.Restart, Peers: []int{t}})
		}
	}
	r.Watched(sec(seconds + 40))
	for b.Loop() {
		b.ReportMetric(float64(Run(r.History()).Summary.Checked.Listed), "items")
	}
}
