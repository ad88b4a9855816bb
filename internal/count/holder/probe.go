package holder

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// mostProbeGap bounds the time between probes of one committee.
	mostProbeGap = 16 * time.Second
	// reprobeLanes is on how many lanes old bundles are asked about again, twice
	// an epoch, in case every honest member that had one has lost its disk.
	reprobeLanes = 3
	// probeLoss is the chance that a probe reaches no honest member, where it does not go on every lane.
	probeLoss = 0.08
	// leastProbeLanes has a small committee probed on all of its lanes each time.
	leastProbeLanes = 11
	// maxProbe bounds the roots in one message.
	maxProbe = 1 << 12
)

// placements are the bundles that are said to have this peer's reports.
type placements struct {
	byRoot      map[rootIn]*placement
	byCommittee map[int]*probing
	committees  []*probing
	due         time.Duration // the soonest of theirs
}

// rootIn names a bundle. The same reports make the same root in any committee.
type rootIn struct {
	committee int
	root      uint64
}

type placement struct {
	reports []*report
	// asked has a bit for each lane that may yet say that it is missing, so
	// that a liar gets no more than one copy for each probe.
	asked   uint64
	missing int
}

type probing struct {
	committee int
	roots     []uint64
	// once and twice are how many have been asked about so often. Nothing
	// answers a probe that is lost, and there may be only one honest member to hear it.
	once, twice  int
	due, reprobe time.Duration
	restored     time.Duration // the peer's RestoredAt, at the last probe
	// lane and relane are where the next of each starts. With one for both, reprobes could keep to the same few lanes.
	lane, relane int
}

// add has a root probed for some of its reports. It may be known already: a liar's tree can have several leaves for one holder.
func (ps *placements) add(o *Outbox, p opened, reports []*report) {
	root := evidence.Short(p.root)
	key := rootIn{p.committee, root}
	if ps.byRoot[key] == nil {
		ps.byRoot[key] = &placement{}
	}
	ps.byRoot[key].reports = append(ps.byRoot[key].reports, reports...)
	c := ps.byCommittee[p.committee]
	if c == nil {
		c = &probing{committee: p.committee, lane: o.Random.IntN(o.Layout.Lanes()), reprobe: o.Now.Mono + o.Genesis.Epoch}
		c.relane = c.lane
		c.due = o.Now.Mono + time.Duration(o.Random.Int64N(int64(o.probeGap())))
		ps.byCommittee[p.committee], ps.committees, ps.due = c, append(ps.committees, c), min(ps.due, c.due)
	}
	c.roots = append(c.roots, root)
	if len(p.signatures) == 0 { // Any one liar can say this much.
		c.due = min(c.due, o.Now.Mono+o.BundleEvery()/2)
		ps.due = min(ps.due, c.due)
	}
}

// probeGap leaves time, within promise 1's two epochs, to send again and prove what a probe finds missing.
func (o *Outbox) probeGap() time.Duration { return min(2*o.Genesis.Epoch/5, mostProbeGap) }

func (o *Outbox) probe() {
	ps, now := &o.placements, o.Now.Mono
	if now < ps.due+o.patience()/2 {
		return
	}
	ps.due = now + o.probeGap()
	for _, c := range ps.committees {
		if c.due <= now {
			if c.restored != o.RestoredAt { // A peer can be in touch while most lanes are cut.
				c.once, c.twice = 0, 0
			}
			c.due, c.restored = now+o.probeGap(), o.RestoredAt
			if c.reprobe <= now {
				c.reprobe = now + o.Genesis.Epoch/2
				o.ask(c, c.roots[:c.twice], c.relane, min(reprobeLanes, o.Layout.Lanes()))
				c.relane += reprobeLanes
			}
			o.ask(c, c.roots[c.twice:], c.lane, o.probeLanes())
			c.lane += o.probeLanes()
			if o.InTouch { // Otherwise the probe may be lost, and is made again.
				c.twice, c.once = c.once, len(c.roots)
			}
		}
		ps.due = min(ps.due, c.due)
	}
}

// probeLanes is enough to reach one honest member, which passes the bundle on. A root's two probes go on all between them.
func (o *Outbox) probeLanes() int {
	if o.Wide() {
		return o.Router.Width(probeLoss)
	}
	if o.Layout.Meshed() { // Probes go direct, and are cheap. There may be one honest member, and one probe may be lost.
		return o.Layout.Lanes()
	}
	return min(o.Layout.Lanes(), max(leastProbeLanes, (o.Layout.Lanes()+1)/2))
}

func (o *Outbox) ask(c *probing, roots []uint64, first, width int) {
	if len(roots) == 0 {
		return
	}
	roots = roots[max(0, len(roots)-maxProbe):]
	lanes, mask := make([]int, width), uint64(0)
	for i := range lanes {
		lanes[i] = (first + i) % o.Layout.Lanes()
		mask |= 1 << (lanes[i] % 64)
	}
	for _, root := range roots {
		o.placements.byRoot[rootIn{c.committee, root}].asked |= mask
	}
	o.Router.SendDirect(post.ToLane(c.committee), &wire.Message_Probe{Probe: &wire.Roots{Epoch: o.Epoch, Roots: roots}}, post.Lazy, lanes...)
}

// TakeMissing sends reports again to a member that does not have their bundle.
func (o *Outbox) TakeMissing(f post.Flow, w *wire.Roots) {
	bit := uint64(1) << (f.Lane % 64)
	member, _ := o.Layout.Place(f.Origin)
	for _, root := range w.Roots {
		p := o.placements.byRoot[rootIn{member.Committee, root}]
		if p == nil || p.asked&bit == 0 || o.Layout.At(member.Committee, f.Lane) != f.Origin {
			continue
		}
		p.asked &^= bit
		for _, r := range p.reports { // Directly if it can be: a liar on the lane may have said this, to have them sent its way.
			o.pack(parcelKey{member.Committee, f.Lane, saved, true}, r)
		}
		o.Counters["reports_resent"] += uint64(len(p.reports))
		if p.missing++; p.missing == o.Layout.Lanes()/3+1 {
			o.reroute(member.Committee, o.route(member.Committee), 2) // Its lane ends at a member that keeps bundles from the honest.
		}
	}
}
