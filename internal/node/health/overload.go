package health

import "tallyfold.org/tallyfold/client"

func (f Facts) overload() *client.Trouble {
	s := f.Status
	if s.HeldBack == 0 {
		return nil
	}
	const fix = "a burst passes by itself; if this lasts, most of the network's nodes need more CPU or bandwidth"
	return finding("overload", fix, "%d reports are held back, since the network takes only %g a second from each peer; "+
		"%d have expired unsent since this node started", s.HeldBack, s.Pace, s.Counters["reports_expired_unsent"])
}
