package founding

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
)

var backends = map[string]sig.Backend{"real": sig.NewEd25519(), "sigtest": sigtest.Backend{}}

func found(t testing.TB, backend sig.Backend, seed byte, n int) *Network {
	params := genesis.Defaults()
	params.Start = time.Unix(1e9, 0)
	w, err := NewWith(backend, rand.NewChaCha8([32]byte{seed}), params, roster.DefaultSizes(n, 0, 0), n, nil)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestNew(t *testing.T) {
	for name, backend := range backends {
		w, same, other := found(t, backend, 1, 12), found(t, backend, 1, 12), found(t, backend, 2, 12)
		if w.Roster.Digest() != same.Roster.Digest() || w.Genesis.ID() == other.Genesis.ID() || w.TicketSecret == other.TicketSecret {
			t.Errorf("%s: the network does not follow from the random bytes", name)
		}
		next, err := w.Next(w.Roster, 10)
		if err != nil {
			t.Fatal(err)
		}
		net := sig.NewNetworkWith(w.Genesis.ID(), backend)
		if _, err := roster.NewChain(w.Genesis, net, w.Roster, next); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		key, _ := next.VoteKey(7)
		if !net.VerifyVotes(sig.SignersOf(key), "test", nil, net.Vote(w.Keys[7], "test", nil)) {
			t.Errorf("%s: the roster's vote key does not check its owner's vote", name)
		}
	}
}

func BenchmarkNew10000(b *testing.B) {
	for name, backend := range backends {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				found(b, backend, 1, 10_000)
			}
		})
	}
}
