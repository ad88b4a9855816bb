package route

// This file has what links show of the network's load: neighbours' words for the tempo, and full lines.

import (
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Load is what the links to some neighbours show together. It is zero if none of them is heard.
type Load struct {
	// Tempo is that which most of them need.
	Tempo flow.TempoWord
	// Full says that most of the links are holding messages up.
	Full bool
	// Strain is the time that a message and its echo take on the median link, over that which shows a full one.
	Strain    float64
	RoundTrip time.Duration // the median
}

// Load returns that of the links to some neighbours.
func (ls *Links) Load(now time.Duration, neighbours []roster.ID) Load {
	var heard []*link
	for _, id := range neighbours {
		if ls.Heard(now, id) {
			heard = append(heard, ls.links[id])
		}
	}
	if len(heard) == 0 {
		return Load{}
	}
	most := len(heard)/2 + 1
	return Load{
		Tempo:     highest(heard, most, func(l *link) flow.TempoWord { return l.tempo }),
		Full:      lo.CountBy(heard, func(l *link) bool { return now < l.window.fullUntil }) >= most,
		Strain:    float64(highest(heard, most, func(l *link) time.Duration { return l.delay() })) / float64(ls.slowEcho()),
		RoundTrip: highest(heard, most, (*link).roundTrip),
	}
}

// delay returns how long a message now takes to be echoed. What the last heartbeat did not echo shows a queue before it has passed through it.
func (l *link) delay() time.Duration {
	trip := l.trips[1]
	if w := &l.window; w.flying-w.unmarked > params.LeastWindow {
		trip = max(trip, l.echoAt-time.Duration(w.flights.Front().reading)*time.Millisecond)
	}
	return trip + l.window.queued
}

// LatelyFull says whether a link has held messages up within params.PressedFor.
func (ls *Links) LatelyFull(id roster.ID) bool {
	l := ls.links[id]
	return l != nil && l.latelyFull(ls.flushedAt)
}

func (l *link) latelyFull(now time.Duration) bool {
	return l.window.fullUntil > 0 && now < l.window.fullUntil+params.PressedFor
}

// Reword returns a heartbeat's body with another word for the tempo.
func Reword(body []byte, word flow.TempoWord) []byte {
	return append(slices.Clone(body[:max(0, len(body)-1)]), byte(word))
}
