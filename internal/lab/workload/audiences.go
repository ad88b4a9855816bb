package workload

import (
	"math"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// CampaignShare is of all deliveries. Each of the rest is seen by one peer.
	CampaignShare = 0.2
	marginalShare = 0.25 // Of campaigns: those sized to lie just either side of the threshold.
	smallest      = 2    // Campaign.
)

// Audiences says how many peers the campaigns of a network reach.
type Audiences struct {
	Nodes     int
	Threshold int // An item with fewer holders must not be listed, unless by the luck of a sample.
	Popular   int // An item with this many honest holders must be.
}

// AudiencesOf returns those of a network in which a third lie.
func AudiencesOf(nodes int, s roster.Sizes) Audiences {
	honest := nodes - nodes/3
	return Audiences{nodes, s.Threshold(), (honest*s.PopularPPM + roster.Million - 1) / roster.Million}
}

// Draw returns a campaign's size. Only honest peers get a marginal one, so the promises apply with nothing to spare.
func (a Audiences) Draw(rng *rand.Rand) (size int, marginal bool) {
	if rng.Float64() < marginalShare {
		return a.marginal(rng), true
	}
	return a.zipf(rng), false
}

func (a Audiences) margins() []int {
	return []int{a.Threshold - 1, a.Threshold - 1, a.Popular, a.Popular, a.Popular + 1}
}

func (a Audiences) marginal(rng *rand.Rand) int {
	sizes := a.margins()
	return max(1, sizes[rng.IntN(len(sizes))])
}

func (a Audiences) largest() float64 { return float64(max(a.Nodes/2, 2*a.Popular)) }

// zipf follows Zipf's law: the campaign of rank r has a size in proportion to 1/r.
func (a Audiences) zipf(rng *rand.Rand) int {
	return int(smallest / between(rng, smallest/(a.largest()+1), 1))
}

// PerSecond returns about how many campaigns begin in a second, if the mean peer has some rate of mail.
func (a Audiences) PerSecond(rate float64) float64 {
	const roundedDown = 0.5
	mean := (1 - marginalShare) * (smallest*math.Log(a.largest()/smallest) - roundedDown)
	for _, size := range a.margins() {
		mean += marginalShare * float64(size) / float64(len(a.margins()))
	}
	return CampaignShare * rate * float64(a.Nodes) / mean
}

// Spread draws for how many seconds a campaign goes on. A ramp's rate grows from nothing, and the others' is even.
func Spread(rng *rand.Rand, epochSeconds float64) (length float64, ramp bool) {
	switch shape := rng.Float64(); {
	case shape < 0.4: // About half of them cross an epoch boundary.
		return between(rng, 0.2, 0.9) * epochSeconds, true
	case shape < 0.9: // A burst. The rest arrive everywhere at once.
		return between(rng, 0.1, 2), false
	}
	return 0, false
}
