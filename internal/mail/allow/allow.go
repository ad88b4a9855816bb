// Package allow holds an operator's list of bulk mail that is wanted.
//
// The list is local: it changes what this relay does, never what it reports.
// An entry that anybody could match by forging an address says so in its name.
package allow

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The kinds of entry. Each line of a list is a kind and a value.
const (
	KindFingerprint = "fingerprint"      // Of any scheme.
	KindSigner      = "signer"           // A domain whose DKIM signature holds.
	KindSender      = "sender"           // A From address, signed by its own domain.
	KindSpoofable   = "spoofable-sender" // A From address, taken on trust.
)

type entry struct{ kind, value string }

// List is a parsed allow list. The nil List allows nothing.
type List map[entry]bool

// Mail is what is known of a message.
type Mail struct {
	Fingerprints [][]byte
	// Signers are the domains whose DKIM signatures were checked, and hold.
	Signers []string
	// From is the address of the one author, or empty.
	From string
}

// Parse reads a list. Its error names the line.
func Parse(text []byte) (List, error) {
	list := List{}
	for i, line := range strings.Split(string(text), "\n") {
		words := strings.Fields(strings.ToLower(line))
		if comment := slices.IndexFunc(words, func(w string) bool { return w[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		e, err := parseEntry(words)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		list[e] = true
	}
	return list, nil
}

func parseEntry(words []string) (entry, error) {
	if len(words) != 2 {
		return entry{}, fmt.Errorf("write a kind and a value, such as `signer example.org`, not %.80q", strings.Join(words, " "))
	}
	e := entry{words[0], words[1]}
	switch e.kind {
	case KindFingerprint:
		raw, err := hex.DecodeString(e.value)
		if err != nil || len(raw) < evidence.MinFingerprintBytes || len(raw) > evidence.MaxFingerprintBytes {
			return e, fmt.Errorf("%.80q is not a fingerprint; copy one from a message's X-Tallyfold header", e.value)
		}
		e.value = string(raw)
	case KindSigner:
		if !isDomain(e.value) {
			return e, fmt.Errorf("%.80q is not a domain; copy the d= of the message's DKIM-Signature", e.value)
		}
	case KindSender, KindSpoofable:
		if local, domain, _ := strings.Cut(e.value, "@"); local == "" || !isDomain(domain) {
			return e, fmt.Errorf("%.80q is not an address such as news@example.org; for a whole domain, use signer", e.value)
		}
	default:
		return e, fmt.Errorf("%.40q is no kind of entry; use %s, %s, %s or %s", e.kind, KindFingerprint, KindSigner, KindSender, KindSpoofable)
	}
	return e, nil
}

func isDomain(name string) bool {
	return !strings.ContainsAny(name, "@*<>,;/") && !slices.Contains(strings.Split(name, "."), "")
}

// Fingerprint says whether the list has this one.
func (l List) Fingerprint(fingerprint []byte) bool {
	return l[entry{KindFingerprint, string(fingerprint)}]
}

// Match returns the kind of an entry that allows the message, if one does.
func (l List) Match(m Mail) (kind string, ok bool) {
	if slices.ContainsFunc(m.Fingerprints, l.Fingerprint) {
		return KindFingerprint, true
	}
	from := strings.ToLower(m.From)
	for _, signer := range m.Signers {
		signer = strings.ToLower(signer)
		if l[entry{KindSigner, signer}] {
			return KindSigner, true
		}
		if l[entry{KindSender, from}] && SpeaksFor(signer, from) {
			return KindSender, true
		}
	}
	if l[entry{KindSpoofable, from}] {
		return KindSpoofable, true
	}
	return "", false
}

// SpeaksFor says whether a domain's signature vouches for an address: one of
// its own, or of a domain below it.
func SpeaksFor(domain, address string) bool {
	host := address[strings.LastIndexByte(address, '@')+1:]
	return strings.HasSuffix(strings.ToLower("."+host), strings.ToLower("."+domain))
}
