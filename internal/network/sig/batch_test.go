package sig

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func plainlyHolds(s Signed) bool {
	return ed25519.VerifyWithOptions(s.Key[:], s.Message, s.Signature, zip215)
}

func honestBatch(signatures, keys int) (batch []Signed) {
	for i := range signatures {
		key, message := FromSeed([32]byte{byte(i % keys)}), fmt.Appendf(nil, "%100d", i)
		batch = append(batch, Signed{key.Public(), message, voi{}.Sign(key, message)})
	}
	return batch
}

func encoded(p *curve.EdwardsPoint) []byte {
	b, _ := p.MarshalBinary()
	return b
}

// withS adds to a signature's scalar, without reducing it.
func withS(s Signed, more *big.Int) Signed {
	s.Signature = bytes.Clone(s.Signature)
	half := s.Signature[32:]
	slices.Reverse(half)
	new(big.Int).Add(new(big.Int).SetBytes(half), more).FillBytes(half)
	slices.Reverse(half)
	return s
}

// hostileSignatures has those on which Ed25519's rule sets differ, and plain forgeries.
func hostileSignatures() (all []Signed) {
	var small [][]byte
	for _, p := range curve.EIGHT_TORSION {
		small = append(small, encoded(p))
	}
	for _, text := range []string{ // points of small order, not in their usual form
		"0100000000000000000000000000000000000000000000000000000000000080",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	} {
		b, _ := hex.DecodeString(text)
		small = append(small, b)
	}
	message := []byte("hostile")
	for _, key := range small {
		for _, r := range small {
			all = append(all, Signed{PublicKey(key), message, slices.Concat(r, make([]byte, 32))})
		}
	}
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	mixed := func(s *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		p := new(curve.EdwardsPoint).Mul(curve.ED25519_BASEPOINT_POINT, s)
		return encoded(p.Add(p, torsion))
	}
	for _, onKey := range curve.EIGHT_TORSION {
		for _, onR := range curve.EIGHT_TORSION {
			key, r := mixed(secret, onKey), mixed(nonce, onR)
			challenge := sha512.Sum512(slices.Concat(r, key, message))
			k, _ := scalar.NewFromBytesModOrderWide(challenge[:])
			s, _ := k.Add(k.Mul(k, secret), nonce).MarshalBinary()
			all = append(all, Signed{PublicKey(key), message, slices.Concat(r, s)})
		}
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	honest := honestBatch(1, 1)[0]
	for _, s := range append(slices.Clone(all), honest) {
		all = append(all, withS(s, order), withS(s, big.NewInt(1)))
	}
	for bit := range 8 * (SignatureSize + len(honest.Key)) {
		both := slices.Concat(honest.Signature, honest.Key[:])
		both[bit/8] ^= 1 << (bit % 8)
		all = append(all, Signed{PublicKey(both[SignatureSize:]), honest.Message, both[:SignatureSize]})
	}
	for _, length := range []int{0, 32, 63, 65} {
		all = append(all, Signed{honest.Key, honest.Message, append(bytes.Clone(honest.Signature), 0)[:length]})
	}
	return append(all, Signed{honest.Key, message, honest.Signature})
}

func TestABatchAgreesWithThePlainVerifierOnHostileSignatures(t *testing.T) {
	backend, honest, random := NewEd25519(), honestBatch(maxBatch+3, 3), rand.New(rand.NewPCG(1, 2))
	var held []Signed
	for i, s := range hostileSignatures() {
		want := plainlyHolds(s)
		if want {
			held = append(held, s)
		}
		others := honest[:1+random.IntN(6)]
		if i%64 == 0 { // The library sums long equations in another way.
			others = honest
		}
		if got := backend.VerifyAll(slices.Insert(slices.Clone(others), random.IntN(len(others)+1), s)); got != want {
			t.Errorf("among %d others, %x under %x gives %v, and alone %v", len(others), s.Signature, s.Key, got, want)
		}
	}
	if len(held) != 14*14+8*8 || !backend.VerifyAll(held) {
		t.Errorf("%d hostile signatures hold alone; together they give %v", len(held), backend.VerifyAll(held))
	}
}

func TestTwoFalseSignaturesUnderOneKeyDoNotCancel(t *testing.T) {
	b := honestBatch(2, 1)
	if allHold([]Signed{withS(b[0], big.NewInt(1)), withS(b[1], big.NewInt(-1))}) {
		t.Error("they do")
	}
	if b[0].Signature, b[1].Signature = b[1].Signature, b[0].Signature; allHold(b) {
		t.Error("two that were swapped hold")
	}
}

func BenchmarkBatchByKeys(b *testing.B) {
	for _, c := range [][2]int{{2, 1}, {4, 1}, {16, 1}, {128, 1}, {512, 1}, {11, 11}, {128, 128}} {
		b.Run(fmt.Sprintf("%d under %d", c[0], c[1]), func(b *testing.B) {
			backend, batch := NewEd25519(), honestBatch(c[0], c[1])
			for b.Loop() {
				backend.VerifyAll(batch)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(batch)), "µs/signature")
		})
	}
}
