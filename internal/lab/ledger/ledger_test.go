package ledger

import (
	"crypto/rand"
	"testing"

	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// tallied counts the signatures that reach the arithmetic.
type tallied struct {
	sig.Backend
	checked int
}

func (t *tallied) VerifyAll(batch []sig.Signed) bool {
	t.checked += len(batch)
	return t.Backend.VerifyAll(batch)
}

func TestLiarsCheckASignatureOnceBetweenThem(t *testing.T) {
	path := t.TempDir()
	first, second := counttest.Must(Open(path)), counttest.Must(Open(path))
	sums := &tallied{Backend: second.Backend}
	second.Backend = sums
	key := counttest.Must(sig.Generate(rand.Reader))
	signed := sig.Signed{Key: key.Public(), Message: []byte("true"), Signature: first.Backend.Sign(key, []byte("true"))}
	forged := sig.Signed{Key: key.Public(), Message: []byte("false"), Signature: signed.Signature}
	if first.VerifyAll([]sig.Signed{signed, forged}) || !first.Verify(signed) {
		t.Fatal("the first liar misjudged")
	}
	if !second.Verify(signed) || second.Verify(forged) || sums.checked != 1 {
		t.Errorf("the second liar misjudged, or checked %d signatures and not the forgery alone", sums.checked)
	}
}
