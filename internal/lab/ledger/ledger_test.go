package ledger

import (
	"errors"
	"testing"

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
	first, firstErr := Open(path)
	second, secondErr := Open(path)
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	sums := &tallied{Backend: second.Backend}
	second.Backend = sums
	key := sig.FromSeed([32]byte{1})
	signed := sig.Signed{Key: key.Public(), Message: []byte("true"), Signature: first.Backend.Sign(key, []byte("true"))}
	forged := sig.Signed{Key: key.Public(), Message: []byte("false"), Signature: signed.Signature}
	if first.VerifyAll([]sig.Signed{signed, forged}) || !first.Verify(signed) {
		t.Fatal("the first liar misjudged")
	}
	if !second.Verify(signed) || second.Verify(forged) || sums.checked != 1 {
		t.Errorf("the second liar misjudged, or checked %d signatures and not the forgery alone", sums.checked)
	}
}
