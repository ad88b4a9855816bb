package process

import (
	"crypto/ed25519"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestALiarsSignaturesAreTrue(t *testing.T) {
	var batch []sig.Signed
	for i := range 200 {
		key, message := sig.FromSeed([32]byte{byte(i % 50)}), make([]byte, i)
		signed := sig.Signed{Key: key.Public(), Message: message, Signature: trusting{}.Sign(key, message)}
		if batch = append(batch, signed); !ed25519.Verify(signed.Key[:], message, signed.Signature) {
			t.Errorf("the standard library refuses signature %d", i)
		}
	}
	if !sig.NewEd25519().VerifyAll(batch) {
		t.Error("a node refuses them together")
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := sig.FromSeed([32]byte{1}), make([]byte, 120)
	for name, backend := range map[string]sig.Backend{"honest": sig.NewEd25519(), "liar": trusting{}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				backend.Sign(key, message)
			}
		})
	}
}
