package workload

import (
	"math"
	"testing"
	"time"
)

// popularLoad returns how many items reach the threshold in a second, and their deliveries as far as a proof holds those.
func popularLoad(t *testing.T, o Options) (items, deliveries float64) {
	o.Epoch, o.Epochs, o.Seed = 10*time.Second, 4, 1
	w, holders := named(t, "siege", o), map[string]int{}
	for _, l := range linesOf(t, w) {
		holders[l.Deliver] += len(l.To)
	}
	sizes, seconds := w.Header.Sizes(), w.Header.Epoch*float64(o.Epochs)
	if err := sizes.Validate(o.Nodes); err != nil {
		t.Fatal(err)
	}
	for _, n := range holders {
		if n >= sizes.Threshold() {
			items, deliveries = items+1/seconds, deliveries+float64(min(n, sizes.Sample))/seconds
		}
	}
	return items, deliveries
}

func TestASmallNetworkHasTheLoadOfTheOneThatItIsLike(t *testing.T) {
	const large, small, juries = 3000, 400, 2
	items, deliveries := popularLoad(t, Options{Nodes: large})
	ordinaryItems, _ := popularLoad(t, Options{Nodes: small, Like: large})
	jurorItems, jurorDeliveries := popularLoad(t, Options{Nodes: small, Like: large, As: AsJuror})
	for name, ratio := range map[string]float64{
		"an ordinary peer's listings": ordinaryItems / items,
		"a juror's listings":          juries * jurorItems / items,
		"a juror's reports":           juries * jurorDeliveries / deliveries,
	} {
		if math.Abs(ratio-1) > 0.15 {
			t.Errorf("%s are %.2f times those of the large network", name, ratio)
		}
	}
}

func TestAnImpossibleLikenessIsRefused(t *testing.T) {
	for name, o := range map[string]Options{
		"a smaller network":       {Nodes: 400, Like: 100},
		"a role alone":            {Nodes: 400, As: AsJuror},
		"an unknown role":         {Nodes: 400, Like: 3000, As: "witness"},
		"a threshold of its own":  {Nodes: 400, Like: 3000, Popular: 0.1},
		"too few nodes for proof": {Nodes: 400, Like: 400_000, As: AsJuror},
	} {
		if _, err := New("siege", o); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}
