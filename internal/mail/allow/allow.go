// Package allow holds an operator's list of bulk mail that is wanted.
//
// The list is local: it changes what this relay does, never what it reports.
// An entry that anybody could match by forging a header says so in its name.
package allow

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/plaintext"
)

// The kinds of entry. Each line of a list is a kind and a value.
const (
	KindFingerprint     = "fingerprint"       // Of any scheme.
	KindSigner          = "signer"            // A domain whose DKIM signature is valid.
	KindSender          = "sender"            // A From address, with an aligned signature.
	KindSpoofableSender = "spoofable-sender"  // A From address, taken on trust.
	KindListID          = "list-id"           // A mailing list's name, signed by its domain.
	KindSpoofableListID = "spoofable-list-id" // A mailing list's name, taken on trust.
	KindRecipient       = "recipient"         // An address of the envelope. All of a message's must be allowed.
	KindClient          = "client"            // The IP address or network that delivers.
)

var kinds = []string{
	KindFingerprint, KindSigner, KindSender, KindSpoofableSender, KindListID, KindSpoofableListID, KindRecipient, KindClient,
}

// wildcard stands for any run of characters in a domain, an address or a list's name.
const wildcard = "*"

// Postmaster is the one recipient that needs no domain (RFC 5321, section 4.5.1).
const Postmaster = "postmaster"

// List is a parsed allow list. The zero List allows nothing.
type List struct {
	entries  map[entry]bool
	patterns map[string][]string // The entries with wildcards, by kind.
	clients  []netip.Prefix
	// postmaster says that some domain's is an allowed recipient.
	postmaster bool
	// idle has the line and the cause of each entry that was left out, since no mail can match it.
	idle []error
	// traced is nil while there is no entry.
	traced *traced
}

// Parse reads a list, of which every entry must be able to match. Its error names the line.
func Parse(text []byte) (List, error) {
	list, err := parseSaved(text)
	if len(list.idle) > 0 {
		return List{}, list.idle[0]
	}
	return list, err
}

// parseSaved fails only at a line that is no entry. One that can match nothing costs the others nothing.
func parseSaved(text []byte) (List, error) {
	var list List
	for i, line := range strings.Split(string(plaintext.Decode(text)), "\n") {
		words := strings.Fields(line)
		if comment := slices.IndexFunc(words, func(w string) bool { return w[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		if err := list.add(words); err != nil {
			err = fmt.Errorf("line %d: %w", i+1, err)
			if len(words) != 2 || !slices.Contains(kinds, strings.ToLower(words[0])) {
				return List{}, err
			}
			list.idle = append(list.idle, err)
		}
	}
	return list, nil
}

// with returns a list that has the entries of both.
func (l List) with(other List) List {
	var both List
	for _, entries := range []map[entry]bool{l.entries, other.entries} {
		for e := range entries {
			if !both.entries[e] {
				_ = both.add([]string{e.kind, e.value}) // It has been added once before.
			}
		}
	}
	return both
}

func (l *List) add(words []string) error {
	e, err := parseEntry(words)
	if err != nil {
		return err
	}
	if e.kind == KindClient {
		if _, err := access.ParseNetworks([]string{e.value}); err != nil {
			return err
		}
	}
	if l.traced == nil {
		l.traced = new(traced)
	}
	if !l.entries[e] {
		l.traced.add(e)
		l.put(e)
	}
	return nil
}

// put takes an entry that has been checked.
func (l *List) put(e entry) {
	if l.entries == nil {
		l.entries, l.patterns = map[entry]bool{}, map[string][]string{}
	}
	if e.kind == KindClient {
		networks, _ := access.ParseNetworks([]string{e.value})
		l.clients = append(l.clients, networks...)
	}
	l.entries[e] = true
	if strings.Contains(e.value, wildcard) {
		if text := mailbox.WithUnicodeDomain(e.value); !isPunycode(text) {
			e.value = text // A part of a label has no ASCII form.
		}
		l.patterns[e.kind] = append(l.patterns[e.kind], e.value)
	}
	l.postmaster = l.postmaster || e.kind == KindRecipient && strings.HasPrefix(e.value, Postmaster+"@")
}

// matches takes a pattern that has a wildcard.
func matches(pattern, value string) bool {
	first, pattern, _ := strings.Cut(pattern, wildcard)
	value, ok := strings.CutPrefix(value, first)
	for ok {
		piece, rest, more := strings.Cut(pattern, wildcard)
		if !more {
			return strings.HasSuffix(value, piece)
		}
		_, value, ok = strings.Cut(value, piece)
		pattern = rest
	}
	return false
}

// Len returns the number of entries.
func (l List) Len() int { return len(l.entries) }

// Fingerprint says whether the list has this one.
func (l List) Fingerprint(fingerprint []byte) bool {
	return len(l.entries) > 0 && l.has(KindFingerprint, hex.EncodeToString(fingerprint))
}

// Match returns the kind of an entry that allows the message, if one does.
func (l List) Match(m client.Message) (kind string, ok bool) {
	switch {
	case slices.ContainsFunc(slices.Concat(m.Keys, m.FamiliarKeys), func(k client.Key) bool { return l.Fingerprint(k.Fingerprint) }):
		return KindFingerprint, true
	case slices.ContainsFunc(m.Signers, func(domain string) bool { return l.has(KindSigner, domain) }):
		return KindSigner, true
	case m.Aligned && l.has(KindSender, m.From):
		return KindSender, true
	case l.has(KindSpoofableSender, m.From):
		return KindSpoofableSender, true
	case m.ListSigned && l.has(KindListID, m.ListID):
		return KindListID, true
	case l.has(KindSpoofableListID, m.ListID):
		return KindSpoofableListID, true
	case l.hasRecipients(m.Recipients):
		return KindRecipient, true
	case l.hasClient(m.Client):
		return KindClient, true
	}
	return "", false
}

func (l List) has(kind, value string) bool {
	if value == "" || len(l.entries) == 0 {
		return false
	}
	if value = spelling(value); l.entries[entry{kind, value}] {
		return true
	}
	text := mailbox.WithUnicodeDomain(value)
	return slices.ContainsFunc(l.patterns[kind], func(p string) bool { return matches(p, text) || text != value && isPunycode(p) && matches(p, value) })
}

func isPunycode(pattern string) bool { return strings.Contains(pattern, "xn--") }

// hasRecipients wants all of them, or a spammer would add the postmaster to every envelope.
func (l List) hasRecipients(recipients []string) bool {
	for _, address := range recipients {
		if !l.has(KindRecipient, address) && (spelling(address) != Postmaster || !l.postmaster) {
			return false
		}
	}
	return len(recipients) > 0
}

func (l List) hasClient(address string) bool {
	ip, err := netip.ParseAddr(address)
	return err == nil && slices.ContainsFunc(l.clients, func(network netip.Prefix) bool { return network.Contains(ip.Unmap()) })
}

// SenderEntry returns the line that allows a message's author and nobody else. A stranger
// wrote the address, so there is none if it would be read as a wildcard or as further lines.
func SenderEntry(from string, aligned bool) (line string, ok bool) {
	kind := KindSpoofableSender
	if aligned {
		kind = KindSender
	}
	line = kind + " " + from
	list, err := Parse([]byte(line))
	if err != nil || strings.Contains(from, wildcard) || !list.entries[entry{kind, spelling(from)}] {
		return "", false
	}
	return line, true
}
