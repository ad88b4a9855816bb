package excerpt

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/wire"
)

var (
	now      = time.Unix(1_800_000_000, 0)
	private  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public   = Key(private.Public().(ed25519.PublicKey))
	body     = sha256.Sum256([]byte("the newsletter"))
	other    = sha256.Sum256([]byte("another mail"))
	named    = Fingerprint("news.example", public, body[:])
	template = strings.NewReplacer("BODY", base64.StdEncoding.EncodeToString(body[:]), "OTHER", base64.StdEncoding.EncodeToString(other[:]), "NOW", "1800000000")
)

const plain = "from:<editor@news.example>\r\nto:<ann@relay.example>\r\ndkim-signature:v=1; a=ed25519-sha256; d=news.example; s=a; t=NOW; bh=BODY; h=from:to; b="

// cutAt is Cut at any block, as a liar with the whole mail can do.
func cutAt(key Key, signature, signed []byte, blocks int) []byte {
	from := blocks * sha256.BlockSize
	b := slices.Concat(wire.Append(nil, key), signature, stateAfter(signed[:from]))
	return append(wire.AppendUint32(b, uint32(blocks)), signed[from:]...)
}

func sign(signed []byte) []byte {
	hash := sha256.Sum256(signed)
	return ed25519.Sign(private, hash[:])
}

func check(cut, fingerprint []byte) (Excerpt, error) {
	e, err := Parse(cut)
	if err == nil {
		err = e.Check(fingerprint, now)
	}
	return e, err
}

// Each text is truly signed. It is tried at each alignment, and cut at each block.
func TestWhatSignedBytesCanBeMadeToShow(t *testing.T) {
	const planted = "; d=news.example; t=NOW; bh=BODY; "
	for _, tc := range []struct {
		name, signed string
		counts       bool
	}{
		{"plain", plain, true},
		{"folded", "To: a\r\nDKIM-Signature : v=1;\r\n\td = News.Example ;\r\n t=NOW; bh=\r\n\tBODY; b=;", true},
		{"the domain first", "to:a\r\ndkim-signature:d=news.example; t=NOW; bh=BODY; b=", true},
		{"an hour old", "to:a\r\ndkim-signature:v=1; d=news.example; t=1799996400; bh=BODY; b=", true},
		{"hoarded", "to:a\r\ndkim-signature:v=1; d=news.example; t=1799996399; bh=BODY; b=", false},
		{"postdated", "to:a\r\ndkim-signature:v=1; d=news.example; t=1800000301; bh=BODY; b=", false},
		{"undated", "to:a\r\ndkim-signature:v=1; d=news.example; bh=BODY; b=", false},
		{"another body", "to:a\r\ndkim-signature:v=1; d=news.example; t=NOW; bh=OTHER; b=", false},
		{"another tenant of the key", "to:a\r\ndkim-signature:v=1; d=liar.example; t=NOW; bh=BODY; b=", false},
		{"tags in a subject", "subject:" + planted + "x=\r\ndkim-signature:v=1; d=news.example; t=NOW; bh=OTHER; b=", false},
		{"a date in a subject", "subject:; t=NOW; x=\r\ndkim-signature:v=1; d=news.example; bh=BODY; b=", false},
		{"a signed signature", "dkim-signature:v=1" + planted + "b=\r\ndkim-signature:v=1; d=news.example; t=NOW; bh=OTHER; b=", false},
		{"a tag in a value", "to:a\r\ndkim-signature:v=1; d=liar.example; z=" + strings.Repeat("x", 64) + "d=news.example; t=NOW; bh=BODY; b=", false},
		{"a field in a value", "to:a\r\ndkim-signature:v=1; d=liar.example; z=dkim-signature:d=news.example; t=NOW; bh=BODY; b=", false},
		{"a tag twice", "to:a\r\ndkim-signature:v=1; d=news.example; t=NOW; bh=BODY; bh=OTHER; b=", false},
		{"too long", "to:a\r\ndkim-signature:v=1" + planted + "h=" + strings.Repeat("x", maxTailBytes), false},
	} {
		for shift := range sha256.BlockSize {
			signed := []byte("x:" + strings.Repeat("x", 64+shift) + "\r\n" + template.Replace(tc.signed))
			signature := sign(signed)
			var counted [][]byte
			for blocks := range len(signed)/sha256.BlockSize + 1 {
				cut := cutAt(public, signature, signed, blocks)
				if e, err := check(cut, named); err == nil && e.Copy == sha256.Sum256(signed) {
					counted = append(counted, cut)
				} else if err == nil {
					t.Fatalf("%s: the copy has a second name", tc.name)
				}
			}
			honest, _, _ := Cut(public, signature, signed)
			if tc.counts && !slices.EqualFunc(counted, [][]byte{honest}, bytes.Equal) || !tc.counts && counted != nil {
				t.Fatalf("%s, shifted by %d: these count: %q", tc.name, shift, counted)
			}
		}
	}
}

func TestKeys(t *testing.T) {
	modulus := func(bits uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), bits-1) }
	for _, tc := range []struct {
		public crypto.PublicKey
		usable bool
	}{
		{private.Public(), true},
		{ed25519.PublicKey(modulus(1024).Bytes()), false},
		{&rsa.PublicKey{N: modulus(256), E: exponent}, false},
		{&rsa.PublicKey{N: modulus(1023), E: exponent}, false},
		{&rsa.PublicKey{N: modulus(1024), E: exponent}, true},
		{&rsa.PublicKey{N: modulus(4096), E: exponent}, true},
		{&rsa.PublicKey{N: modulus(4097), E: exponent}, false},
		{&rsa.PublicKey{N: modulus(2048), E: 3}, false},
		{nil, false},
	} {
		if key, usable := NewKey(tc.public); usable != tc.usable {
			t.Errorf("a %T of %d bytes: usable = %v", tc.public, len(key), usable)
		}
	}
}

func FuzzParse(f *testing.F) {
	signed := []byte(template.Replace(plain))
	cut, _, _ := Cut(public, sign(signed), signed)
	f.Add(cut)
	f.Add(cutAt(bytes.Repeat([]byte{0xff}, minModulusBytes), make([]byte, minModulusBytes), signed, 1))
	f.Fuzz(func(t *testing.T, cut []byte) {
		e, err := Parse(cut)
		if err != nil {
			return
		}
		if e.key.Verify(e.Copy, e.signature); e.Check(named, now) == nil && e.Copy != sha256.Sum256(signed) {
			t.Fatalf("%q counts, and was never signed", cut)
		}
	})
}
