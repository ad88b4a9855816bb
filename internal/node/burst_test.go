package node

import (
	"crypto/rand"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestABurstFindsAForgeryInAnyPart(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	b := bursting{sig.NewEd25519(), time.NewTimer(burstFor)}
	key, err := sig.Generate(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	batch := slices.Repeat([]sig.Signed{{Key: key.Public(), Message: []byte("true"), Signature: b.Sign(key, []byte("true"))}}, burstSignatures+1)
	if !b.VerifyAll(batch) {
		t.Error("a true batch was refused")
	}
	for _, i := range []int{0, len(batch) / 2, len(batch) - 1} {
		forged := slices.Clone(batch)
		if forged[i].Message = []byte("false"); b.VerifyAll(forged) {
			t.Errorf("a forgery at %d passed", i)
		}
	}
}
