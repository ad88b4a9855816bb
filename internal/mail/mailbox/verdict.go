package mailbox

// This file reads what a relay said of a message when it came.

import (
	"strings"

	"github.com/emersion/go-message/textproto"

	"tallyfold.org/tallyfold/client"
)

// Verdict is what the value of an X-Tallyfold field says.
type Verdict struct{ Status, Reason, Signer, Whole, Fingerprint string }

// ReadVerdict takes such a value, which may have been folded.
func ReadVerdict(value string) Verdict {
	parts := strings.Split(strings.Join(strings.Fields(value), ""), ";")
	named := map[string]string{}
	for _, part := range parts[1:] {
		name, value, _ := strings.Cut(part, "=")
		named[name] = value
	}
	return Verdict{Status: parts[0], Reason: named["reason"], Signer: named["signer"], Whole: named["whole"], Fingerprint: named["fingerprint"]}
}

// Read says whether the message was read then, so that its lack of a signer means something.
func (v Verdict) Read() bool {
	return v.Fingerprint != "" || v.Signer != ""
}

// Wanted says that the message was allowed, or that one of the relay's own users sent it.
func (v Verdict) Wanted() bool {
	return v.Status == client.Allowed && v.Reason != "" || v.Status == client.Uncounted && v.Reason == "own"
}

// verdicts returns the milter's and SpamAssassin's, from the top. A relay removes a stranger's only of the kinds that it writes.
func verdicts(h textproto.Header) (all []Verdict) {
	for fields := h.Fields(); fields.Next() && len(all) < 2; {
		if name := fields.Key(); name == "X-Tallyfold" || name == "X-Spam-Tallyfold" {
			all = append(all, ReadVerdict(fields.Value()))
		}
	}
	return all
}
