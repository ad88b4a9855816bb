package holder

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// probeBundles is how many bundles' time goes by between probes of one committee.
	probeBundles = 4
	// reprobeLanes is on how many lanes old bundles are asked about again, twice
	// an epoch, in case every honest member that had one has lost its disk.
	reprobeLanes = 3
	// maxProbe bounds the roots in one message.
	maxProbe = 1 << 12
)

// placements are the bundles that are said to have this peer's reports.
type placements struct {
	byRoot      map[uint64]*placement
	byCommittee map[int]*probing
	committees  []*probing
	due         time.Duration // the soonest of theirs
}

type placement struct {
	committee int
	reports   []*report
	// asked has a bit for each lane that may yet say that it is missing, so
	// that a liar gets no more than one copy for each probe.
	asked   uint64
	missing int
}

type probing struct {
	committee    int
	roots        []uint64
	probed       int // how many have been asked about on every lane
	due, reprobe time.Duration
	lane         int // where the next reprobe starts
}

func (ps *placements) add(o *Outbox, p opened) {
	root := evidence.Short(p.root)
	if ps.byRoot[root] != nil {
		return
	}
	ps.byRoot[root] = &placement{committee: p.committee, reports: p.reports}
	c := ps.byCommittee[p.committee]
	if c == nil {
		c = &probing{committee: p.committee, lane: o.Random.IntN(o.Layout.Lanes()), reprobe: o.Now.Mono + o.Genesis.Epoch}
		c.due = o.Now.Mono + time.Duration(o.Random.Int64N(int64(probeBundles*o.BundleEvery())))
		ps.byCommittee[p.committee], ps.committees, ps.due = c, append(ps.committees, c), min(ps.due, c.due)
	}
	c.roots = append(c.roots, root)
}

func (o *Outbox) probe() {
	ps, now := &o.placements, o.Now.Mono
	if now < ps.due {
		return
	}
	ps.due = now + probeBundles*o.BundleEvery()
	for _, c := range ps.committees {
		if c.due <= now {
			c.due = now + probeBundles*o.BundleEvery()
			if c.reprobe <= now {
				c.reprobe, c.lane = now+o.Genesis.Epoch/2, c.lane+reprobeLanes
				o.ask(c, c.roots[:c.probed], min(reprobeLanes, o.Layout.Lanes()))
			}
			o.ask(c, c.roots[c.probed:], o.Layout.Lanes())
			if o.InTouch { // Otherwise the probe may be lost, and is made again.
				c.probed = len(c.roots)
			}
		}
		ps.due = min(ps.due, c.due)
	}
}

func (o *Outbox) ask(c *probing, roots []uint64, width int) {
	if len(roots) == 0 {
		return
	}
	roots = roots[max(0, len(roots)-maxProbe):]
	lanes, mask := make([]int, width), uint64(0)
	for i := range lanes {
		lanes[i] = (c.lane + i) % o.Layout.Lanes()
		mask |= 1 << (lanes[i] % 64)
	}
	for _, root := range roots {
		o.placements.byRoot[root].asked |= mask
	}
	o.Router.Send(post.ToLane(c.committee), &wire.Message_Probe{Probe: &wire.Roots{Epoch: o.Epoch, Roots: roots}}, post.Lazy, lanes...)
}

// TakeMissing sends reports again to a member that does not have their bundle.
func (o *Outbox) TakeMissing(f post.Flow, w *wire.Roots) {
	bit := uint64(1) << (f.Lane % 64)
	for _, root := range w.Roots {
		p := o.placements.byRoot[root]
		if p == nil || p.asked&bit == 0 || o.Layout.At(p.committee, f.Lane) != f.Origin {
			continue
		}
		p.asked &^= bit
		for _, r := range p.reports {
			o.pack(parcelKey{p.committee, f.Lane, true}, r)
		}
		o.Counters["reports_resent"] += uint64(len(p.reports))
		if p.missing++; p.missing == o.Layout.Lanes()/3+1 {
			o.reroute(p.committee, o.route(p.committee), 2) // Its lane ends at a member that keeps bundles from the honest.
		}
	}
}
