package feed

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
)

// pulses knows which juries are at work. A head shows that the list has what they have certified, but not that they still certify.
type pulses struct {
	benches map[uint64][]pulse // by roster version, then jury; the last is the stand-by
	// until is when fewer than half of the juries will have a pulse that is fresh, and the stand-by none.
	until time.Duration
	// cutAt is when the peer last had no heads or too few neighbours. No jury can be expected to work then.
	cutAt time.Duration
}

// A pulse is a jury's newest. until is when it is no longer fresh, and silentAt when the stand-by should take over.
// heardAt is when any update of the jury last came.
type pulse struct{ until, silentAt, heardAt time.Duration }

// take is told when the pulse's epoch ends. What its jury does after that keeps peers current, but does not
// show that the next is at work. So if that one is not, the stand-by begins while the last still covers for it.
func (ps *pulses) take(a arrival, end time.Time) {
	version := a.update.Version
	if a.juries == 0 || a.update.IsHead() || ps.benches[version] == nil && !a.update.HasPulse() {
		return
	}
	if ps.benches[version] == nil {
		ps.benches[version] = append(slices.Repeat([]pulse{ps.inherited()}, a.juries), pulse{until: -1})
	}
	bench, freshUntil := ps.benches[version], a.made+params.Fresh
	own := &bench[a.update.Jury]
	if own.heardAt = a.came; !a.update.HasPulse() {
		return
	}
	own.until = max(own.until, freshUntil)
	overtime := max(0, a.update.Time.Sub(end))
	own.silentAt = max(own.silentAt, min(a.came-overtime+params.Fresh/2, freshUntil-params.Idle))
	var until []time.Duration
	for _, jury := range bench[:a.juries] {
		until = append(until, jury.until)
	}
	slices.Sort(until)
	ps.until = max(ps.until, until[len(until)/2], bench[a.juries].until)
}

// inherited stands for a jury that has made no pulse since the peer started, or its version began.
func (ps *pulses) inherited() pulse {
	return pulse{until: ps.until, silentAt: max(params.Fresh, ps.until-params.Fresh/2)}
}

// stopped returns a bit for each of a version's juries that has no fresh pulse, unless the stand-by has one.
func (ps *pulses) stopped(now time.Duration, version uint64) (juries uint64) {
	bench := ps.benches[version]
	if bench == nil || now <= bench[len(bench)-1].until {
		return 0
	}
	for i, jury := range bench[:len(bench)-1] {
		if now > jury.until {
			juries |= 1 << i
		}
	}
	return juries
}

// Silent says whether a jury of the version in force needs the stand-by. One that was only cut off or is only slow does not:
// the stand-by would share its full machines.
func (f *Feed) Silent(now role.Moment, version uint64, jury int) bool {
	last := f.pulses.inherited()
	if bench := f.pulses.benches[version]; bench != nil {
		last = bench[jury]
	}
	slow := now.Pressed && now.Mono < max(last.heardAt, f.pulses.cutAt)+params.Fresh
	return now.Mono > max(last.silentAt, f.pulses.cutAt+params.Fresh/2) && !slow
}
