package founding

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

func found(t testing.TB, seed byte) *Network {
	params := genesis.Defaults(12, 0, 0)
	params.Start, params.JurySize = time.Unix(1e9, 0), 7
	w, err := New(rand.NewChaCha8([32]byte{seed}), params, 12, nil)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestNew(t *testing.T) {
	w := found(t, 1)
	if id := w.Genesis.ID(); id != found(t, 1).Genesis.ID() || id == found(t, 2).Genesis.ID() {
		t.Error("the network does not follow from the random bytes")
	}
	if _, err := roster.NewChain(w.Genesis, sig.NewNetwork(w.Genesis.ID()), w.Roster); err != nil {
		t.Error(err)
	}
	for index, id := range w.Roster.Keepers {
		if share := w.Shares(id)[0]; share.Index != index || !share.Fits(w.Roster.Beacon) {
			t.Errorf("keeper %d has the wrong share", index)
		}
	}
}

func FuzzUnseal(f *testing.F) {
	w := found(f, 1)
	keeper := w.Roster.Keepers[0]
	share := w.Shares(keeper)[0]
	sealed, err := Seal(rand.NewChaCha8([32]byte{}), share, w.Keys[keeper].Public())
	if opened, _ := Unseal(sealed, w.Keys[keeper]); err != nil || opened != share {
		f.Fatalf("the keeper cannot open its share: %v", err)
	}
	f.Add(sealed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Unseal(data, w.Source); err == nil {
			t.Error("a stranger opened the share")
		}
	})
}
