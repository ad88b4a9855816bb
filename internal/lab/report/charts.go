package report

import (
	"slices"

	"tallyfold.org/tallyfold/internal/lab/check"
)

// headroom keeps the highest point off a plot's edge.
const headroom = 1.05

func flagsOverTime(c clock, flags []check.Flag) *plot {
	var listed, apart, never []point
	longest := 1.0
	for _, f := range flags {
		pt := point{f.From.Seconds(), f.Took.Seconds()}
		switch {
		case f.Listed && f.Apart:
			apart = append(apart, pt)
		case f.Listed:
			listed = append(listed, pt)
		case !f.Apart:
			never = append(never, pt)
		default:
			continue
		}
		longest = max(longest, pt.y)
	}
	p := c.plot("Time to flag, by when the item became popular",
		"A dot is an item. Red: never listed, which counts as the rest of the run. Orange: promise 1 may not have been owed to it, and it is reported apart.",
		230, longest*headroom)
	p.yAxis(" s")
	p.dots("second", apart)
	p.dots("first", listed)
	p.dots("bad", never)
	return p
}

func flagDistribution(flags []check.Flag) *plot {
	var seconds []float64
	for _, f := range flags {
		if !f.Apart {
			seconds = append(seconds, f.Took.Seconds())
		}
	}
	slices.Sort(seconds)
	points, longest := []point{{0, 0}}, 1.0
	for i, s := range seconds {
		share := func(items int) float64 { return 100 * float64(items) / float64(len(seconds)) }
		points, longest = append(points, point{s, share(i)}, point{s, share(i + 1)}), max(longest, s)
	}
	p := newPlot("Share of popular items flagged within a time",
		"From the offer that makes an item popular until 95% of the reachable honest peers list it.", wide, 210, longest*headroom, 100)
	p.xAxis("seconds")
	p.yAxis("%")
	p.line("first", points...)
	return p
}

// loads gives no plot for a cost that was not measured, as in the simulator.
func loads(all []check.Load) []*plot {
	var plots []*plot
	for _, cost := range []struct {
		title string
		of    func(check.Load) float64
	}{
		{"CPU, % of a core", func(l check.Load) float64 { return l.CPUPercent }},
		{"Peak memory, MiB", func(l check.Load) float64 { return l.PeakRSSMiB }},
		{"Received, kB/s", func(l check.Load) float64 { return l.RxKBPerS }},
	} {
		values := make([]float64, len(all))
		for i, l := range all {
			values[i] = cost.of(l)
		}
		if len(values) > 0 && slices.Max(values) > 0 {
			plots = append(plots, ranked(cost.title, values))
		}
	}
	return plots
}

func ranked(title string, values []float64) *plot {
	slices.Sort(values)
	slices.Reverse(values)
	p := newPlot(title, "", narrow, 190, float64(len(values)), values[0]*headroom)
	p.xAxis("honest peers, highest first")
	p.yAxis("")
	points := []point{{0, 0}}
	for i, v := range values {
		points = append(points, point{float64(i), v}, point{float64(i + 1), v})
	}
	p.line("area", append(points, point{p.maxX, 0})...)
	return p
}
