// Package post gets messages to neighbours in batches, and to everyone else down lanes.
//
// A frame costs far more than the bytes in it, so each link has one outgoing
// frame, which leaves when the most urgent message in it is due.
package post

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Haste is the longest that a message may wait for company on one link.
type Haste time.Duration

// The degrees of haste.
const (
	Now  = Haste(0)
	Soon = Haste(300 * time.Millisecond)
	// Lazy is also how often an idle link has a pulse.
	Lazy = Haste(time.Second)
)

// hastes are in the order of their numbers on the wire.
var hastes = []Haste{Lazy, Soon, Now}

// SilenceLimit is for how long a neighbour counts as heard. Promise 4 allows five seconds.
const SilenceLimit = 4500 * time.Millisecond

// breakGap is a gap between pulses so long that the link was broken meanwhile.
const breakGap = 1600 * time.Millisecond

// pauseGap is a gap between ticks so long that it is a pause, and says nothing of the links.
const pauseGap = 3 * time.Second

// fullFrameBytes ends a frame, so that with one more message it is within a link's limit.
const fullFrameBytes = 1 << 20

// A new frame starts with room for the last and a little more, within a bound.
const usualSlack, maxUsual = 256, 2 << 10

// Office holds what is waiting to leave on each link that is up.
type Office struct {
	slowness  time.Duration
	leisure   time.Duration
	now, woke time.Duration
	links     map[roster.ID]*link
	up        []roster.ID     // ascending
	times     []time.Duration // scratch space
}

type link struct {
	upAt   time.Duration
	full   [][]byte
	frame  []byte
	usual  int // room for a frame like the last
	due    time.Duration
	echoMS uint64
	echoAt time.Duration
	// unbrokenFrom is since when pulses have kept coming, up to echoAt.
	unbrokenFrom time.Duration
	// trips are the last two round trips. The lower counts, so that one pause is not taken for congestion.
	trips [2]time.Duration
	// heardUntil is reckoned from when we sent the pulse that was echoed, so
	// frames that waited out a pause in a buffer prove nothing.
	heardUntil time.Duration
}

// NewOffice returns an office with no links.
func NewOffice() *Office { return &Office{links: map[roster.ID]*link{}} }

// Advance sets the monotonic time.
func (o *Office) Advance(now time.Duration) {
	if now-o.now > pauseGap {
		o.woke = now
	}
	o.now = now
}

// Now returns the monotonic time.
func (o *Office) Now() time.Duration { return o.now }

// Linger lets every message wait a little longer, and those that are not due now
// perhaps longer still, so that a machine that is short of CPU sends fewer frames.
func (o *Office) Linger(all, unhurried time.Duration) {
	o.slowness, o.leisure = all, max(all, unhurried)
}

// LinkUp starts a link afresh.
func (o *Office) LinkUp(id roster.ID) {
	o.links[id] = &link{upAt: o.now, due: o.now, heardUntil: -1}
	if i, found := slices.BinarySearch(o.up, id); !found {
		o.up = slices.Insert(o.up, i, id)
	}
}

// LinkDown forgets a link, and what was waiting on it.
func (o *Office) LinkDown(id roster.ID) {
	delete(o.links, id)
	if i, found := slices.BinarySearch(o.up, id); found {
		o.up = slices.Delete(o.up, i, i+1)
	}
}

// Up returns the neighbours whose links are up, until one goes up or down.
func (o *Office) Up() []roster.ID { return o.up }

// IsUp says whether there is a link to the peer.
func (o *Office) IsUp(id roster.ID) bool { return o.links[id] != nil }

// Send queues an encoded message, or drops it if the link is down.
func (o *Office) Send(to roster.ID, message []byte, h Haste) {
	l := o.links[to]
	if l == nil {
		return
	}
	if l.frame == nil {
		l.frame = make([]byte, 0, max(l.usual, len(message)+64))
	}
	linger := o.leisure
	if h == Now {
		linger = o.slowness
	}
	l.frame, l.due = wire.Append(l.frame, message), min(l.due, o.now+time.Duration(h)+min(linger, time.Duration(Soon)))
	if len(l.frame) >= fullFrameBytes {
		l.full, l.frame, l.due = append(l.full, l.frame), nil, o.now
	}
}

