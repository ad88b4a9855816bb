// Package flood tells, from what a peer's committee is sent, whether liars are flooding it with true claims, and who.
//
// A flooder looks just like a very large relay. So nobody is blamed for being suspect
// unless many are, and they bring several times what the network is sized for.
package flood

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// A holder becomes suspect with so many mean relays' reports in an epoch, and so many times what
	// two thirds of the roster have. Liars are too few to raise that, and it allows for a network that is busy all over.
	suspectRelays, suspectTimes = 12, 24
	// floodTimes is how many times a whole network's mail the suspects must have brought between them.
	floodTimes = 3
	// checksOnTheWay is about how many of a holder's reports are checked before it is suspect. Liars would otherwise forge them.
	checksOnTheWay = 8
)

// Gauge counts each holder's unstamped reports. The zero value has seen none.
type Gauge struct {
	epoch          uint64
	latest, before map[roster.ID]int
	limit          int
	// suspects has the most that each has had in an epoch.
	suspects map[roster.ID]int
	flooded  bool
}

// Begin forgets all but the epoch before, if this one is new.
func (g *Gauge) Begin(epoch uint64) {
	if epoch > g.epoch {
		if epoch > g.epoch+1 || g.latest == nil {
			g.latest = map[roster.ID]int{}
		}
		g.epoch, g.latest, g.before = epoch, map[roster.ID]int{}, g.latest
	}
}

// Add counts some reports, if theirs is one of the last two epochs.
// It returns n if one such report in n should be checked, or 0 if none need be.
func (g *Gauge) Add(epoch uint64, holder roster.ID, reports int) (checkEvery int) {
	g.Begin(epoch)
	volumes := g.latest
	if epoch != g.epoch {
		if volumes = g.before; epoch != g.epoch-1 {
			return 0
		}
	}
	volumes[holder] += reports
	if v := volumes[holder]; g.suspects[holder] > 0 || v < g.limit/4 || v > 2*g.limit {
		return 0
	}
	return max(1, g.limit/checksOnTheWay/reports)
}

// Acquit forgets the volume of a holder in whose name a report was forged.
func (g *Gauge) Acquit(holder roster.ID) {
	delete(g.latest, holder)
	delete(g.before, holder)
}

// Review decides who is suspect, and whether there is a flood. It is given how many
// reports a mean relay has for one committee in an epoch, how many holders make a listing,
// and whether reports are being held back. Those are not counted, so suspects then stay so.
func (g *Gauge) Review(peers []roster.ID, mean, threshold int, heldBack bool) {
	volumes := make([]int, len(peers))
	for i, id := range peers {
		volumes[i] = max(g.latest[id], g.before[id])
	}
	g.limit = max(suspectRelays*mean, suspectTimes*slices.Sorted(slices.Values(volumes))[len(peers)/3])
	suspects, sum := map[roster.ID]int{}, 0
	for i, id := range peers {
		if volumes[i] > g.limit || heldBack && g.suspects[id] > 0 {
			suspects[id] = max(g.suspects[id], volumes[i])
			sum += suspects[id]
		}
	}
	g.suspects, g.flooded = suspects, len(suspects) >= threshold && sum > floodTimes*mean*len(peers)
}

// Flooded says whether there is one.
func (g *Gauge) Flooded() bool { return g.flooded }

// Blames says whether there is a flood, and all of some holders are suspect.
func (g *Gauge) Blames(holders ...roster.ID) bool {
	return g.flooded && !slices.ContainsFunc(holders, func(id roster.ID) bool { return g.suspects[id] == 0 })
}
