package report

import (
	"cmp"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
)

// clock is the time axis that several plots share.
type clock struct {
	end, watched history.Time
	unchecked    []check.Span
}

func newClock(h *history.History, res *check.Result) clock {
	c := clock{end: h.Watched, watched: h.Watched, unchecked: res.Unchecked}
	h.EachAnswer(func(a *history.Answer) {
		if a.Code != 0 { // The lab's own shutdown fails every open request.
			c.end = max(c.end, a.Received)
		}
	})
	return c
}

func (c clock) plot(title, note string, height, maxY float64) *plot {
	p := newPlot(title, note, wide, height, c.end.Seconds(), maxY)
	for _, s := range c.unchecked {
		p.box("unchecked", point{s.From.Seconds(), 0}, point{s.To.Seconds(), p.maxY}, "promise 1 is not checked")
	}
	if c.watched > 0 && c.watched < c.end {
		p.box("audit", point{c.watched.Seconds(), 0}, point{p.maxX, p.maxY}, "the audit")
	}
	p.xAxis("seconds")
	return p
}

// bar is something that happened, in the timeline's row for its kind.
type bar struct {
	row, class string
	from, to   history.Time
	tip        string
}

func timeline(c clock, h *history.History) *plot {
	bars := slices.Concat(attackBars(h.Attacks, c.end), faultBars(h.Faults, c.end))
	for _, t := range h.Troubles {
		bars = append(bars, bar{t.Kind, "fault", t.From, min(t.To, c.end), fmt.Sprint(len(t.Peers), " peers")})
	}
	var rows []string
	for _, b := range bars {
		if !slices.Contains(rows, b.row) {
			rows = append(rows, b.row)
		}
	}
	const rowHeight = 20
	n := float64(max(len(rows), 1))
	p := c.plot("Attacks and faults",
		"Point at a bar for its peers. Yellow: too many peers lie or are unreachable for promise 1. Grey: the audit, in which the lab adds faults of its own.",
		top+bottom+rowHeight*n, n)
	for i, row := range rows {
		p.yLabel(n-float64(i)-0.5, row)
	}
	for _, b := range bars {
		y := n - float64(slices.Index(rows, b.row))
		p.box(b.class, point{b.from.Seconds(), y - 0.8}, point{b.to.Seconds(), y - 0.2},
			fmt.Sprintf("%s, %.1f to %.1f s: %s", b.row, b.from.Seconds(), b.to.Seconds(), b.tip))
	}
	return p
}

// attackBars gives each kind one bar, since attacks add up and do not end.
func attackBars(attacks []history.Attack, end history.Time) []bar {
	var bars []bar
	counts := map[string]int{}
	for _, a := range slices.SortedStableFunc(slices.Values(attacks), func(a, b history.Attack) int { return cmp.Compare(a.At, b.At) }) {
		if counts[a.Kind]++; counts[a.Kind] == 1 {
			bars = append(bars, bar{a.Kind, "attack", a.At, end, fmt.Sprintf("the first by %d liars", len(a.By))})
		}
	}
	for i, b := range bars {
		bars[i].tip = fmt.Sprintf("%d attacks, %s", counts[b.row], b.tip)
	}
	return bars
}

// undoneBy names the faults that end each lasting one.
var undoneBy = map[string][]string{
	history.Kill:      {history.Restart, history.Wipe},
	history.Pause:     {history.Resume, history.Restart, history.Wipe},
	history.Partition: {history.Heal, history.Partition},
}

// faultBars draws a fault until the last of its peers is back.
func faultBars(faults []history.Fault, end history.Time) []bar {
	faults = slices.SortedStableFunc(slices.Values(faults), func(a, b history.Fault) int { return cmp.Compare(a.Began, b.Began) })
	var bars []bar
	for i, f := range faults {
		b := bar{f.Kind, "fault", f.Began, f.Done, fmt.Sprint("peers ", f.Peers)}
		if f.Kind == history.Heal || f.Kind == history.Resume {
			continue
		}
		if f.Kind == history.Partition {
			b.tip = "sides of"
			for _, side := range f.Sides {
				b.tip += fmt.Sprint(" ", len(side))
			}
		}
		if undoneBy[f.Kind] != nil {
			b.to = undone(f, faults[i+1:], end)
		}
		bars = append(bars, b)
	}
	return bars
}

func undone(f history.Fault, later []history.Fault, end history.Time) history.Time {
	left := slices.Clone(f.Peers)
	for _, l := range later {
		if slices.Contains(undoneBy[f.Kind], l.Kind) {
			if left = slices.DeleteFunc(left, func(p int) bool { return slices.Contains(l.Peers, p) }); len(left) == 0 {
				return l.Done
			}
		}
	}
	return end
}

func presence(c clock, steps []check.Presence) *plot {
	var out, stale []point
	honest, most := steps[0].Reachable, 4
	for i, s := range steps {
		to := c.end
		if i+1 < len(steps) {
			to = steps[i+1].From
		}
		if to <= max(s.From, 0) || s.From >= c.end {
			continue
		}
		most = max(most, honest-s.Reachable, s.Stale)
		out = append(out, point{s.From.Seconds(), float64(honest - s.Reachable)}, point{to.Seconds(), float64(honest - s.Reachable)})
		stale = append(stale, point{s.From.Seconds(), float64(s.Stale)}, point{to.Seconds(), float64(s.Stale)})
	}
	p := c.plot("Honest peers that could not answer",
		fmt.Sprintf("Of %d. Blue: down, paused or cut off. Orange: reachable, but stale or not answering.", honest), 150, float64(most)*1.05)
	p.yAxis("")
	p.line("first", out...)
	p.line("second", stale...)
	return p
}
