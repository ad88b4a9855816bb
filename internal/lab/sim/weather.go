package sim

import (
	"time"

	"tallyfold.org/tallyfold/internal/clock"
)

// weather is the background of one run: trouble that the protocol is meant to
// shrug off, and that therefore excuses no peer from any promise.
type weather struct {
	jitter    time.Duration // the most that is added to a frame's delay
	loss      float64       // of frames, each of which stalls its link
	resets    float64       // of frames, each of which ends its link
	sync      time.Duration // the longest usual sync
	slowSyncs float64       // of syncs, which take up to slowSync
	// sites, if set, is how many the peers are dealt out to. Only frames between two of them are lost, and take betweenSites.
	sites int
}

const (
	slowSync     = time.Second
	betweenSites = 50 * time.Millisecond
)

var calm = weather{jitter: 100 * time.Microsecond, sync: 2 * time.Millisecond}

var threeSites = weather{sites: 3, jitter: 10 * time.Millisecond, loss: 0.01, sync: 20 * time.Millisecond}

// drawWeather makes runs differ in kind, and not only in detail: each sort of
// trouble is absent from some, so that it cannot hide what the others would show.
func (w *world) drawWeather() {
	const ms = time.Millisecond
	w.weather = weather{
		jitter:    oneOf(w, ms, 10*ms, 80*ms),
		loss:      oneOf(w, 0, 0.001, 0.02),
		resets:    oneOf(w, 0, 0.0001, 0.001),
		sync:      oneOf(w, ms, 20*ms, 150*ms),
		slowSyncs: oneOf(w, 0, 0.005),
	}
	reach, skew := oneOf(w, ms, 20*ms, 75*ms), oneOf(w, 0, clock.Skew/10, clock.Skew)
	for _, n := range w.nodes {
		n.distance, n.clockError = w.between(0, reach), w.between(-skew, skew)
	}
}

func (w *world) latency(from, to *node) time.Duration {
	return from.distance + to.distance + w.apart(from, to) + w.between(0, w.weather.jitter)
}

func (w *world) apart(from, to *node) time.Duration {
	if sites := w.weather.sites; sites == 0 || int(from.id)%sites == int(to.id)%sites {
		return 0
	}
	return betweenSites
}

// stall returns for how long a frame is held up by being lost. TCP's timeout is a round trip more than its least.
func (w *world) stall(from, to *node) (held time.Duration) {
	roundTrip := 2 * w.apart(from, to)
	if w.weather.sites > 0 && roundTrip == 0 {
		return 0
	}
	for wait := retransmitAfter + roundTrip; wait < silenceTimeout && w.chance(w.weather.loss); wait *= 2 {
		held += wait
	}
	return held
}

func (w *world) syncDelay() time.Duration {
	if w.chance(w.weather.slowSyncs) {
		return w.between(0, slowSync)
	}
	return w.between(0, w.weather.sync)
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }
