package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	relaySpread = 50 // The largest ordinary relay's mail over the smallest's.
	giantFactor = 30 // One honest relay gets this many times the mean,
	giantShare  = 5  // unless that is more than a fifth of all mail.
)

// world is what the mail and the script both know of the network.
type world struct {
	trace.Header
	end       float64 // Seconds.
	everyone  []int
	honest    []int
	lying     []bool
	mailUpTo  []float64 // By peer, the running sum of the relays' sizes.
	threshold int       // T: an item with fewer holders must not be listed, unless by the luck of a sample.
	popular   int       // An item with this many honest holders must be.
}

func newWorld(h trace.Header) *world {
	w := &world{Header: h, end: h.Epoch * float64(h.Epochs), everyone: upTo(h.Nodes), lying: make([]bool, h.Nodes)}
	for _, peer := range h.Liars {
		w.lying[peer] = true
	}
	w.honest = without(w.everyone, h.Liars)
	w.threshold = int(float64(h.Nodes)*h.Popular*0.6+1e-9) + 1
	if sizes := h.Sizes(); sizes.RatePPM < roster.Million {
		w.threshold = sizes.Threshold()
	}
	w.popular = int(math.Ceil(float64(len(w.honest))*h.Popular - 1e-9))

	sum := 0.0
	for _, size := range relaySizes(stream(h.Seed, "relays"), h.Nodes, w.honest) {
		sum += size
		w.mailUpTo = append(w.mailUpTo, sum)
	}
	return w
}

// relaySizes spreads the relays evenly on a logarithmic scale, then makes one a giant.
func relaySizes(rng *rand.Rand, nodes int, honest []int) []float64 {
	sizes, sum := make([]float64, nodes), 0.0
	for peer, rank := range rng.Perm(nodes) {
		sizes[peer] = math.Pow(relaySpread, float64(rank)/float64(nodes-1))
		sum += sizes[peer]
	}
	giant := honest[rng.IntN(len(honest))]
	share := min(giantFactor/float64(nodes), 1.0/giantShare)
	sizes[giant] = max(sizes[giant], (sum-sizes[giant])*share/(1-share))
	return sizes
}

// recipient draws a peer in proportion to its size.
func (w *world) recipient(rng *rand.Rand) int {
	return sort.SearchFloat64s(w.mailUpTo, rng.Float64()*w.mailUpTo[w.Nodes-1])
}

// recipients draws n distinct peers, or all that there are.
func (w *world) recipients(rng *rand.Rand, n int, honestOnly bool) []int {
	if n = min(n, w.Nodes); honestOnly {
		n = min(n, len(w.honest))
	}
	peers, taken := make([]int, 0, n), make(map[int]bool, n)
	for len(peers) < n {
		if peer := w.recipient(rng); !taken[peer] && !(honestOnly && w.lying[peer]) {
			peers, taken[peer] = append(peers, peer), true
		}
	}
	return peers
}

// stream returns the seed's own generator for one purpose, so that a change in
// what one part draws leaves the others as they were.
func stream(seed uint64, purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s", seed, purpose))))
}

func fingerprint(rng *rand.Rand) string {
	raw := make([]byte, 0, 32)
	for len(raw) < cap(raw) {
		raw = binary.BigEndian.AppendUint64(raw, rng.Uint64())
	}
	return hex.EncodeToString(raw)
}

func between(rng *rand.Rand, low, high float64) float64 { return low + rng.Float64()*(high-low) }

// pick draws n of the peers, or all of them, in ascending order.
func pick(rng *rand.Rand, from []int, n int) []int {
	peers := append([]int{}, from...)
	rng.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = peers[:min(n, len(peers))]
	slices.Sort(peers)
	return slices.Clip(peers)
}

// without returns the peers that are not among the ascending others.
func without(peers, others []int) []int {
	return slices.DeleteFunc(slices.Clone(peers), func(peer int) bool {
		_, found := slices.BinarySearch(others, peer)
		return found
	})
}

func upTo(n int) []int {
	peers := make([]int, n)
	for i := range peers {
		peers[i] = i
	}
	return peers
}
