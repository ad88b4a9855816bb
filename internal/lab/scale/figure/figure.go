// Package figure turns the results of large simulations into the tables and plots of docs/scale.md.
package figure

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/lab/scale"
)

// Files returns the figures by their files' names. Two or more of the results must be of the whole story.
func Files(results []*scale.Result) (map[string]string, error) {
	results = slices.Clone(results)
	slices.SortStableFunc(results, func(a, b *scale.Result) int {
		return cmp.Or(a.Peers-b.Peers, cmp.Compare(b.Focus, a.Focus), cmp.Compare(a.Seed, b.Seed))
	})
	var sizes []size
	for _, r := range results {
		if r.Focus == scale.Whole {
			sizes = append(sizes, sizeOf(r, results))
		}
	}
	if len(sizes) < 2 {
		return nil, fmt.Errorf("%d of the results are of the whole story; give at least two, of different sizes", len(sizes))
	}
	var t tables
	t.WriteString("# Simulated results\n\n`make scale` writes this file. [scale.md](../scale.md) says what was simulated, and what was scaled back.\n")
	t.runs(results)
	t.outcomes(results)
	t.loads(sizes)
	t.parts("An ordinary peer's bytes", "kB/s in the last epoch.", sizes, func(s size) map[string]float64 { return s.Loads[len(s.Loads)-1].OrdinaryKB })
	t.parts("Live heap that every peer has", "MiB, with each part weighed apart.", sizes, func(s size) map[string]float64 { return s.SharedMiB })
	t.parts("Live heap by role", "MiB, with what every peer has.", sizes, func(s size) map[string]float64 { return s.heaps })
	return map[string]string{
		"results.md": t.String(),
		"bytes.svg":  plot("Received, kB/s", append(byRole(sizes, kb), everyReport(sizes)...)),
		"cpu.svg":    plot("CPU, % of a core (modelled from counted work)", byRole(sizes, cpu)),
	}, nil
}

// size is the loads at one size of network.
type size struct {
	*scale.Result
	loads map[scale.Role]scale.Load
	heaps map[string]float64
}

// sizeOf takes each role's heaviest epoch. Only a run that is focused on the courts gives them their full load.
func sizeOf(r *scale.Result, all []*scale.Result) size {
	s := size{r, map[scale.Role]scale.Load{}, map[string]float64{}}
	var shared float64
	for _, mib := range r.SharedMiB {
		shared += mib
	}
	for _, run := range all {
		for _, role := range scale.Roles {
			if role.Judges() && (run.Peers != r.Peers || run.Focus != scale.Courts) || !role.Judges() && run != r {
				continue
			}
			for _, epoch := range run.Loads {
				if l, ok := epoch.ByRole[role]; ok {
					s.loads[role] = s.loads[role].Most(l)
				}
			}
			if mib, ok := run.RoleMiB[role]; ok {
				s.heaps[string(role)] = max(s.heaps[string(role)], shared+mib)
			}
		}
	}
	return s
}

func kb(l scale.Load) float64  { return l.KB }
func cpu(l scale.Load) float64 { return l.CPUPercent }

func byRole(sizes []size, of func(scale.Load) float64) (lines []line) {
	for _, role := range scale.Roles {
		l := line{name: string(role)}
		for _, s := range sizes {
			if load, ok := s.loads[role]; ok {
				l.points = append(l.points, point{float64(s.Peers), of(load)})
			}
		}
		if l.points != nil {
			lines = append(lines, l)
		}
	}
	return lines
}

// everyReport is arithmetic, and a floor: each report once down a lane and once to each member, with no
// receipts or retries; and for the hot item's committee, those of half the network in ten seconds.
func everyReport(sizes []size) []line {
	const burstSeconds = 10
	ordinary, hot := line{name: "every report: ordinary", formula: true}, line{name: "every report: hot, 10 s", formula: true}
	for _, s := range sizes {
		n, each := float64(s.Peers), float64(quota.MeanPerSecond*s.Hold*(s.CommitteeSize+s.Hops)*scale.ReportBytes)/1000
		ordinary.points = append(ordinary.points, point{n, each})
		hot.points = append(hot.points, point{n, each + n/2*scale.ReportBytes/1000/burstSeconds})
	}
	return []line{ordinary, hot}
}

type tables struct{ strings.Builder }

func (t *tables) table(title, note string, columns ...string) {
	fmt.Fprintf(t, "\n## %s\n\n%s\n\n| %s |\n|%s\n", title, note, strings.Join(columns, " | "), strings.Repeat("---|", len(columns)))
}

func (t *tables) row(format string, cells ...any) { fmt.Fprintf(t, "| "+format+" |\n", cells...) }

func name(r *scale.Result) string {
	return thousands(r.Peers) + ", " + string(r.Focus)
}

func thousands(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}

