package process

import (
	"io"
	"net/rpc"
	"runtime"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/warm"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

// crewSize is about how many liars tick back to back. All but the first find the code in the cache. More would make the last late, and any node that waits for their core.
const crewSize = 6

// ballastPerLiar is never touched. It lets as much garbage gather between collections as a node does.
const ballastPerLiar = 12 << 20

// heapPerLiar is more than a liar among 1,000 needs, with its garbage. Only what is used takes memory.
const heapPerLiar = 96 << 20

// A Host runs many liars in one process. Its exported methods, in control.go, are called over net/rpc.
type Host struct {
	lair       *lair
	signatures sig.Backend
	board      board
	tenants    map[int]*tenant
	layouts    sync.Map // by the roster's digest
}

// Serve hosts some liars of the network in dir, until the control connection ends. They are down until they are started.
func Serve(control io.ReadWriteCloser, dir, den string, liars []int) error {
	l, err := openLair(den)
	if err != nil {
		return err
	}
	defer l.close()
	h := &Host{lair: l, signatures: trusting{sig.NewEd25519()}, board: board{plugs: map[roster.ID]*plug{}}, tenants: map[int]*tenant{}}
	var all []*tenant
	for _, i := range liars {
		t := &tenant{host: h, dir: home.NodeDir(dir, i), plug: plug{id: roster.ID(i), up: map[roster.ID]bool{}}}
		h.tenants[i], h.board.plugs[t.plug.id], all = t, &t.plug, append(all, t)
	}
	server := rpc.NewServer()
	if err := server.Register(h); err != nil {
		return err
	}
	if err := takeShare(len(all)); err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, len(all)*ballastPerLiar))
	thrift.UseHugePages(len(all) * heapPerLiar)
	done := make(chan struct{})
	defer close(done)
	crews := (len(all) + crewSize - 1) / crewSize
	go h.beat(slices.Collect(slices.Chunk(all, (len(all)+crews-1)/crews)), done)
	server.ServeConn(control)
	return nil
}

// beat starts a round of each crew once a tick. One that is not over by then is overtaken by the next, so dear attacks get more threads.
func (h *Host) beat(crews [][]*tenant, done <-chan struct{}) {
	rounds := warm.NewPool(done)
	began, step := time.Now(), peer.TickEvery/time.Duration(len(crews))
	for turn := 0; ; turn = max(turn+1, int(time.Since(began)/step)-len(crews)) {
		select {
		case <-time.After(time.Duration(turn)*step - time.Since(began)):
			rounds.Go(func() { h.round(crews[turn%len(crews)]) })
		case <-done:
			return
		}
	}
}

func (h *Host) round(crew []*tenant) {
	h.lair.follow()
	for _, t := range crew {
		if !t.inRound.Swap(true) {
			t.with(t.tick)
			t.inRound.Store(false)
		}
	}
}

// layout returns the one copy of a roster and its layout.
func (h *Host) layout(network [32]byte, r *roster.Roster) *overlay.Layout {
	once, _ := h.layouts.LoadOrStore(r.Digest(), sync.OnceValue(func() *overlay.Layout { return overlay.New(network, r) }))
	return once.(func() *overlay.Layout)()
}
