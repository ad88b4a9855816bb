package dkim

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

// maxRecordBytes is several times the record of the largest key.
const maxRecordBytes = 4 << 10

// lookupKey returns the first usable key that the signer has published.
func lookupKey(ctx context.Context, lookupTXT LookupTXT, s signature) (excerpt.Key, bool) {
	records, err := lookupTXT(ctx, s.selector+"._domainkey."+s.domain)
	if err != nil {
		return nil, false
	}
	for _, record := range records {
		if key, ok := excerpt.NewKey(readRecord(record, s.keyType)); ok {
			return key, true
		}
	}
	return nil, false
}

// readRecord returns nil for a key that is malformed, revoked, of another type, or only being tested.
func readRecord(record, keyType string) crypto.PublicKey {
	if len(record) > maxRecordBytes {
		return nil
	}
	tags, err := excerpt.Tags(record)
	lists := func(name, otherwise, wanted string) bool {
		return slices.Contains(strings.Split(cmp.Or(tags[name].Value, otherwise), ":"), wanted)
	}
	if err != nil || !lists("v", "DKIM1", "DKIM1") || !lists("k", "rsa", keyType) || !lists("h", "sha256", "sha256") || lists("t", "", "y") {
		return nil
	}
	public, err := base64.StdEncoding.DecodeString(tags["p"].Value)
	switch {
	case err != nil:
	case keyType == "ed25519":
		return ed25519.PublicKey(public)
	case keyType == "rsa":
		return readRSA(public)
	}
	return nil
}

// readRSA takes both the form that RFC 6376 names and the one that its example, and so nearly everybody, uses.
func readRSA(der []byte) crypto.PublicKey {
	if key, err := x509.ParsePKCS1PublicKey(der); err == nil {
		return key
	}
	key, _ := x509.ParsePKIXPublicKey(der)
	if key, ok := key.(*rsa.PublicKey); ok {
		return key
	}
	return nil
}
