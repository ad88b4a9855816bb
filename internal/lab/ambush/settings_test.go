package ambush

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A setting is how a world's links work. The zero one has those that the peers ask for, and frames are read as they come.
type setting struct {
	// meshed links every peer to every other, and has each read all that it is sent, even over a link that is down.
	meshed bool
	// readsAtTick has frames wait for their reader's next tick.
	readsAtTick bool
}

const (
	// peers is the size of a mesh: three committees, two of them a seat short, with every peer a juror.
	peers = 34
	epoch = 1 // in which the attacks on a mesh are made
)

// start returns a mesh, once every peer is current.
func start(t *testing.T, changes ...func(*roster.Sizes)) *world {
	t.Parallel()
	w := found(t, changes...)
	w.begin()
	return w
}

// found returns a mesh that has yet to begin.
func found(t *testing.T, changes ...func(*roster.Sizes)) *world {
	w := newWorld(t, setting{meshed: true}, rulestest.New(peers, changes...))
	w.den = newDen()
	return w
}

// newArena returns a world in which every third peer is a liar, once every peer is current.
func newArena(t *testing.T, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *world {
	w := newWorld(t, setting{}, townRules(peers, epoch, changes...))
	for _, id := range w.Roster.IDs() {
		if id%3 == 2 {
			w.liars = append(w.liars, id)
		} else {
			w.honest = append(w.honest, id)
		}
	}
	w.begin()
	return w
}

// newTown returns a world whose peers read their links as they tick, 2 s after all are current.
func newTown(t *testing.T, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *world {
	t.Parallel()
	w := emptyTown(t, peers, epoch, changes...)
	w.restart(w.Roster.IDs()...)
	w.awaitTheStart()
	w.run(2 * time.Second)
	return w
}

// emptyTown is a town whose founders have yet to start.
func emptyTown(t *testing.T, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *world {
	return newWorld(t, setting{readsAtTick: true}, townRules(peers, epoch, changes...))
}

// townRules is rulestest.New with any length of epoch.
func townRules(peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *rulestest.Network {
	return rulesDistrusting(0, peers, epoch, changes...)
}

func rulesDistrusting(distrusts genesis.Trust, peers int, epoch time.Duration, changes ...func(*roster.Sizes)) *rulestest.Network {
	sizes := roster.DefaultSizes(peers, 0, 0)
	for _, change := range changes {
		change(&sizes)
	}
	g := &genesis.Genesis{Start: rulestest.Start, Epoch: epoch, Policy: genesis.Policy{Schemes: []string{"stamp", "claim"}, Distrusts: distrusts}}
	founded := rulestest.Must(founding.NewWith(sigtest.Backend{}, rand.NewChaCha8([32]byte{}), g, sizes, peers, nil))
	net := sig.NewNetworkWith(founded.Genesis.ID(), sigtest.Backend{})
	return &rulestest.Network{Version: rules.New(founded.Genesis, net, founded.Roster), Founded: founded}
}

func (w *world) begin() {
	for _, id := range w.Roster.IDs() {
		w.boot(id)
	}
	w.awaitTheStart()
}

func (w *world) awaitTheStart() {
	w.await("the start", 10*time.Second, func() bool { return !slices.ContainsFunc(w.Roster.IDs(), w.stale) })
}
