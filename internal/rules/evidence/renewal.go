package evidence

// A renewal is a holder's fresh signature around old evidence of its own. Earlier releases made those, and their logs and receipts still have them.

import (
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	// RenewalMark is a renewal's first byte. No source has that place, and no claim those marks.
	RenewalMark = 255
	// RenewalBytes is its length, with the original evidence that it ends with, unless that has a draw.
	RenewalBytes = 2 * Bytes

	renewalDomain sig.Domain = "renewal"
)

// Renewed says whether the evidence is a renewal.
func (r Report) Renewed() bool {
	return len(r.Evidence) >= RenewalBytes && r.Evidence[0] == RenewalMark
}

// Original returns the report without any renewal.
func (r Report) Original() Report {
	if r.Renewed() {
		r.Evidence = r.Evidence[Bytes:]
	}
	return r
}

// Renew returns the report under a renewal of some date. The original's
// ticket stands for both, so its first byte takes the place of the renewal's.
func (r Report) Renew(net *sig.Network, key *sig.PrivateKey, at time.Time) Report {
	original := r.Original()
	terms := Terms{Source: RenewalMark, Date: at, Ticket: Ticket(original.Source())}.pack()
	r.Evidence = append(append(terms, net.Sign(key, renewalDomain, renewalBody(terms, original))...), original.Evidence...)
	return r
}

func renewalBody(terms []byte, original Report) []byte {
	digest := original.Digest()
	return append(terms[:signatureAt:signatureAt], digest[:]...)
}
