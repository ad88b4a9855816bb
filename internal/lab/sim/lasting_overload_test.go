package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
)

// Seven slow machines are offered several times the campaigns that they can carry, for over three epochs.
// They are first offered what they can carry. Their relays send refused mail again. Every campaign
// that its holders confirmed together must be listed, with its count.
func TestAllThatIsConfirmedInALastingOverloadIsListed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	const nodes, carried, seconds, holders = 7, 50, 35, 5
	for _, times := range []int{1, 2, 5, 20} {
		for _, window := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(times, " times, window of ", window), func(t *testing.T) {
				t.Parallel()
				hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 20 + 4*times, Rate: 1, Scheme: "claim", Window: window})
				hs.header.Limits.Speed, hs.header.Overload = 0.02, &trace.Overload{From: 1, To: hs.header.Length().Seconds()}
				random, perSecond := rand.New(rand.NewPCG(1, 1)), carried*times
				for i := range perSecond * seconds {
					hs.add(trace.Line{T: 1 + float64(i)/float64(perSecond), Deliver: fmt.Sprintf("%032x", i), To: random.Perm(nodes)[:holders]})
				}
				h, _ := hs.run(t)
				owed, accepted := confirmedTogether(h, holders, max(window, h.Header.Epoch)), 0
				for _, p := range h.Posts {
					if p.Sent < seconds*time.Second {
						accepted += len(p.Accepted)
					}
				}
				counts := map[history.ItemID]int{}
				for _, e := range h.Entries {
					counts[e.Item] = max(counts[e.Item], e.Count)
				}
				needCases(t, fmt.Sprintf("campaigns, of %d, that all their holders confirmed together", perSecond*seconds), len(owed), carried*seconds/4)
				if low := lo.CountBy(owed, func(item history.ItemID) bool { return 4*counts[item] < 3*holders }); low > 0 {
					t.Errorf("%d of them were never listed, or too low", low)
				}
				needCases(t, "copies accepted while the mail came", accepted, carried*seconds*holders*4/5)
			})
		}
	}
}

// confirmedTogether returns the items that so many peers first confirmed within some time.
func confirmedTogether(h *history.History, holders int, within time.Duration) (items []history.ItemID) {
	confirmed := map[history.ItemID]map[int]history.Time{}
	for _, p := range h.Posts {
		for _, item := range p.Accepted {
			if confirmed[item] == nil {
				confirmed[item] = map[int]history.Time{}
			}
			confirmed[item][p.Peer] = cmp.Or(confirmed[item][p.Peer], p.Sent)
		}
	}
	for item, byPeer := range confirmed {
		if at := lo.Values(byPeer); len(at) >= holders && slices.Max(at)-slices.Min(at) < within {
			items = append(items, item)
		}
	}
	return items
}
