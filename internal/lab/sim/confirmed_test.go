package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// This is the burst of TestABurstBeyondTheHardwareIsListed, watched for as long as the machines need. It must be late, but may lose nothing.
func TestAllThatIsConfirmedOfABurstBeyondTheHardwareIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	const nodes, perSecond, seconds, holders = 8, 1500, 6, 5
	for _, window := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("window of ", window), func(t *testing.T) {
			t.Parallel()
			hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 30, Rate: 1, Window: window})
			hs.header.Limits.Speed, hs.header.Overload = 0.03, &trace.Overload{From: 1, To: hs.header.Length().Seconds()}
			random := rand.New(rand.NewPCG(1, 1))
			for i := range perSecond * seconds {
				hs.add(trace.Line{T: 1 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:holders]})
			}
			h, _ := hs.run(t)
			confirmed, listed := map[history.ItemID][]history.Time{}, map[history.ItemID]bool{}
			for _, p := range h.Posts {
				for _, item := range p.Accepted {
					confirmed[item] = append(confirmed[item], p.Sent)
				}
			}
			for _, e := range h.Entries {
				listed[e.Item] = true
			}
			owed, lost := 0, 0
			for item, at := range confirmed {
				if len(at) >= holders && slices.Max(at)-slices.Min(at) < max(window, h.Header.Epoch) {
					if owed++; !listed[item] {
						lost++
					}
				}
			}
			needCases(t, "campaigns that all their holders confirmed together", owed, 500)
			if needCases(t, "refusals", needAllAccepted(t, h), 10); lost > 0 {
				t.Errorf("%d of them were never listed", lost)
			}
		})
	}
}

// Twelve nodes with a window share a core. A burst leaves their relays a minute of work, behind which campaigns of eight holders go on.
func TestANetworkWithAWindowComesToRestAfterABurst(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	const nodes, perSecond, seconds, calm = 12, 20_000, 10, 140
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 18, Rate: 1, Window: time.Hour})
	hs.header.PerMachine, hs.header.Limits, hs.header.Overload = nodes, trace.Limits{Cores: 1}, &trace.Overload{From: 10, To: calm}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range perSecond * seconds {
		hs.add(trace.Line{T: 10 + float64(i)/perSecond, Deliver: fmt.Sprintf("%032x", i), To: []int{random.IntN(nodes)}})
	}
	for i := range 10 * int(hs.header.Length().Seconds()) {
		hs.add(trace.Line{T: float64(i) / 10, Deliver: fmt.Sprintf("%040x", i), To: random.Perm(nodes)[:8]})
	}
	h, summary := hs.recordCalm(t)
	needCases(t, "refusals", needAllAccepted(t, h), 10)
	needCases(t, "items that fell due afterwards", summary.Checked.Listed, 100)
}
