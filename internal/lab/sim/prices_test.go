package sim

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// These benchmarks measure the signatures in the price list.

func BenchmarkEd25519(b *testing.B) {
	backend := sig.NewEd25519()
	signed := make([]sig.Signed, 64)
	for i := range signed {
		key, message := sig.FromSeed([32]byte{byte(i)}), make([]byte, 128)
		signed[i] = sig.Signed{Key: key.Public(), Message: message, Signature: backend.Sign(key, message)}
	}
	b.Run("sign", func(b *testing.B) {
		key := sig.FromSeed([32]byte{})
		for b.Loop() {
			backend.Sign(key, signed[0].Message)
		}
	})
	for _, n := range []int{1, 4, 16, 64} {
		b.Run(fmt.Sprint("verify ", n), func(b *testing.B) {
			for b.Loop() {
				if !backend.VerifyAll(signed[:n]) {
					b.Fatal("true signatures were refused")
				}
			}
		})
	}
}

func BenchmarkBLS(b *testing.B) {
	var seed [31]byte
	_, _ = rand.NewChaCha8([32]byte{}).Read(seed[:]) // It never fails.
	secret := new(big.Int).SetBytes(seed[:])
	hash := func() bls.G1Affine {
		point, err := bls.HashToG1(seed[:], []byte("price"))
		if err != nil {
			b.Fatal(err)
		}
		return point
	}
	sign := func() [bls.SizeOfG1AffineCompressed]byte {
		point := hash()
		return point.ScalarMultiplication(&point, secret).Bytes()
	}
	signature := sign()
	decode := func() (point bls.G1Affine) {
		if _, err := point.SetBytes(signature[:]); err != nil {
			b.Fatal(err)
		}
		return point
	}
	_, _, _, generator := bls.Generators()
	key := new(bls.G2Affine).ScalarMultiplication(&generator, secret)

	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			sign()
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			point := decode()
			ok, err := bls.PairingCheck([]bls.G1Affine{*point.Neg(&point), hash()}, []bls.G2Affine{generator, *key})
			if !ok || err != nil {
				b.Fatal("a true signature was refused")
			}
		}
	})
	backend, voted := sig.NewEd25519(), make([]sig.Voted, 8)
	for i := range voted {
		voter := sig.FromSeed([32]byte{byte(i)})
		voted[i] = sig.Voted{By: sig.SignersOf(voter.VoteKey()), Aggregate: backend.Vote(voter, nil)}
	}
	for _, n := range []int{1, 8} {
		b.Run(fmt.Sprint("check together ", n), func(b *testing.B) {
			for b.Loop() {
				if !backend.VerifyAllVotes(voted[:n]) {
					b.Fatal("true signatures were refused")
				}
			}
		})
	}
	b.Run("aggregate", func(b *testing.B) {
		var sum bls.G1Jac
		for b.Loop() {
			sum.AddMixed(new(decode()))
		}
	})
	b.Run("key", func(b *testing.B) {
		var sum bls.G2Jac
		for b.Loop() {
			sum.AddMixed(key)
		}
	})
}
