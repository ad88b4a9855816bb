package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// The roles whose load a small network can have as a large one has it. It has too few peers to give both theirs at once.
const (
	// AsOrdinary has all the large network's juries and listings. Its campaigns and its threshold are scaled down together.
	AsOrdinary = "ordinary"
	// AsJuror has one of its juries, and that jury's campaigns at their full size.
	AsJuror = "juror"
)

// A likeness is the large network that a small one stands for.
type likeness struct {
	Audiences
	// The small one has this share of its campaigns, at this scale.
	share, scale float64
}

// liken gives a header the shape of a network of so many peers. It leaves alone the sizes that the header has set.
func liken(h *trace.Header, peers int, role string) (*likeness, error) {
	if peers < h.Nodes || h.Popular != 0 || h.Rare != 0 {
		return nil, fmt.Errorf("%d nodes can only be like a network of at least as many, and with its thresholds; name such a network, and set no threshold", h.Nodes)
	}
	large := roster.DefaultSizes(peers, 0, 0)
	l := &likeness{Audiences: AudiencesOf(peers, large), share: 1}
	need, juries := large.Need, large.Juries
	switch role {
	case AsJuror:
		l.share, juries = 1/float64(juries), 1
	case AsOrdinary, "":
		need = min(need, roster.DefaultSizes(h.Nodes, 0, 0).Need)
	default:
		return nil, fmt.Errorf("there is no role %q; choose %s or %s", role, AsOrdinary, AsJuror)
	}
	need = cmp.Or(h.CustomSizes["need"], need)
	l.scale = float64(need) / float64(large.Need)
	perPPM := l.scale * float64(peers) / float64(h.Nodes) / roster.Million
	h.Popular, h.Rare = perPPM*float64(large.PopularPPM), perPPM*float64(large.RarePPM)
	if h.Popular > 1 {
		return nil, fmt.Errorf("a listing among %d peers takes more holders than %d nodes have; use more nodes", peers, h.Nodes)
	}
	// Juries take a quarter of the committees at most, so that most peers are ordinary.
	juryCommittees := max(1, h.Nodes/large.CommitteeSize/4/juries)
	sizes := map[string]int{
		"committee_size": large.CommitteeSize, "hops": large.Hops, "links": large.Links, "paths": large.Paths,
		"juries": juries, "jury_size": juryCommittees * large.CommitteeSize, "rate_ppm": large.RatePPM, "need": need,
		"sample": h.Nodes, "planned_listings": int(math.Ceil(l.share * float64(large.PlannedListings))),
	}
	if large.Sample < peers { // Then claims are drawn.
		sizes["sample"] = min(large.Sample, h.Nodes-1)
	}
	maps.Copy(sizes, h.CustomSizes)
	h.CustomSizes = sizes
	return l, nil
}

// mailOf returns the deliveries a second that are in the small network's campaigns, if the large one's mean peer has some rate.
func (l *likeness) mailOf(small Audiences, rate float64) float64 {
	const samples = 100_000
	rng, sum := stream(0, "likeness"), 0
	for range samples {
		size, _ := l.draw(rng, small)
		sum += size
	}
	return l.share * l.PerSecond(rate) * float64(sum) / samples
}

// draw is [Audiences.Draw] for the small network. A campaign may scale to nothing.
func (l *likeness) draw(rng *rand.Rand, small Audiences) (size int, marginal bool) {
	if rng.Float64() < marginalShare {
		return small.marginal(rng), true
	}
	return min(small.Nodes, int(l.scale*float64(l.zipf(rng)))), false
}
