package sim

import (
	"io"
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// The hardware that slow seeds draw from. Their networks have little mail, so the slowest
// of it is still enough, and excuses no peer from any promise.
var (
	slowSpeeds = []float64{0, 0.2, 0.05, 0.03}
	slowDisks  = []trace.Limits{{}, {SyncsPerS: 30, DiskMiBPerS: 1}, {SyncsPerS: 5, DiskMiBPerS: 0.3}}
	slowLinks  = []float64{0, 10, 2}
)

// slowDown adds limits to a trace. Liars get none, since attackers can buy what they need.
func slowDown(o *Options) {
	random := rand.New(rand.NewPCG(o.Seed, 3))
	draw := func() trace.Limits {
		limits := slowDisks[random.IntN(len(slowDisks))]
		limits.Speed = slowSpeeds[random.IntN(len(slowSpeeds))]
		limits.MbitPerS = slowLinks[random.IntN(len(slowLinks))]
		return limits
	}
	limits, alike := draw(), random.IntN(2) == 0
	var lines []trace.Line
	for peer := range o.Header.Nodes {
		if slices.Contains(o.Header.Liars, peer) {
			continue
		}
		if !alike {
			limits = draw()
		}
		lines = append(lines, trace.Line{Fault: trace.Limit, Peers: []int{peer}, Limits: limits})
	}
	o.Next = merge(o.Next, lines)
}

// planStarving declares an overload, and has the simulator cause it. The relief comes
// early, so that promise 1 is judged again before the trace ends.
func planStarving(o *Options) {
	random, epoch := rand.New(rand.NewPCG(o.Seed, 3)), o.Header.Epoch
	tenths := func(n int) float64 { return float64(n) * epoch / 10 }
	from := 1 + random.IntN(2)
	o.Header.Overload = &trace.Overload{From: tenths(from), To: tenths(from + 2 + random.IntN(6))}
	o.Starve = true
}

// merge returns a trace's lines and some more, which must also be in order of time.
func merge(next func() (trace.Line, error), more []trace.Line) func() (trace.Line, error) {
	ahead, err := next()
	return func() (trace.Line, error) {
		if len(more) > 0 && (err == io.EOF || more[0].T <= ahead.T) {
			line := more[0]
			more = more[1:]
			return line, nil
		}
		if err != nil {
			return trace.Line{}, err
		}
		line := ahead
		ahead, err = next()
		return line, nil
	}
}
