package judge

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// teaching are the statuses of mail from which a sender is learnt. Mail that nobody checked, or that is only allowed, may be bulk.
var teaching = []string{client.Known, client.NotPopular, client.Similar, client.Related, client.Suspect}

// Accepted learns from a message that was judged, and that the relay's other filters have then let in.
func (j *Judge) Accepted(a client.Acceptance, now time.Time) {
	j.Stock.Sent.Add([]client.Hex{fingerprint.MessageID(a.Own)}, now)
	if slices.Contains(teaching, a.Status) {
		j.Senders.Learn(a.Signer, now)
	}
}
