package play

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
)

func TestAJuryIsHeldOnceItsHonestMembersAreNoMajority(t *testing.T) {
	h := trace.Header{Nodes: 24, Epoch: 10, Epochs: 1, Popular: 5.0 / 24, Rare: 2.0 / 24}
	w, err := founding.New(rand.NewChaCha8([32]byte{}), h.Genesis(time.Unix(1e9, 0)), h.Sizes(), h.Nodes, nil)
	if err != nil {
		t.Fatal(err)
	}
	p := &player{Options: Options{Founded: w, Signer: sig.NewNetwork(w.Genesis.ID())}, rosters: []*roster.Roster{w.Roster}, liar: make([]bool, h.Nodes)}
	jury := rules.New(w.Genesis, p.Signer, w.Roster).Juries(1)[0]
	for rank, id := range jury.Jurors {
		p.liar[id] = true
		if held, want := p.heldJuries(1, 1), 2*(rank+1) >= len(jury.Jurors); len(held) > 0 != want {
			t.Errorf("with %d liars among %d jurors: %q", rank+1, len(jury.Jurors), held)
		}
	}
}
