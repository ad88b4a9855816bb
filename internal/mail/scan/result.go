package scan

import (
	"strconv"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// HeaderName is the header in which a message's result is written.
const HeaderName = "X-Tallyfold"

// Why a scanner leaves a message uncounted. The node has further reasons.
const (
	reasonTooLarge = "too_large"
	reasonBusy     = "busy"
	reasonOwn      = "own"
	reasonFault    = "fault"
)

// Result is what is to be said of a message.
type Result struct {
	client.Judgement
	// Signer is the author's domain, if a valid signature is aligned with it.
	Signer string
}

func withStatus(status, reason string) (r Result) {
	r.Status, r.Reason = status, reason
	return r
}

// String returns the value of the message's header: the status, and then the fields that apply.
func (r Result) String() string {
	fields := []string{r.Status}
	for _, f := range []struct{ name, value string }{
		{"score", strconv.FormatFloat(r.Score, 'f', -1, 64)},
		{"reason", r.Reason},
		{"evidence", lo.Ternary(r.Local, "local", "")},
		{"scheme", r.Scheme},
		{"count", strconv.Itoa(r.Count)},
		{"age_s", strconv.FormatInt(r.AgeSeconds, 10)},
		{"epoch", strconv.FormatUint(r.Epoch, 10)},
		{"whole", r.Whole},
		{"signer", r.Signer},
		{"fingerprint", r.Fingerprint},
	} {
		if f.value != "" && f.value != "0" {
			fields = append(fields, f.name+"="+f.value)
		}
	}
	return strings.Join(fields, "; ")
}
