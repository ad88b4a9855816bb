package dkim

import (
	"bufio"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/emersion/go-message/textproto"
)

func TestASignatureThatCopiesAFieldIsValid(t *testing.T) {
	const (
		body   = "Hello.\r\n"
		fields = "Cc: one\r\nCc: two\r\nFrom: news@club.example\r\nSubject:  Club\r\n\tnews \r\n"
	)
	encode, bodyHash := base64.StdEncoding.EncodeToString, sha256.Sum256([]byte(body))
	edPublic, edKey, _ := ed25519.GenerateKey(nil)
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 1024)
	rsaPublic, _ := x509.MarshalPKIXPublicKey(rsaKey.Public())
	for _, tc := range []struct {
		algorithm string
		key       crypto.Signer
		hash      crypto.Hash
		public    []byte
	}{
		{"ed25519", edKey, 0, edPublic},
		{"rsa", rsaKey, crypto.SHA256, rsaPublic},
		{"rsa", rsaKey, crypto.SHA256, x509.MarshalPKCS1PublicKey(&rsaKey.PublicKey)},
	} {
		lookup := func(context.Context, string) ([]string, error) {
			return []string{"v=DKIM1; k=" + tc.algorithm + "; p=" + encode(tc.public)}, nil
		}
		for form, signedFields := range map[string]string{
			"simple":  "Cc: two\r\nCc: one\r\nFrom: news@club.example\r\nSubject:  Club\r\n\tnews \r\nDKIM-Signature: ",
			"relaxed": "cc:two\r\ncc:one\r\nfrom:news@club.example\r\nsubject:Club news\r\ndkim-signature:",
		} {
			tags := "v=1; a=" + tc.algorithm + "-sha256; c=" + form + "; d=club.example; s=mail; h=cc:cc:From:from:subject; z=Subject:Club=20news; bh=" + encode(bodyHash[:]) + "; b="
			digest := sha256.Sum256([]byte(signedFields + tags))
			signature, _ := tc.key.Sign(rand.Reader, digest[:], tc.hash)
			message := "DKIM-Signature: " + tags + "\r\n\t" + encode(signature) + "\r\n" + fields + "\r\n" + body
			for change, want := range map[[2]string]int{
				{"", ""}: 1, {"\r\n", "\n"}: 1,
				{"Hello", "Hullo"}: 0, {"Cc: one", "Cc: eve"}: 0, {"=20news", "=20mews"}: 0, {"Cc: one", "From: eve@club.example\r\nCc: one"}: 0,
			} {
				raw := strings.ReplaceAll(message, change[0], change[1])
				header, _ := textproto.ReadHeader(bufio.NewReader(strings.NewReader(raw)))
				if valid, _ := Verify([]byte(raw), header, lookup); len(valid) != want {
					t.Errorf("%s, %s, with the change %q: %d valid signatures, want %d", tc.algorithm, form, change, len(valid), want)
				}
			}
		}
	}
}
