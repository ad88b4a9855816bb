package workload

import (
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A newcomer takes after a founder. It gets half of that one's mail, is on its side of a partition, and suffers its faults.
type newcomer struct {
	peer, model int
	// It runs from one time, and is surely on the roster from another.
	started, seated float64
}

// rosters has a twentieth of the peers join, and two epochs later as many more, while as many leave.
func rosters(s *script) {
	siege(s)
	s.changeRoster(0.3*s.Epoch, s.fivePercent(), nil)
	s.changeRoster(2.3*s.Epoch, s.fivePercent(), pick(s.rng, s.everyone, s.fivePercent()))
}

// sites leaves its first five epochs to faults of whole machines. Then it cuts off every third peer for three quarters of an
// epoch, and later has the changes of rosters. Where the machines are a multiple of three, those peers are every third machine's.
func sites(s *script) {
	siege(s)
	s.changeRoster(6.3*s.Epoch, s.fivePercent(), nil)
	s.changeRoster(8.3*s.Epoch, s.fivePercent(), pick(s.rng, s.everyone, s.fivePercent()))
	site := slices.DeleteFunc(slices.Clone(s.everyone), func(peer int) bool { return peer%3 != 0 })
	s.cutOff(span{5.4 * s.Epoch, 6.15 * s.Epoch}, site)
}

// WithRosters adds one to three roster changes to a workload of the soak, and three epochs for them.
// No change raises the liars' share of the network above a third, or shrinks a network of custom juries.
func (w *Workload) WithRosters() *Workload {
	w.Header.Epochs += roster.Notice
	rest := w.script
	w.script = func(s *script) {
		rng := stream(s.Seed, "rosters")
		founders, size, liars, t := s.everyone, s.Nodes, len(s.Liars), 0.0
		least := max(minNodes, 2*s.Nodes/3, int(math.Ceil(s.Popular*float64(s.Nodes))))
		if s.CustomSizes["jury_size"] > 0 {
			least = s.Nodes
		}
		some := func() int { return []int{0, 1, 1 + rng.IntN(s.Nodes/3)}[rng.IntN(3)] }
		for range 1 + rng.IntN(3) {
			joins := some()
			size += joins
			var leave []int
			for _, peer := range pick(rng, founders, some()) {
				if size <= least || !s.lying[peer] && 3*liars >= size {
					continue
				}
				if leave, size = append(leave, peer), size-1; s.lying[peer] {
					liars--
				}
			}
			founders, t = without(founders, leave), t+between(rng, 0, 1.2*s.Epoch)
			s.changeRoster(t, joins, leave)
		}
		rest(s)
	}
	return w
}

// changeRoster plans a version. Calls must be in order of time, and before those for the faults that newcomers are to share.
func (s *script) changeRoster(t float64, joins int, leave []int) {
	line := trace.Line{T: toMillisecond(t), Fault: trace.Roster, Leave: leave}
	s.lastVersion = trace.FirstEpoch(line.At(), s.EpochLength(), s.lastVersion)
	for _, model := range pick(s.rng, s.honest, joins) {
		n := newcomer{s.Nodes + len(s.due.newcomers), model, t, float64(s.lastVersion) * s.Epoch}
		line.Join, s.due.newcomers = append(line.Join, n.peer), append(s.due.newcomers, n)
	}
	s.due.add(line)
}

// recast gives a newcomer its part in a line.
func (n newcomer) recast(line trace.Line) trace.Line {
	beside := func(peers []int) []int {
		if line.T > n.started && slices.Contains(peers, n.model) {
			return append(slices.Clip(peers), n.peer)
		}
		return peers
	}
	if i := slices.Index(line.To, n.model); i >= 0 && line.T >= n.seated && line.Deliver[n.peer%len(line.Deliver)] < '8' {
		line.To = slices.Replace(slices.Clone(line.To), i, i+1, n.peer)
	}
	line.Peers, line.Sides = beside(line.Peers), slices.Clone(line.Sides)
	for i, side := range line.Sides {
		line.Sides[i] = beside(side)
	}
	return line
}