func (t *tables) runs(results []*scale.Result) {
	t.table("The runs", "An edition's spread is the time until 50%, 95% and 99% of all honest peers have it. Unsaved reports are of the epochs before the last that was watched.",
		"peers", "seed", "T", "committees played", "crowding", "panels", "hops", "links", "epochs of mail", "spread, s", "reached", "reports saved", "unsaved")
	for _, r := range results {
		t.row("%s | %d | %d | %d of %s | %.1f | %d | %d | %d | %d of %g s | %.2f, %.2f, %.2f | %.3f%% | %s | %s", name(r), r.Seed, r.Threshold, r.Slice, thousands(r.Committees),
			r.Crowding, r.Panels, r.Hops, r.Links, len(r.Loads), r.Epoch, r.Spread.P50, r.Spread.P95, r.Spread.P99, 100*r.Spread.Reached, thousands(r.Saved), thousands(r.Unsaved))
	}
}

func (t *tables) outcomes(results []*scale.Result) {
	t.table("Promises and time to flag", "Seeds are pooled. Times are p50, p90, p99 and the longest. The time to count runs from the last delivery until the count is within a quarter. Count errors are the lowest, p1, p10, p50, p90, p99 and the highest.",
		"peers", "items", "missed", "wrongly listed", "miscounted", "entries each", "time to call, s", "time to flag, s", "time to count, s", "count error, %")
	pool := map[scale.Kind]*scale.Outcome{}
	for i, r := range results {
		for kind, o := range r.Outcomes {
			pool[kind] = cmp.Or(pool[kind], new(scale.Outcome))
			pool[kind].Add(o)
		}
		if i+1 < len(results) && name(results[i+1]) == name(r) {
			continue
		}
		for _, kind := range slices.Sorted(maps.Keys(pool)) {
			t.outcome(name(r), kind, pool[kind])
		}
		clear(pool)
	}
}

func (t *tables) outcome(run string, kind scale.Kind, o *scale.Outcome) {
	if o.Due == 0 {
		t.row("%s | %s | | %d of %d | | | | | |", run, kind, o.Framed, o.Barred)
		return
	}
	e := scale.QuantilesOf(o.Errors)
	t.row("%s | %s | %d of %d | %d of %d | %d | %.1f | %s | %s | %s | %+.1f, %+.1f, %+.1f, %+.1f, %+.1f, %+.1f, %+.1f",
		run, kind, o.Missed, o.Due, o.Framed, o.Barred, o.Miscounted, float64(o.Entries)/float64(o.Due), times(o.Calls), times(o.Flags), times(o.Counts),
		100*e.Min, 100*e.P1, 100*e.P10, 100*e.P50, 100*e.P90, 100*e.P99, 100*e.Max)
}

func times(seconds []float64) string {
	q := scale.QuantilesOf(seconds)
	return fmt.Sprintf("%.1f, %.1f, %.1f, %.1f", q.P50, q.P90, q.P99, q.Max)
}

func (t *tables) loads(sizes []size) {
	first, last := sizes[0], sizes[len(sizes)-1]
	allowed := math.Pow(math.Log(float64(last.Peers))/math.Log(float64(first.Peers)), 2)
	columns := []string{"role"}
	for _, s := range sizes {
		columns = append(columns, thousands(s.Peers))
	}
	t.table("Load by role", fmt.Sprintf("kB/s received, and %% of a core, over the heaviest epoch. Growth is in each, from the first size to the last; log² n grows %.2f times.", allowed),
		append(columns, "growth")...)
	for _, role := range scale.Roles {
		t.growth(string(role), sizes, func(s size) scale.Load { return s.loads[role] })
	}
	t.growth("the busiest of all", sizes, size.busiest)
	t.growth("hot item's committee, without lying neighbours' fakes", sizes, func(s size) scale.Load {
		l := s.loads[scale.HotMember]
		l.KB = l.HonestKB
		return l
	})
}

func (s size) busiest() (most scale.Load) {
	for _, l := range s.loads {
		most = most.Most(l)
	}
	return most
}

func (t *tables) growth(name string, sizes []size, of func(size) scale.Load) {
	cells, growth := []string{name}, ""
	for _, s := range sizes {
		cell := ""
		if l := of(s); l.KB > 0 {
			cell = fmt.Sprintf("%.0f kB/s, %.1f%%", l.KB, l.CPUPercent)
		}
		cells = append(cells, cell)
	}
	if a, b := of(sizes[0]), of(sizes[len(sizes)-1]); a.KB > 0 && b.KB > 0 {
		growth = fmt.Sprintf("%.2f, %.2f", b.KB/a.KB, b.CPUPercent/a.CPUPercent)
	}
	t.row("%s | %s", strings.Join(cells, " | "), growth)
}

// parts splits a figure of the ordinary peer's, the largest part first.
func (t *tables) parts(title, note string, sizes []size, of func(size) map[string]float64) {
	columns, largest := []string{"for"}, of(sizes[len(sizes)-1])
	for _, s := range sizes {
		columns = append(columns, thousands(s.Peers))
	}
	t.table(title, note, columns...)
	order := func(a, b string) int { return cmp.Or(cmp.Compare(largest[b], largest[a]), cmp.Compare(a, b)) }
	for _, part := range slices.SortedFunc(maps.Keys(largest), order) {
		cells := []string{part}
		for _, s := range sizes {
			cells = append(cells, fmt.Sprintf("%.1f", of(s)[part]))
		}
		t.row("%s", strings.Join(cells, " | "))
	}
}
