package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/rules"
)

// growth is the life of a network as e2e/growth plays it, with the same deadlines. It has no authorities, so the
// versions come at set times. Times are in epochs from t=0.
type growth struct {
	*testing.T
	*world
	lines  []trace.Line
	terms  []term // by peer
	outage struct{ from, to float64 }
	cases  map[string]int
}

// term is when a peer is on the roster, and when it is killed.
type term struct{ from, to, killed float64 }

const (
	growthEpoch  = 6 * time.Second
	growthEpochs = 30
	never        = math.MaxFloat64
)

func TestANetworkOutlivesItsFoundersInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	g := &growth{T: t, terms: slices.Repeat([]term{{-never, never, never}}, 5), cases: map[string]int{}}
	founders, lost := []int{0, 1, 2, 3, 4}, []int{5, 7, 9, 11, 13, 15, 17, 19, 21, 23}
	g.change(0.2, 15)
	g.change(3.2, 5)
	g.kill(g.change(6.2, 0, founders...)+3, founders)
	g.kill(12.2, lost)
	dropped := g.change(20.2, 0, lost...)
	g.outage.from, g.outage.to = 12.2, dropped+1
	returned := g.change(dropped+1.2, 1)
	g.planMail()

	header := trace.Header{Nodes: 5, Epoch: growthEpoch.Seconds(), Epochs: growthEpochs, Schemes: []string{"claim"}}
	header.Popular, header.Rare = workload.Thresholds(header.Nodes, 0, 0)
	o := Options{Header: header, Next: linesOf(g.lines), Seed: 1, Calm: true}
	var err error
	if g.world, err = newWorld(o); err != nil {
		t.Fatal(err)
	}
	o.Progress = func(string) {
		if g.Now() < 0 { // The first stage.
			g.Go(g.followMail)
			g.Go(g.watch)
			g.Go(func() { g.awaitReady(dropped) })
			g.Go(func() { g.awaitReady(returned + 1) })
		}
	}
	h, err := g.run(t.Context(), o)
	needNoViolation(t, h, err)
	for _, what := range []string{"listed", "listed after the outage", "not listed", "count", "saved", "epoch", "current", "ready"} {
		needCases(t, what, g.cases[what], 1)
	}
}

// change plans a version, and returns when it begins.
func (g *growth) change(at float64, joins int, leave ...int) float64 {
	line := trace.Line{T: at * growthEpoch.Seconds(), Fault: trace.Roster, Leave: leave}
	begins := float64(trace.FirstEpoch(line.At(), growthEpoch, 0))
	for range joins {
		line.Join, g.terms = append(line.Join, len(g.terms)), append(g.terms, term{begins, never, never})
	}
	for _, peer := range leave {
		g.terms[peer].to = begins
	}
	g.lines = append(g.lines, line)
	return begins
}

func (g *growth) kill(at float64, peers []int) {
	for _, peer := range peers {
		g.terms[peer].killed = at
	}
	g.lines = append(g.lines, trace.Line{T: at * growthEpoch.Seconds(), Fault: trace.Kill, Peers: peers})
}

// serving returns the peers that are up at a time, and are members then and for so many epochs more.
func (g *growth) serving(at, more float64) (peers []int) {
	for peer, t := range g.terms {
		if t.from <= at && math.Floor(at)+more < t.to && at < t.killed {
			peers = append(peers, peer)
		}
	}
	return peers
}

// planMail gives a new message to up to eight peers, twenty times a second.
func (g *growth) planMail() {
	dice := rand.New(rand.NewPCG(1, 1))
	for at := time.Duration(0); at < growthEpochs*growthEpoch; at += 50 * time.Millisecond {
		holders := g.serving(float64(at)/float64(growthEpoch), 0)
		dice.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		holders = holders[:min(len(holders), 1+dice.IntN(8))]
		g.lines = append(g.lines, trace.Line{T: at.Seconds(), Deliver: fmt.Sprintf("%032x", int64(at)), To: holders})
	}
	slices.SortStableFunc(g.lines, func(a, b trace.Line) int { return cmp.Compare(a.T, b.T) })
}

func (g *growth) age() float64 { return float64(g.Now()) / float64(growthEpoch) }

