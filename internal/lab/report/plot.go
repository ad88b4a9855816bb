package report

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"strings"
)

// The widths of plots, and the margins around their data, in SVG units.
const (
	wide, narrow             = 1000.0, 330.0
	top, right, bottom       = 14.0, 16.0, 36.0
	wideLeft, narrowLeft     = 84.0, 44.0
	labelGap, labelHalfWidth = 7.0, 4.0
)

// plot is one chart. Both axes run from 0; its methods take data coordinates.
type plot struct {
	Title, Note         string
	width, height, left float64
	maxX, maxY          float64
	body                strings.Builder
}

func newPlot(title, note string, width, height, maxX, maxY float64) *plot {
	p := &plot{Title: title, Note: note, width: width, height: height, left: wideLeft, maxX: max(maxX, 1e-3), maxY: max(maxY, 1e-3)}
	if width == narrow {
		p.left = narrowLeft
	}
	return p
}

// SVG returns the drawing. All text in it has been escaped.
func (p *plot) SVG() template.HTML {
	return template.HTML(fmt.Sprintf(`<svg viewBox="0 0 %g %g" role="img" aria-label="%s">%s</svg>`,
		p.width, p.height, html.EscapeString(p.Title), p.body.String()))
}

func (p *plot) x(v float64) float64 {
	return p.left + min(max(v/p.maxX, 0), 1)*(p.width-p.left-right)
}

func (p *plot) y(v float64) float64 {
	return p.height - bottom - min(max(v/p.maxY, 0), 1)*(p.height-top-bottom)
}

func (p *plot) text(x, y float64, anchor, s string) {
	fmt.Fprintf(&p.body, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, html.EscapeString(s))
}

func (p *plot) xAxis(label string) {
	for _, v := range ticks(p.maxX, p.width/90) {
		p.line("grid", point{v, 0}, point{v, p.maxY})
		p.text(p.x(v), p.y(0)+16, "middle", number(v))
	}
	p.text(p.x(p.maxX/2), p.height-labelHalfWidth, "middle", label)
}

func (p *plot) yAxis(unit string) {
	for _, v := range ticks(p.maxY, 4) {
		p.line("grid", point{0, v}, point{p.maxX, v})
		p.yLabel(v, number(v)+unit)
	}
}

func (p *plot) yLabel(v float64, s string) { p.text(p.left-labelGap, p.y(v)+labelHalfWidth, "end", s) }

// ticks returns about so many round numbers from 0 to limit.
func ticks(limit, about float64) []float64 {
	step := math.Pow(10, math.Floor(math.Log10(limit/about)))
	for _, factor := range []float64{2, 2.5, 2} {
		if limit/step > about*1.3 {
			step *= factor
		}
	}
	var values []float64
	for i := 0.0; i*step <= limit*1.0001; i++ {
		values = append(values, i*step)
	}
	return values
}

type point struct{ x, y float64 }

// line leaves out points that fall on the one before, so that its size does not
// grow with the run's.
func (p *plot) line(class string, points ...point) {
	fmt.Fprintf(&p.body, `<polyline class="%s" points="`, class)
	last := ""
	for _, pt := range points {
		if at := fmt.Sprintf("%.0f,%.0f ", p.x(pt.x), p.y(pt.y)); at != last {
			p.body.WriteString(at)
			last = at
		}
	}
	p.body.WriteString(`"/>`)
}

// dots draws one dot for all the points that share a place.
func (p *plot) dots(class string, points []point) {
	drawn := map[point]bool{}
	fmt.Fprintf(&p.body, `<path class="dots %s" d="`, class)
	for _, pt := range points {
		if at := (point{2 * math.Round(p.x(pt.x)/2), 2 * math.Round(p.y(pt.y)/2)}); !drawn[at] {
			drawn[at] = true
			fmt.Fprintf(&p.body, "M%g %gh0", at.x, at.y)
		}
	}
	p.body.WriteString(`"/>`)
}

// box fills from one corner to the other, never too thin to see.
func (p *plot) box(class string, from, to point, tip string) {
	fmt.Fprintf(&p.body, `<rect class="%s" x="%.1f" y="%.1f" width="%.1f" height="%.1f"><title>%s</title></rect>`,
		class, p.x(from.x), p.y(to.y), max(p.x(to.x)-p.x(from.x), 2), p.y(from.y)-p.y(to.y), html.EscapeString(tip))
}
