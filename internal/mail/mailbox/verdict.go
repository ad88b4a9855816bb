package mailbox

// This file reads what a relay said of a message when it came.

import (
	"strings"

	"github.com/emersion/go-message/textproto"

	"tallyfold.org/tallyfold/client"
)

// Verdict is what the value of an X-Tallyfold field says.
type Verdict struct{ Status, Reason, Signer, Fingerprint string }

// ReadVerdict takes such a value, which may have been folded.
func ReadVerdict(value string) Verdict {
	parts := strings.Split(strings.Join(strings.Fields(value), ""), ";")
	named := map[string]string{}
	for _, part := range parts[1:] {
		name, value, _ := strings.Cut(part, "=")
		named[name] = value
	}
	return Verdict{Status: parts[0], Reason: named["reason"], Signer: named["signer"], Fingerprint: named["fingerprint"]}
}

// Read says whether the message was read then, so that its lack of a signer means something.
func (v Verdict) Read() bool {
	return v.Fingerprint != "" || v.Signer != "" || v.Status == client.Allowed && v.Reason != ""
}

// verdicts returns the milter's and SpamAssassin's. A relay removes a forged one only of the kinds that it writes.
func verdicts(h textproto.Header) (all []Verdict) {
	for _, name := range []string{"X-Tallyfold", "X-Spam-Tallyfold"} {
		if h.Has(name) {
			all = append(all, ReadVerdict(h.Get(name)))
		}
	}
	return all
}
