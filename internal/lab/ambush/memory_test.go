//go:build !streams

package ambush

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// sink is a log that keeps nothing, so that the heap is the peer's own.
type sink struct {
	store.Files // The old plane has none.
	bytes       int64
}

func (*sink) Replay(func(uint64, int64, []byte)) (bool, error) { return false, nil }
func (*sink) Read(uint64, int64, []byte) error                 { return errors.New("nothing is kept") }
func (*sink) Drop(uint64) error                                { return nil }

func (s *sink) Append(_ uint64, record []byte) (int64, error) {
	s.bytes += int64(len(record))
	return s.bytes - int64(len(record)), nil
}

// A glutton is one member among 1,000 peers, a third of which lie.
// The roster plans for eight times the usual mail, so that the limits which follow from it are far beyond its memory.
type glutton struct {
	*rulestest.Network
	*peer.Peer
	now          clock.Time
	committee    int
	liars, mates []roster.ID // the mates lie too
	items, turn  int
	before       int // the heap
}

const gluttonsEpoch = 5

func newGlutton() *glutton {
	g := &glutton{Network: foundWithEpoch(1000, 5*time.Minute, func(s *roster.Sizes) { s.PlannedMail *= 8 })}
	g.now.Wall = g.Genesis.StartOf(gluttonsEpoch)
	g.liars = slices.DeleteFunc(slices.Clone(g.Network.Roster.IDs()), func(id roster.ID) bool { return id%3 != 2 })
	g.mates = g.Layout.Members(g.committee)[1:8]
	g.Peer = rulestest.Must(peer.New(peer.Config{
		Genesis: g.Genesis, Network: g.Network.Network, Rosters: []*roster.Roster{g.Network.Roster},
		Keys: []*sig.PrivateKey{g.Key(g.Layout.At(g.committee, 0))}, Log: &sink{},
	}, g.now))
	g.tick()
	g.before = g.heap()
	return g
}

func (g *glutton) tick() {
	if g.now = g.now.Add(params.Tick); g.Tick(g.now).Sync {
		g.Synced(nil)
	}
}

// heap returns by how much the live heap has grown.
func (g *glutton) heap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	runtime.KeepAlive(g)
	return int(stats.HeapAlloc) - g.before
}

// reckoned returns the memory that the member thinks its reports take.
func (g *glutton) reckoned() int {
	queues := g.Status(g.now).Queues
	return queues[slices.IndexFunc(queues, func(q flow.Queue) bool { return q.Name == "to_store" })].Bytes
}

// item returns a new one, for which the member's committee is one of some choices.
func (g *glutton) item(firstChoice, lastChoice int) evidence.Item {
	for {
		g.items++
		item := rulestest.ItemOf(evidence.Claim, g.items)
		if choice, belongs := g.Assign(item).Choice(g.committee); belongs && choice >= firstChoice && choice <= lastChoice {
			return item
		}
	}
}

// feed has the next lying mate send true claims of new items, each with so many holders.
func (g *glutton) feed(as scene.Purpose, epoch uint64, loud bool, reports, holders int) {
	var claims []evidence.Report
	for len(claims) < reports {
		item := g.item(0, rules.Fallbacks)
		for range holders {
			g.turn++
			claims = append(claims, g.Network.Report(item, g.liars[g.turn%len(g.liars)], epoch))
		}
	}
	slices.SortStableFunc(claims, func(a, b evidence.Report) int { return int(a.Holder) - int(b.Holder) })
	m := carrying(as, g.Period(epoch), claims...)
	m.Loud = loud
	_ = g.Receive(g.now, g.mates[g.items%len(g.mates)], m.AppendTo(nil))
}

// The bound on memory rests on what a member reckons, and liars choose the shape of what it stores.
func TestAMemberNeverTakesMoreMemoryThanItReckons(t *testing.T) {
	for _, c := range []struct {
		as               scene.Purpose
		reports, holders int
	}{{scene.Shares, 128, 1}, {scene.Shares, 128, 2}, {scene.Shares, 128, 4}, {scene.Shares, 128, 64}, {scene.Batches, 1, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			g := newGlutton()
			for g.reckoned() < 12<<20 {
				for range 3 * 128 / max(c.reports, 8) {
					g.feed(c.as, gluttonsEpoch, false, c.reports, c.holders)
				}
				g.tick()
			}
			for range 100 {
				g.tick()
			}
			t.Logf("%d reports take %d bytes, and are reckoned as %d", g.Status(g.now).TalliedReports, g.heap(), g.reckoned())
			if g.heap() > g.reckoned() {
				t.Fail()
			}
		})
	}
}

// Lying mates send shares and batches as fast as they are read, for every epoch that is open.
func TestLiarsCannotFillAMembersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes two minutes, and over a gigabyte")
	}
	g := newGlutton()
	for tick := range int(11 * time.Minute / params.Tick) {
		epoch := g.Genesis.EpochAt(g.now.Wall) - uint64(tick%3)
		for i, as := range []scene.Purpose{scene.Shares, scene.Shares, scene.Shares, scene.Shares, scene.Batches, scene.Batches} {
			g.feed(as, epoch, i < 2, rules.MaxBatchReports, g.Network.Roster.Sizes.Need)
		}
		if g.tick(); tick%1200 == 0 && g.heap() > params.StoredBytes {
			t.Fatalf("after %v its heap is %d MiB", g.now.Mono, g.heap()>>20)
		}
	}
	t.Logf("%d reports take %d MiB, and are reckoned as %d", g.Status(g.now).TalliedReports, g.heap()>>20, g.reckoned()>>20)
	if g.reckoned() < params.TightBytes {
		t.Error("the liars did not reach the bound")
	}

	for range 200 { // Its queues drain.
		g.tick()
	}
	const honest, reports = 0, 100
	epoch, before := g.Genesis.EpochAt(g.now.Wall), g.Status(g.now).TalliedReports
	for range reports {
		own := g.Network.Report(g.item(0, 0), honest, epoch)
		share := carrying(scene.Shares, g.Period(epoch), own)
		_ = g.Receive(g.now, g.Layout.Members(g.committee)[8], share.AppendTo(nil))
		g.tick()
	}
	if stored := g.Status(g.now).TalliedReports - before; stored != reports {
		t.Errorf("it stored %d of an honest holder's %d reports", stored, reports)
	}
}

func foundWithEpoch(n int, epoch time.Duration, change func(*roster.Sizes)) *rulestest.Network {
	sizes := roster.DefaultSizes(n, 0, 0)
	change(&sizes)
	g := &genesis.Genesis{Start: rulestest.Start, Epoch: epoch, Policy: genesis.Policy{Schemes: []string{"claim"}}}
	w := rulestest.Must(founding.NewWith(sigtest.Backend{}, rand.NewChaCha8([32]byte{}), g, sizes, n, nil))
	return &rulestest.Network{Version: rules.New(w.Genesis, sig.NewNetworkWith(w.Genesis.ID(), sigtest.Backend{}), w.Roster), Founded: w}
}
