package remember

import (
	"math/rand/v2"
	"testing"
)

func TestASieveKeepsAllItsHashesAndStopsMostOthers(t *testing.T) {
	const notes = 100_000
	s, random := newSieve(notes), rand.New(rand.NewPCG(1, 2))
	hashes := []uint64{0, 1<<64 - 1}
	for len(hashes) < notes {
		hashes = append(hashes, random.Uint64())
	}
	for _, hash := range hashes {
		s.add(hash)
	}
	passed := 0
	for _, hash := range hashes {
		if !s.mayHave(hash) {
			t.Fatalf("it has lost %x", hash)
		}
		if s.mayHave(random.Uint64()) {
			passed++
		}
	}
	if passed > notes/50 {
		t.Errorf("%d of %d absent hashes passed", passed, notes)
	}
}
