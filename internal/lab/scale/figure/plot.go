package figure

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The plot's size, and the margins around its data, in SVG units.
const (
	width, height            = 760.0, 420.0
	left, right, top, bottom = 64.0, 190.0, 40.0, 48.0
	labelHeight              = 15.0
)

var colours = []string{"#0072b2", "#56b4e9", "#d55e00", "#009e73", "#8a6d00", "#cc79a7", "#7b3294"}

type point struct{ x, y float64 }

type line struct {
	name   string
	points []point // from left to right
	// formula is set if the line is arithmetic, not a run's.
	formula bool
}

// axes are logarithmic.
type axes struct{ least, most point }

func (a axes) place(p point) point {
	part := func(v, least, most float64) float64 { return math.Log(v/least) / math.Log(most/least) }
	return point{left + part(p.x, a.least.x, a.most.x)*(width-left-right), height - bottom - part(p.y, a.least.y, a.most.y)*(height-top-bottom)}
}

func axesFor(lines []line) axes {
	a := axes{least: point{math.Inf(1), math.Inf(1)}}
	for _, l := range lines {
		for _, p := range l.points {
			a = axes{point{min(a.least.x, p.x), min(a.least.y, p.y)}, point{max(a.most.x, p.x), max(a.most.y, p.y)}}
		}
	}
	a.least.y, a.most.y = math.Pow(10, math.Floor(math.Log10(a.least.y))), 1.2*a.most.y
	return a
}

type drawing struct{ strings.Builder }

func (d *drawing) text(at point, anchor, colour, s string) {
	fmt.Fprintf(d, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", at.x, at.y, anchor, colour, html.EscapeString(s))
}

func (d *drawing) rule(from, to point) {
	fmt.Fprintf(d, `<path d="M%.0f %.0fL%.0f %.0f" stroke="#ddd"/>`+"\n", from.x, from.y, to.x, to.y)
}

// plot draws lines against the number of peers, each named at its right end.
func plot(title string, lines []line) string {
	a, d := axesFor(lines), new(drawing)
	fmt.Fprintf(d, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" font-size="13">`+"\n", width, height)
	d.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	d.text(point{left, top / 2}, "start", "black", title)
	d.grid(a, lines[0].points)

	order := slices.Clone(lines)
	end := func(l line) point { return a.place(l.points[len(l.points)-1]) }
	slices.SortStableFunc(order, func(l, m line) int { return cmp.Compare(end(l).y, end(m).y) })
	labelY := 0.0
	for _, l := range order {
		colour, dashes := "#666", "5 4"
		if !l.formula {
			colour, dashes = colours[slices.IndexFunc(lines, func(m line) bool { return m.name == l.name })%len(colours)], "none"
		}
		var path []string
		for _, p := range l.points {
			at := a.place(p)
			path = append(path, fmt.Sprintf("%.0f,%.0f", at.x, at.y))
			if !l.formula {
				fmt.Fprintf(d, `<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/>`+"\n", at.x, at.y, colour)
			}
		}
		fmt.Fprintf(d, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2" stroke-dasharray="%s"/>`+"\n", strings.Join(path, " "), colour, dashes)
		labelY = max(labelY+labelHeight, end(l).y+labelHeight/4)
		d.text(point{width - right + labelHeight, labelY}, "start", colour, l.name)
	}
	return d.String() + "</svg>\n"
}

func (d *drawing) grid(a axes, sizes []point) {
	for decade := a.least.y; decade < a.most.y; decade *= 10 {
		for _, y := range []float64{decade, 2 * decade, 5 * decade} {
			if at := a.place(point{a.least.x, y}); y < a.most.y {
				d.rule(at, a.place(point{a.most.x, y}))
				d.text(point{left - labelHeight/2, at.y + labelHeight/4}, "end", "#444", fmt.Sprintf("%.6g", y))
			}
		}
	}
	for _, p := range sizes {
		at := a.place(point{p.x, a.least.y})
		d.rule(at, a.place(point{p.x, a.most.y}))
		d.text(point{at.x, at.y + labelHeight}, "middle", "#444", thousands(int(p.x)))
	}
	d.text(point{(left + width - right) / 2, height - labelHeight/2}, "middle", "#444", "peers (both axes logarithmic)")
}