func (g *growth) outageSince(then float64) bool {
	return g.age() >= g.outage.from && then < g.outage.to
}

// expect counts a check of what a peer said, unless it has been killed.
func (g *growth) expect(what string, peer int, holds bool, said any) {
	if g.nodes[peer].process == nil {
		return
	}
	if g.cases[what]++; !holds {
		g.fail(fmt.Errorf("at epoch %.2f, peer %d fails the check %q: %+v", g.age(), peer, what, said))
	}
}

// followMail asks about each message an epoch after it came, and looks it up a lease later.
func (g *growth) followMail() {
	for _, line := range g.lines {
		if line.Deliver == "" || !g.Sleep(line.At()+growthEpoch-g.Now()) {
			continue
		}
		item, came := history.Item{Scheme: "claim", Fingerprint: line.Deliver}, line.T/growthEpoch.Seconds()
		lasting := g.serving(came, 2)
		staying := slices.DeleteFunc(slices.Clone(line.To), func(peer int) bool { return !slices.Contains(lasting, peer) })
		g.Go(func() {
			if !g.Sleep(params.Lease(growthEpoch)) {
				return
			}
			for _, peer := range g.serving(g.age(), 1) {
				g.lookUp(peer, item, came, len(staying), len(line.To))
			}
		})
		if len(staying) > 0 {
			g.Go(func() { g.awaitSaved(staying[0], item, came) })
		}
	}
}

func (g *growth) lookUp(peer int, item history.Item, came float64, least, most int) {
	got, err := g.nodes[peer].Lookup(item)
	listed, outage := got.Status == client.Popular, g.outageSince(came)
	if listed {
		g.expect("count", peer, got.Count <= most && (outage || 4*got.Count >= 3*least), got)
	}
	switch need := g.founded.Roster.Sizes.Need; {
	case most < need:
		g.expect("not listed", peer, !listed && (outage || err == nil), got)
	case least >= need && came >= g.outage.to:
		g.expect("listed after the outage", peer, listed, got)
	case least >= need && !outage:
		g.expect("listed", peer, listed, got)
	}
}

// awaitSaved gives a report two epochs from its mail to have receipts from most of a committee, for each epoch that it counts in.
func (g *growth) awaitSaved(peer int, item history.Item, came float64) {
	newest, _ := g.nodes[peer].Report(item, g.founded.Genesis.EpochAt(g.wall()))
	if !g.Sleep(growthEpoch) {
		return
	}
	for later := range uint64(rules.Hold) {
		got, _ := g.nodes[peer].Report(item, newest.ReportEpoch+later)
		if saved := got.State == client.Saved; saved || !g.outageSince(came) {
			g.expect("saved", peer, saved && 2*len(got.Receipts) > len(got.Committee), got)
		}
	}
}

// watch asks every serving peer for its standing, once a second. One may be stale, or 5%.
func (g *growth) watch() {
	for g.Sleep(-g.Now()); g.age() < growthEpochs && g.Sleep(time.Second); {
		if g.outageSince(g.age()) {
			continue
		}
		peers, stale := g.serving(g.age(), 1), 0
		for _, peer := range peers {
			got, err := g.nodes[peer].Status()
			if err != nil || got.Stale {
				stale++
			}
			g.expect("epoch", peer, err != nil || got.Epoch >= g.founded.Genesis.EpochAt(g.wall().Add(-clock.Skew)), got.Standing)
			g.expect("current", peer, stale <= max(1, len(peers)/20), got.Standing)
		}
	}
}

// awaitReady gives all serving peers an epoch, from some time on, to be ready at once.
func (g *growth) awaitReady(from float64) {
	unready := func(peer int) bool {
		got, err := g.nodes[peer].Status()
		return err != nil || got.Stale || got.CatchingUp
	}
	g.Sleep(time.Duration(from*float64(growthEpoch)) - g.Now())
	for g.age() < from+1 && slices.ContainsFunc(g.serving(from, 0), unready) && g.Sleep(100*time.Millisecond) {
	}
	for _, peer := range g.serving(from, 0) {
		g.expect("ready", peer, !unready(peer), "it is not")
	}
}
