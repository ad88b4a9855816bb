package plane

// A way has a bit for each lane that a row may take, and for each link that it may take them on.
// Committees share bits, so only Plane.owes has the last word.
type way uint64

const (
	wayByLane way = 1 << iota // and the two after it
	_
	_
	wayToMates
	wayOffPath
	wayByCommittee // and all after it

	committeeWays = 64 - iota + 1
)

func wayTo(committee int) way { return wayByCommittee << (committee % committeeWays) }

func (l *link) way() way {
	switch {
	case l.mate:
		return wayToMates
	case l.onPath():
		return wayTo(l.committee)
	}
	return wayOffPath
}

func (p *Plane) wayOf(r row) (w way) {
	switch {
	case r.marks.has(Slow):
		w = wayByLane << SlowLane
	case r.marks.has(earlier | Dealt | Late):
		w = wayByLane << KeptLane
	case r.marks.has(keeper) && r.marks.has(Own|toAny&^r.places.of(p.committee)):
		w = wayByLane<<FirstLane | wayByLane<<KeptLane
	case r.marks.has(keeper):
		w = wayByLane << KeptLane
	default:
		w = wayByLane << FirstLane
	}
	if r.marks.has(earlier) {
		return w | wayOffPath
	}
	if r.marks.has(Own | Shared) {
		w |= wayToMates
	}
	if r.marks.has(Around) {
		return w | ^(wayOffPath - 1)
	}
	onward := r.marks & toAny
	if r.marks.has(keeper) {
		onward |= r.places.of(p.committee) - 1
	}
	if !p.seated() {
		return w
	}
	for mark, committee := range r.places.each {
		if onward.has(mark) || mark.has(ToKeepers) && p.steps[committee] == committee {
			w |= wayTo(p.steps[committee])
		}
	}
	return w
}
