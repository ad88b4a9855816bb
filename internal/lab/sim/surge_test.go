package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A surge asks too much of a network for two epochs. Two epochs of light mail follow.
type surge struct {
	hops int
	thin bool
	// lie is what a quarter of the peers say of the pace.
	lie string
	// rate is each peer's mail a second meanwhile, and cpu the share of its processor that it is left.
	rate, cpu float64
}

const (
	surgeEpoch = 20 * time.Second
	surgeEnds  = 2 * surgeEpoch
	lightMail  = 6

	honestPeers                = 24
	campaignHolders, otherMail = 5, 20
)

// Lines of 1 Mbit/s carry 15 reports a second from each peer.
func TestFullLinesGoOnListingWhileLiarsMisstateThePace(t *testing.T) {
	const capacity = 15
	playSurges(t, capacity,
		surge{hops: 2, thin: true, lie: trace.Urge, rate: 2 * capacity, cpu: 1},
		surge{hops: 1, thin: true, lie: trace.Throttle, rate: 5 * capacity, cpu: 1},
		surge{hops: 2, thin: true, lie: trace.Urge, rate: 20 * capacity, cpu: 1},
	)
}

// The machines carry their mail with ease, and with a quarter of their cores only half of it.
func TestAQuarterOfTheCoresGoOnListingWhileLiarsMisstateThePace(t *testing.T) {
	const capacity = 40
	playSurges(t, capacity,
		surge{hops: 1, lie: trace.Throttle, rate: 2 * capacity, cpu: 0.25},
		surge{hops: 2, lie: trace.Urge, rate: 2 * capacity, cpu: 0.25},
	)
}

// One machine has far too few cores for its peers. The mail should wait, and the peers stay current.
// They must not get there by answering while counts are overdue, or by refusing nearly all.
func TestAFullMachineStaysCurrent(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	const nodes = 130
	hs := newHardship(t, "siege", workload.Options{Nodes: nodes, Epoch: 15 * time.Second, Epochs: 3})
	hs.header.PerMachine, hs.header.Limits = nodes, trace.Limits{Cores: 8, Speed: 0.18}
	hs.header.Overload = &trace.Overload{From: 0.1, To: hs.header.Length().Seconds()}
	h, summary := hs.recordCalm(t)
	t.Logf("%.3f of the answers were stale; %.0f deliveries a second were accepted, of %.0f", summary.StaleShare, summary.AcceptedPerS, summary.OfferedPerS)
	if summary.StaleShare > 0.05 {
		t.Error("over a twentieth of the answers were stale")
	}
	hs.needStaleJustWhileBehind(t, h)
	needCases(t, "listed campaigns", summary.Overload.Listed, 150)
}

// The slow cores of the quarter's surge get five times the mail that they carry.
func TestSlowCoresGoOnListingAtFiveTimesTheirCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	const capacity = 40.0
	o := surge{hops: 1, lie: trace.Throttle, rate: 5 * capacity, cpu: 0.25}.play(t)
	best := capacity * honestPeers / (campaignHolders + otherMail)
	needCases(t, "listings in the surge", o.listings[0]+o.listings[1], int(best*4/5*surgeEnds.Seconds()))
}

// Their mail fills the machines, and two sevenths of the peers are cut off for 15 s.
func TestFullMachinesRecoverFromACut(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	cutFullMachines(t, 0.22)
}

// The same machines are a quarter slower.
func TestOverfullMachinesRecoverFromACut(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	t.Parallel()
	if knownbug.Open(t, "L130", onlyLate, casesCounted) {
		return
	}
	cutFullMachines(t, 0.17)
}

func cutFullMachines(t *testing.T, speed float64) {
	const nodes, cutOff = 84, 24
	hs := newHardship(t, "siege", workload.Options{
		Nodes: nodes, Epoch: 20 * time.Second, Epochs: 3,
		Sizes: map[string]int{"committee_size": 12, "links": 24, "paths": 8, "jury_size": 36},
	})
	hs.header.PerMachine, hs.header.Limits = 12, trace.Limits{Cores: 1, Speed: speed}
	all := rand.New(rand.NewPCG(1, 1)).Perm(nodes)
	hs.add(trace.Line{T: 10, Fault: trace.Partition, Sides: [][]int{all[:cutOff], all[cutOff:]}}, trace.Line{T: 25, Fault: trace.Heal})
	hs.recordCalm(t)
}

