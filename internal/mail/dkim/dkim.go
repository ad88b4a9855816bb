// Package dkim is a relay's side of the dkim scheme: it checks a mail's
// signatures (RFC 6376, 8301 and 8463), and makes evidence of those that may be counted.
//
// Evidence has no byte of an address, a subject or a body. Where it cannot be
// made without one, it is not made. This is the only place where DNS is asked,
// so a slow or lying server costs this relay a sighting and others nothing.
//
// Libraries for DKIM say whether a signature holds, but not on which bytes, and those are what evidence is cut from.
package dkim

import (
	"context"
	"crypto/sha256"
	"net/mail"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

const (
	// maxSignatures are tried, from the top. Each may cost a lookup, and a hash of the body.
	maxSignatures = 4
	// lookupTimeout is for all of a mail's keys together.
	lookupTimeout = 3 * time.Second
)

// LookupTXT is as net.Resolver's method of that name. It must give up when its context ends.
type LookupTXT = func(ctx context.Context, name string) ([]string, error)

// Verified is a signature that holds.
type Verified struct {
	// Domain is the signer's, in lower case.
	Domain string
	// Fingerprint is the same for each copy of this body that the domain signs with this key.
	Fingerprint []byte
	// Addressed says that the copy was signed to one of the recipients.
	Addressed bool
	// Evidence is nil if the item may be looked up, but this copy may not be counted.
	Evidence []byte
}

// Verify returns the signatures of a mail that hold, whatever is wrong with the others.
// The recipients are the envelope's. Lines may end in CRLF or LF.
func Verify(ctx context.Context, raw []byte, recipients []string, lookupTXT LookupTXT) (held []Verified) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	m, now := split(raw), time.Now()
	for _, f := range m.signatures() {
		s, ok := readSignature(f, now)
		if !ok || !m.hasBody(s) {
			continue
		}
		key, ok := lookupKey(ctx, lookupTXT, s)
		signed := m.signedBy(s)
		if !ok || !key.Verify(sha256.Sum256(signed.bytes), s.signature) {
			continue
		}
		v := Verified{Domain: s.domain, Fingerprint: excerpt.Fingerprint(s.domain, key, s.bodyHash)}
		if v.Addressed = signed.addresses(recipients); v.Addressed {
			v.Evidence = signed.evidence(key, s.signature, v.Fingerprint, now)
		}
		held = append(held, v)
	}
	return held
}

// addresses says whether the copy was signed to one of these recipients. One
// that was not may be at any number of relays, and would count once for them all.
func (s signed) addresses(recipients []string) bool {
	ours := map[string]bool{} // A sender chooses the length of both lists.
	for _, r := range recipients {
		ours[strings.ToLower(strings.Trim(r, "<>"))] = true
	}
	return slices.ContainsFunc(s.fields, func(f field) bool {
		if f.name != "to" && f.name != "cc" {
			return false
		}
		named, _ := addressParser.ParseList(relax(f.value()))
		return slices.ContainsFunc(named, func(a *mail.Address) bool { return ours[strings.ToLower(a.Address)] })
	})
}

// evidence returns nil if an excerpt would show too much, or peers would not count it.
func (s signed) evidence(key excerpt.Key, signature, fingerprint []byte, now time.Time) []byte {
	cut, from, err := excerpt.Cut(key, signature, s.bytes)
	if err != nil || from < s.privateUntil {
		return nil
	}
	if e, err := excerpt.Parse(cut); err != nil || e.Check(fingerprint, now) != nil {
		return nil
	}
	return cut
}
