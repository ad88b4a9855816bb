package dkim

// This file makes up for a fault of the library's. It leaves out of the signed bytes whatever
// follows any "b=", also inside another tag: "z=Subject:Club=20news" has one.

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"regexp"
	"strings"

	"github.com/emersion/go-message/textproto"
	library "github.com/emersion/go-msgauth/dkim"
)

var (
	anyB   = regexp.MustCompile(`b\s*=`)
	tagB   = regexp.MustCompile(`((?:^[^:]*:|;)\s*b\s*=)[^;]*`)
	blanks = regexp.MustCompile(`[ \t\r\n]+`)
)

// misjudged says whether a signature is valid, though the library refused it. The record is its key's.
func misjudged(v *library.Verification, field string, header textproto.Header, record string) bool {
	// That is the library's last check: the tags, the key and the body have passed.
	if !strings.HasPrefix(v.Err.Error(), "dkim: signature did not verify") || len(anyB.FindAllStringIndex(field, 2)) < 2 {
		return false
	}
	_, tags, _ := strings.Cut(field, ":")
	canonical := func(field string) string { return field }
	if strings.HasPrefix(tag(tags, "c"), "relaxed") {
		canonical = relaxed
	}
	signed, left := sha256.New(), map[string][]string{}
	for _, name := range v.HeaderKeys {
		if name = strings.ToLower(name); left[name] == nil {
			left[name] = rawFields(header, name)
		}
		if last := len(left[name]) - 1; last >= 0 {
			signed.Write([]byte(canonical(left[name][last])))
			left[name] = left[name][:last]
		}
	}
	signed.Write([]byte(strings.TrimSuffix(canonical(tagB.ReplaceAllString(field, "$1")), "\r\n")))
	return verifies(record, signed.Sum(nil), tag(tags, "b"))
}

// tag returns one's value in a list of them, without any blanks.
func tag(list, name string) string {
	for item := range strings.SplitSeq(blanks.ReplaceAllString(list, ""), ";") {
		if value, found := strings.CutPrefix(item, name+"="); found {
			return value
		}
	}
	return ""
}

// rawFields returns those of a name, from the top. It is never nil.
func rawFields(header textproto.Header, name string) []string {
	all := []string{}
	for fields := header.FieldsByKey(name); fields.Next(); {
		raw, _ := fields.Raw() // One that was parsed has its bytes.
		all = append(all, string(raw))
	}
	return all
}

// relaxed is the form of RFC 6376, section 3.4.2.
func relaxed(field string) string {
	name, value, _ := strings.Cut(blanks.ReplaceAllString(field, " "), ":")
	return strings.ToLower(strings.Trim(name, " ")) + ":" + strings.Trim(value, " ") + "\r\n"
}

func verifies(record string, digest []byte, inBase64 string) bool {
	key, _ := base64.StdEncoding.DecodeString(tag(record, "p")) // The library has decoded both.
	signature, _ := base64.StdEncoding.DecodeString(inBase64)
	if tag(record, "k") == "ed25519" {
		return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, digest, signature)
	}
	parsed, err := x509.ParsePKIXPublicKey(key)
	if err != nil {
		parsed, err = x509.ParsePKCS1PublicKey(key)
	}
	public, isRSA := parsed.(*rsa.PublicKey)
	return err == nil && isRSA && rsa.VerifyPKCS1v15(public, crypto.SHA256, digest, signature) == nil
}
