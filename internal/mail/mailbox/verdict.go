package mailbox

// This file reads what a relay said of a message when it came.

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/emersion/go-message/textproto"

	"tallyfold.org/tallyfold/client"
)

// Verdict is what the value of an X-Tallyfold field says.
type Verdict struct {
	Status, Reason, Signer, Whole, Fingerprint string
	Scheme, Score, Count, AgeSeconds, Evidence string
}

// ReadVerdict takes such a value, which may have been folded.
func ReadVerdict(value string) Verdict {
	parts := strings.Split(strings.Join(strings.Fields(value), ""), ";")
	named := map[string]string{}
	for _, part := range parts[1:] {
		name, value, _ := strings.Cut(part, "=")
		named[name] = value
	}
	return Verdict{
		Status: parts[0], Reason: named["reason"], Signer: named["signer"], Whole: named["whole"], Fingerprint: named["fingerprint"],
		Scheme: named["scheme"], Score: named["score"], Count: named["count"], AgeSeconds: named["age_s"], Evidence: named["evidence"],
	}
}

// ours has the form of each word that a relay writes. A stranger's may have anything.
var ours = regexp.MustCompile(`^[a-z_0-9]{0,128}$`)

// Finding returns what the node had found. A number that is absent or malformed is 0, and such a word is empty.
func (v Verdict) Finding() client.Finding {
	f := client.Finding{Status: ours.FindString(v.Status), Scheme: ours.FindString(v.Scheme), Local: v.Evidence == "local"}
	f.Fingerprint = ours.FindString(v.Fingerprint)
	score, _ := strconv.Atoi(v.Score)
	f.Score = float64(score)
	f.Count, _ = strconv.Atoi(v.Count)
	f.AgeSeconds, _ = strconv.ParseInt(v.AgeSeconds, 10, 64)
	return f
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
