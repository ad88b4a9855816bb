package genesis

import (
	"math"
	"time"
)

const (
	million = 1_000_000
	// baseReports is how many reports an item that is just popular sends unasked.
	baseReports = 32
	// linkBudget is the most links that the default number of hops leads to.
	linkBudget = 110
	// holdersPerPanel is how much of the threshold there is for each panel.
	holdersPerPanel = 14
)

// Defaults returns the parameters for n peers, where an item is popular from the
// share popular of the honest peers and rare below the share rare.
//
// A zero popular means 0.5%, or 5/n below 1,000 peers, which is as many holders
// as at 1,000. A zero rare means two fifths of popular. The caller adds Start,
// the keys, Quorum and FirstRoster.
func Defaults(n int, popular, rare float64) *Genesis {
	n = max(n, 1)
	if popular == 0 {
		popular = min(1, max(0.005, 5/float64(n)))
	}
	if rare == 0 {
		rare = 0.4 * popular
	}
	const floatSlack = 1e-6
	g := &Genesis{
		Epoch: 5 * time.Minute,
		// Rounding down would take 5/n to a threshold of 3 for most n.
		PopularPPM:    int(math.Ceil(popular*million - floatSlack)),
		RarePPM:       int(math.Floor(rare*million + floatSlack)),
		Hold:          2,
		Retain:        3,
		CommitteeSize: min(n, max(1, int(math.Ceil(2.1*math.Log2(float64(n)))))),
		Links:         64,
		JurySize:      defaultJurySize(n),
		Sample:        512,
		Schemes:       []string{"stamp"},
	}
	g.Hops, g.Panels = defaultHops(n, g.CommitteeSize), defaultPanels(n, g.Threshold(n), g.JurySize)
	if g.BaseCutoff(n) < 1 {
		g.Hold = 3
	}
	return g
}

// defaultJurySize grows with log n from 160 at 1,000 peers to 320 at 400,000.
func defaultJurySize(n int) int {
	growth := math.Log(float64(n)/1000) / math.Log(400)
	return min(n, 160+int(math.Round(160*min(1, max(0, growth)))))
}

// defaultPanels keeps a panel's work the same as proofs get longer. Panels save
// nothing unless there are several, and most peers are on none.
func defaultPanels(n, threshold, jurySize int) int {
	// However low the threshold, a large item's proof has a whole sample of reports.
	const least = 12
	wanted, room := (threshold+holdersPerPanel-1)/holdersPerPanel, min(n/(4*jurySize), maxPanels)
	if min(wanted, room) >= 2 {
		return min(max(wanted, least), room)
	}
	return 0
}

// defaultHops returns the fewest hops that keep a peer within linkBudget.
func defaultHops(n, committeeSize int) int {
	for hops := 1; hops < maxHops; hops++ {
		radix := int(math.Ceil(math.Pow(float64(n/committeeSize), 1/float64(hops))))
		if committeeSize-1+hops*(radix-1) <= linkBudget {
			return hops
		}
	}
	return maxHops
}
