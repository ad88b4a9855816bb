package peer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

func TestOldNeighboursLetInAPeerThatMissedARoster(t *testing.T) {
	const peers, sleeper = 1000, roster.ID(0)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	params := genesis.Defaults(peers, 0, 0)
	params.Start = time.Unix(1e9, 0)
	w, err := founding.New(rand.NewChaCha8([32]byte{}), params, peers, nil)
	check(err)
	draft := w.Roster.Next(10)
	draft.Seed = []byte("another shuffle")
	second, err := draft.Roster()
	check(err)
	second, err = w.Sign(second)
	check(err)

	neighbours := func(id roster.ID, rosters ...*roster.Roster) []Neighbour {
		log, err := wal.Open(memfs.New())
		check(err)
		now := clock.Time{Wall: w.Genesis.StartOf(100)}
		p, err := New(Config{
			Genesis: w.Genesis, Network: sig.NewNetwork(w.Genesis.ID()), Beacon: beacon.BLS,
			Rosters: rosters, Keys: w.Keys[id : id+1], Log: log,
		}, now)
		check(err)
		return p.Tick(now).Links.Neighbours
	}
	old, stillDial := neighbours(sleeper, w.Roster), 0
	for _, n := range old {
		theirs := neighbours(n.ID, w.Roster, second)
		i := slices.IndexFunc(theirs, func(n Neighbour) bool { return n.ID == sleeper })
		if i < 0 {
			t.Fatalf("peer %d shuts the sleeper out", n.ID)
		}
		stillDial += len(theirs[i].Addresses)
	}
	if stillDial > len(old)/2 {
		t.Errorf("%d of %d old neighbours still dial the sleeper", stillDial, len(old))
	}
}