// playSurges asks for four fifths of the best rate at which all mail is saved too.
// The second epoch pays for what the first let in before the pace fell.
func playSurges(t *testing.T, capacity float64, surges ...surge) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	t.Parallel()
	best := capacity * honestPeers / (campaignHolders + otherMail)
	for _, s := range surges {
		t.Run(fmt.Sprintf("%d hops, %s, %v a second", s.hops, s.lie, s.rate), func(t *testing.T) {
			t.Parallel()
			o := s.play(t)
			t.Logf("%+v", o)
			needCases(t, "listings in the surge", o.listings[0]+o.listings[1], int(best*4/5*surgeEnds.Seconds()))
			needCases(t, "listings in its second epoch", o.listings[1], int(best*3/5*surgeEpoch.Seconds()))
			if o.staleShare > 0.01 {
				t.Errorf("%.3f of the answers were stale", o.staleShare)
			}
			// Thin lines are still full then, with the mail that was held back.
			if !s.thin && o.slowestAfter > 3*time.Second || o.slowestAfter > 7*time.Second {
				t.Errorf("an epoch after the relief, a listing took %v", o.slowestAfter)
			}
		})
	}
}

// An outcome has the listings in each of a surge's epochs, and the slowest listing from an epoch after its end.
type outcome struct {
	listings     [2]int
	staleShare   float64
	slowestAfter time.Duration
}

func (s surge) play(t *testing.T) (o outcome) {
	options := workload.Options{
		Nodes: 32, Epoch: surgeEpoch, Epochs: 4, Liars: new(0.25),
		Sizes: map[string]int{"committee_size": 8, "links": 16, "paths": 6, "jury_size": 32, "hops": s.hops},
	}
	hs := newHardship(t, "steady", options)
	hs.lines = nil
	usual, all := trace.Limits{Cores: 2, Speed: 0.4}, rand.New(rand.NewPCG(1, 1)).Perm(options.Nodes)
	if s.thin {
		usual.Speed, usual.MbitPerS = 1, 1
	}
	hs.header.PerMachine, hs.header.Limits = 8, usual
	hs.header.Overload = &trace.Overload{From: 0.1, To: surgeEnds.Seconds()}
	hs.add(
		trace.Line{Attack: s.lie, By: hs.header.Liars},
		trace.Line{Fault: trace.Limit, Peers: all, Limits: trace.Limits{Cores: usual.Cores, Speed: s.cpu * usual.Speed, MbitPerS: usual.MbitPerS}},
		trace.Line{T: surgeEnds.Seconds(), Fault: trace.Limit, Peers: all, Limits: usual},
	)
	s.mail(hs, slices.DeleteFunc(slices.Clone(all), hs.lies))
	slowest := hs.timeCertifying(surgeEnds + surgeEpoch)
	h, summary := hs.recordCalm(t)
	o.slowestAfter = slowest()
	o.staleShare = summary.StaleShare
	for _, f := range check.Run(h).Flags {
		f.Took -= params.Lease(surgeEpoch) // This times the network's work, which the lease follows.
		if at := f.From + f.Took; f.Listed && at < surgeEnds {
			o.listings[at/surgeEpoch]++
		}
	}
	return o
}

// timeCertifying times the campaigns from some moment on, until 95% of the honest peers have their certificates. They are shown only after a lease, whose length varies.
func (hs *hardship) timeCertifying(from time.Duration) (slowest func() time.Duration) {
	campaigns := slices.DeleteFunc(slices.Clone(hs.lines), func(l trace.Line) bool { return len(l.To) < campaignHolders || l.At() < from })
	lacks, took := map[roster.ID][]trace.Line{}, map[string][]time.Duration{}
	for id := range roster.ID(hs.header.Nodes) {
		lacks[id] = slices.Clone(campaigns)
	}
	hs.ticked = func(at time.Duration, id roster.ID, l *list.List) {
		lacks[id] = slices.DeleteFunc(lacks[id], func(c trace.Line) (has bool) {
			if at >= c.At() {
				if _, has = l.Certified(parse(history.Item{Scheme: "stamp", Fingerprint: c.Deliver})); has {
					took[c.Deliver] = append(took[c.Deliver], at-c.At())
				}
			}
			return has
		})
	}
	return func() (slowest time.Duration) {
		const enough = (95*honestPeers + 99) / 100
		for _, c := range campaigns {
			if len(took[c.Deliver]) < enough {
				return time.Hour
			}
			slowest = max(slowest, took[c.Deliver][enough-1])
		}
		return slowest
	}
}

// mail has a fifth of its deliveries in campaigns, each with five holders.
func (s surge) mail(hs *hardship, honest []int) {
	random, items := rand.New(rand.NewPCG(1, 1)), 0
	deliver := func(at float64, to ...int) {
		items++
		hs.add(trace.Line{T: at, Deliver: fmt.Sprintf("%040x", items), To: to})
	}
	for at := 0.0; at < hs.header.Length().Seconds(); {
		var campaign []int
		for _, i := range random.Perm(len(honest))[:campaignHolders] {
			campaign = append(campaign, honest[i])
		}
		deliver(at, campaign...)
		for range otherMail {
			deliver(at, honest[random.IntN(len(honest))])
		}
		rate := s.rate
		if at >= surgeEnds.Seconds() {
			rate = lightMail
		}
		at += (campaignHolders + otherMail) / rate / float64(len(honest))
	}
}