// Hear takes a neighbour's pulse, and says whether it is heard again after a silence that its link outlasted.
func (o *Office) Hear(from roster.ID, p *wire.Pulse) (back bool) {
	l := o.links[from]
	if l == nil {
		return false
	}
	if l.echoMS == 0 && p.SentMs != 0 {
		l.due = o.now // The neighbour may be waiting for this to start answering.
	}
	if l.echoMS == 0 || o.now-l.echoAt > breakGap+4*o.slowness {
		l.unbrokenFrom = o.now
	}
	l.echoMS, l.echoAt = p.SentMs, o.now
	if p.EchoMs != 0 && p.EchoMs <= o.nowMS() {
		sent := time.Duration(p.EchoMs-1) * time.Millisecond
		back = 0 <= l.heardUntil && l.heardUntil < o.now && o.now <= sent+SilenceLimit
		l.heardUntil = max(l.heardUntil, sent+SilenceLimit)
		if sent+time.Millisecond >= o.woke {
			l.trips = [2]time.Duration{l.trips[1], max(0, o.now-sent-time.Duration(p.HeldMs)*time.Millisecond)}
		}
	}
	return back
}

// Lag returns the round trip that a third of the links beat. Overload, here or
// all around, slows every link; liars can slow only their own. But they may be most of
// what a partition leaves, so it is 0 unless most of so many neighbours have a link.
func (o *Office) Lag(neighbours int) time.Duration {
	o.times = o.times[:0]
	for _, l := range o.links {
		if l.heardUntil >= 0 {
			o.times = append(o.times, min(l.trips[0], l.trips[1]))
		}
	}
	if len(o.times) <= neighbours/2 {
		return 0
	}
	slices.Sort(o.times)
	return o.times[len(o.times)/3]
}

// Pulsing returns how many links have had a pulse lately. It shows a cut two seconds before Heard does.
func (o *Office) Pulsing() (links int) {
	for _, l := range o.links {
		if l.echoMS != 0 && o.now-l.echoAt <= breakGap+time.Duration(Lazy) {
			links++
		}
	}
	return links
}

// Lasting returns how many links have been up since before a moment.
func (o *Office) Lasting(since time.Duration) (links int) {
	for _, l := range o.links {
		if l.upAt < since {
			links++
		}
	}
	return links
}

// Trip returns the longer of a link's last two round trips, or 0 if it has none.
func (o *Office) Trip(id roster.ID) time.Duration {
	if l := o.links[id]; l != nil {
		return max(l.trips[0], l.trips[1])
	}
	return 0
}

func (o *Office) nowMS() uint64 { return uint64(o.now.Milliseconds()) + 1 }

// HeardUntil returns when a neighbour will have been silent for too long.
func (o *Office) HeardUntil(id roster.ID) time.Duration {
	if l := o.links[id]; l != nil {
		return l.heardUntil
	}
	return -1
}

// Together returns the latest moment, after the given one, at which pulses were coming from most of
// the neighbours at once; or else the given one. Two minorities heard in turn are not a majority.
func (o *Office) Together(neighbours []roster.ID, after time.Duration) time.Duration {
	o.times = o.times[:0]
	links := make([]*link, 0, len(neighbours))
	for _, id := range neighbours {
		if l := o.links[id]; l != nil && l.echoMS != 0 && l.echoAt > after {
			links, o.times = append(links, l), append(o.times, l.echoAt)
		}
	}
	slices.Sort(o.times)
	for _, moment := range slices.Backward(o.times[:max(0, len(links)-len(neighbours)/2)]) {
		together := 0
		for _, l := range links {
			if l.unbrokenFrom <= moment && moment <= l.echoAt {
				together++
			}
		}
		if 2*together > len(neighbours) {
			return moment
		}
	}
	return after
}

// Heard says whether a neighbour has lately echoed a pulse.
func (o *Office) Heard(id roster.ID) bool { return o.now <= o.HeardUntil(id) }

// Flush sends the frames that are due, each ending with a pulse made from p.
func (o *Office) Flush(p *wire.Pulse, send func(to roster.ID, frame []byte)) {
	p.SentMs = o.nowMS()
	pulse := &wire.Message_Pulse{Pulse: p}
	for _, id := range o.up {
		l := o.links[id]
		if l.due > o.now {
			continue
		}
		for _, frame := range l.full {
			send(id, frame)
		}
		p.EchoMs, p.HeldMs = l.echoMS, uint32((o.now - l.echoAt).Milliseconds())
		send(id, wire.Append(l.frame, wire.Encode(pulse)))
		l.usual = min(len(l.frame)+usualSlack, maxUsual)
		l.full, l.frame, l.due = nil, nil, o.now+time.Duration(Lazy)
	}
}
