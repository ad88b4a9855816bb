package card

import (
	"bytes"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func FuzzDecode(f *testing.F) {
	made, err := New(sig.FromSeed([32]byte{}), Peer, "mx.example.org:7400")
	if _, decoding := Decode(made.Encode()); err != nil || decoding != nil {
		f.Fatal(err, decoding)
	}
	f.Add(made.Encode())
	f.Add(bytes.Replace(made.Encode(), []byte("mx."), []byte("evil."), 1))
	f.Add(Card{Role: Authority, Key: made.Key, Proof: made.Proof}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Decode(data); err == nil && c.Key == made.Key && !bytes.Equal(c.Encode(), made.Encode()) {
			t.Errorf("accepted an altered card: %+v", c)
		}
	})
}
