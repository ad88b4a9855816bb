package beacon

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

var network = [32]byte{1}

const epoch = 7

func deal(t testing.TB, keepers int) (Group, []KeyShare) {
	t.Helper()
	g, keys, err := Deal(rand.NewChaCha8([32]byte{byte(keepers)}), keepers)
	if err != nil {
		t.Fatal(err)
	}
	return g, keys
}

func signAll(keys []KeyShare) map[int][]byte {
	shares := map[int][]byte{}
	for _, k := range keys {
		shares[k.Index] = BLS.Sign(k, network, epoch)
	}
	return shares
}

func TestEveryMajorityMakesTheSameValue(t *testing.T) {
	for _, keepers := range []int{1, 2, 5, 160} {
		t.Run(fmt.Sprint(keepers), func(t *testing.T) {
			g, keys := deal(t, keepers)
			first, err := BLS.Combine(g, signAll(keys[:g.Threshold()]))
			if err != nil || !BLS.Verify(g, network, epoch, first) {
				t.Fatalf("the first majority made %x, %v", first, err)
			}
			if last, _ := BLS.Combine(g, signAll(keys[keepers-g.Threshold():])); !bytes.Equal(first, last) {
				t.Errorf("the last majority made %x, the first %x", last, first)
			}
			if _, err := BLS.Combine(g, signAll(keys[:g.Threshold()-1])); err == nil {
				t.Error("one share short of a majority made a value")
			}
			if BLS.Verify(g, network, epoch+1, first) || BLS.Verify(g, [32]byte{2}, epoch, first) {
				t.Error("the value holds in another epoch or network")
			}
		})
	}
}

func TestFalseSharesAreFound(t *testing.T) {
	g, keys := deal(t, 5)
	for name, share := range map[string][]byte{
		"another keeper's": BLS.Sign(keys[4], network, epoch),
		"another epoch's":  BLS.Sign(keys[0], network, epoch+1),
		"infinity":         append([]byte{0xc0}, make([]byte, Size-1)...),
		"not a point":      bytes.Repeat([]byte{0xff}, Size),
		"padded":           append(BLS.Sign(keys[0], network, epoch), 0),
		"empty":            nil,
	} {
		shares := signAll(keys[:3])
		shares[0] = share
		if value, err := BLS.Combine(g, shares); err == nil && BLS.Verify(g, network, epoch, value) {
			t.Errorf("%s share made the value", name)
		}
		for index, s := range shares {
			if got := BLS.VerifyShare(g, index, network, epoch, s); got != (index != 0) {
				t.Errorf("%s share at 0: VerifyShare(%d) = %v", name, index, got)
			}
		}
	}
}

func TestKeyShareFitsOnlyItsPlace(t *testing.T) {
	g, keys := deal(t, 5)
	k, err := DecodeKeyShare(keys[2].Encode())
	if err != nil || k != keys[2] || !k.Fits(g) {
		t.Fatalf("a share did not survive encoding: %v", err)
	}
	for _, k.Index = range []int{-1, 1, 5} {
		if k.Fits(g) {
			t.Errorf("share 2 fits place %d", k.Index)
		}
	}
}

func FuzzDecode(f *testing.F) {
	g, keys := deal(f, 1)
	value := BLS.Sign(keys[0], network, epoch)
	f.Add(g.Encode())
	f.Add(keys[0].Encode())
	f.Add(value)
	f.Fuzz(func(t *testing.T, data []byte) {
		if group, err := DecodeGroup(data); err == nil {
			BLS.VerifyShare(group, 0, network, epoch, value)
		}
		if k, err := DecodeKeyShare(data); err == nil && !bytes.Equal(k.Encode(), data) {
			t.Error("a key share has two encodings")
		}
		if BLS.Verify(g, network, epoch, data) != bytes.Equal(data, value) {
			t.Error("the value is not unique")
		}
	})
}

func BenchmarkSuite(b *testing.B) {
	for _, keepers := range []int{160, 320} {
		g, keys := deal(b, keepers)
		shares := signAll(keys[:g.Threshold()])
		value, _ := BLS.Combine(g, shares)
		for _, op := range []struct {
			name string
			run  func()
		}{
			{"Sign", func() { BLS.Sign(keys[0], network, epoch) }},
			{"VerifyShare", func() { BLS.VerifyShare(g, 0, network, epoch, shares[0]) }},
			{"Combine", func() { _, _ = BLS.Combine(g, shares) }},
			{"Verify", func() { BLS.Verify(g, network, epoch, value) }},
		} {
			b.Run(fmt.Sprintf("%s/%d", op.name, keepers), func(b *testing.B) {
				for b.Loop() {
					op.run()
				}
			})
		}
	}
}
