package allow

// This file lets a list be asked about a message long after it came, though none of its addresses was kept.

import (
	"crypto/sha256"
	"encoding/hex"
	"hash/crc32"
	"reflect"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// maxTraced recipients are kept, or else as many of their domains.
const maxTraced = 20

// Trace is what entries can see of a message, with a hash in place of the name before each @.
type Trace struct {
	From       string   `json:"from,omitempty"`
	Aligned    bool     `json:"aligned,omitempty"`
	Signers    []string `json:"signers,omitempty"`
	ListID     string   `json:"list_id,omitempty"`
	ListSigned bool     `json:"list_signed,omitempty"`
	Recipients []string `json:"to,omitempty"`
	Client     string   `json:"client,omitempty"`
	// Tried is the sum of the vague entries that were in the list when the message came.
	Tried uint32 `json:"tried,omitempty"`
}

// traced is a list in the form that traces match.
type traced struct {
	// The vague entries have a wildcard beside a part of a name, which no hash shows. They stand for any name at their domains.
	exact, orVague List
	vagueSum       uint32
	// needsTrace says that some entry is no fingerprint.
	needsTrace bool
}

// add takes an entry once.
func (t *traced) add(e entry) {
	t.needsTrace = t.needsTrace || e.kind != KindFingerprint
	name, domain := splitAddress(e.value)
	switch isAddress := e.kind == KindSender || e.kind == KindSpoofableSender || e.kind == KindRecipient; {
	case !isAddress || name == wildcard+"@":
	case strings.Contains(name, wildcard):
		t.vagueSum += crc32.ChecksumIEEE([]byte(e.kind + " " + e.value))
		t.orVague.put(entry{e.kind, wildcard + "@" + domain})
		return
	default:
		e.value = veiled(e.value)
	}
	t.exact.put(e)
	t.orVague.put(e)
}

// veiled leaves the postmaster, who is no person, and whom a list knows with no domain too.
func veiled(address string) string {
	name, domain := splitAddress(address)
	if name = spelling(name); name == "" || name == Postmaster+"@" {
		return address
	}
	sum := sha256.Sum256([]byte(name))
	return hex.EncodeToString(sum[:8]) + "@" + domain
}

// Trace returns that of a message which the list does not allow.
func (l List) Trace(m client.Message) Trace {
	t := Trace{From: veiled(m.From), Aligned: m.Aligned, Signers: m.Signers, ListID: m.ListID, ListSigned: m.ListSigned, Client: m.Client}
	if l.traced != nil {
		t.Tried = l.traced.vagueSum
	}
	if len(m.Recipients) <= maxTraced {
		t.Recipients = lo.Map(m.Recipients, func(address string, _ int) string { return veiled(address) })
		return t
	}
	anybodyAt := func(address string, _ int) string {
		_, domain := splitAddress(address)
		return "@" + domain
	}
	if domains := lo.UniqMap(m.Recipients, anybodyAt); len(domains) <= maxTraced {
		t.Recipients = domains
	}
	return t
}

// Message returns what the lists of [List.ForTrace] are to match.
func (t Trace) Message() client.Message {
	return client.Message{From: t.From, Aligned: t.Aligned, Signers: t.Signers, ListID: t.ListID, ListSigned: t.ListSigned, Recipients: t.Recipients, Client: t.Client}
}

// ForTrace returns a list that allows a trace only if this one allows its message, and one that allows it if this one may.
func (l List) ForTrace(t Trace) (surely, maybe List) {
	switch {
	case l.traced == nil:
		return l, l
	case t.Tried == l.traced.vagueSum:
		return l.traced.exact, l.traced.exact
	}
	return l.traced.exact, l.traced.orVague
}

// MayAllowUntraced says that a trace is missing, as from the copies that 255bbc7b kept, and that some entry would need it.
func (l List) MayAllowUntraced(t Trace) bool {
	return l.traced != nil && l.traced.needsTrace && reflect.ValueOf(t).IsZero()
}
