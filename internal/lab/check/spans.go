package check

import (
	"cmp"
	"math"
	"slices"
)

// forever is later than any run, and safe to add to.
const forever = Time(math.MaxInt64 / 4)

// Span is the time from From up to To.
type Span struct{ From, To Time }

// touches reports whether s holds any instant from from to to, both included.
func (s Span) touches(from, to Time) bool { return s.From <= to && from < s.To }

// spans is a set of instants; once merged, in order and disjoint.
type spans []Span

func (ss spans) merged() spans {
	slices.SortFunc(ss, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	var out spans
	for _, s := range ss {
		switch last := len(out) - 1; {
		case s.To <= s.From:
		case last >= 0 && s.From <= out[last].To:
			out[last].To = max(out[last].To, s.To)
		default:
			out = append(out, s)
		}
	}
	return out
}

func (ss spans) touches(from, to Time) bool {
	return slices.ContainsFunc(ss, func(s Span) bool { return s.touches(from, to) })
}

// around returns the span that holds all of from to to.
func (ss spans) around(from, to Time) (Span, bool) {
	for _, s := range ss {
		if s.From <= from && to < s.To {
			return s, true
		}
	}
	return Span{}, false
}

// after returns the first instant, from t on, that is outside the set.
func (ss spans) after(t Time) Time {
	if s, ok := ss.around(t, t); ok {
		return s.To
	}
	return t
}

// prolonged returns a copy in which every span ends so much later.
func (ss spans) prolonged(by Time) spans {
	var out spans
	for _, s := range ss {
		out = append(out, Span{s.From, min(s.To+by, forever)})
	}
	return out
}

// within returns the part of the set that lies in a span.
func (ss spans) within(bounds Span) (out spans) {
	for _, s := range ss {
		if part := (Span{max(s.From, bounds.From), min(s.To, bounds.To)}); part.From <= part.To {
			out = append(out, part)
		}
	}
	return out
}

// length is how much of the time from from to to is in a merged set.
func (ss spans) length(from, to Time) (total Time) {
	for _, s := range ss {
		total += max(0, min(s.To, to)-max(s.From, from))
	}
	return total
}

// edge is one end of a span that belongs to something numbered.
type edge struct {
	at   Time
	of   int
	step int // +1 where the span begins, -1 where it ends
}

// sortEdges puts ends before beginnings, since a span does not hold its To.
func sortEdges(edges []edge) {
	slices.SortFunc(edges, func(a, b edge) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.step, b.step))
	})
}
