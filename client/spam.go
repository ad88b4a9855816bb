package client

import "context"

// A [Judgement] has one of these statuses if relays have called the message spam, or mail like it.
const (
	Spam    = "spam"    // Enough relays have reported this very message. Only this justifies refusing it, and only with a Count, which a lapsed listing lacks.
	Suspect = "suspect" // A hint: they have reported one of its traits, or this very message though it is a bounce, or an unsigned copy of it.
)

// Taken is the status of a [SpamReceipt] whose keys are on the node's disk.
const Taken = "taken"

// SpamReport is the body of POST /v1/mail/spam: a message that a user, a trap or a filter has called spam.
type SpamReport struct {
	Reporter
	Message   Message  `json:"message"`
	Unchecked bool     `json:"unchecked,omitempty" doc:"The DNS kept a signature from being checked. If the author's domain is known, the answer is 503."`
	Stamps    []Key    `json:"stamps,omitempty" doc:"A gateway's, for each key that a relay with no stock would report."`
	Digests   []Hex    `json:"digests,omitempty" doc:"Its Pyzor digests, at most three. They stay at this site, for its Pyzor and DNS ports."`
	OtherForm *Message `json:"other_form,omitempty" doc:"The message as it may have come instead, before or after its long lines were folded. If the allow list has that, nothing is reported."`
}

// SpamReceipt answers POST /v1/mail/spam.
type SpamReceipt struct {
	Standing
	Status    string `json:"status" enum:"taken,known,allowed,uncounted" doc:"Nothing is reported of mail that is from a known sender, is allowed, or has no keys."`
	Keys      []Hex  `json:"keys,omitempty" doc:"Those that were reported."`
	Local     bool   `json:"local,omitempty" doc:"The node is alone or a follower, so the report counts only at this site."`
	Unstamped string `json:"unstamped,omitempty" doc:"Why a stamp was refused. Its key then counts only as a claim."`
}

// ReportSpam returns once the report is on the node's disk. Sending it again does no harm.
func (c *Client) ReportSpam(ctx context.Context, r SpamReport) (SpamReceipt, error) {
	return post[SpamReceipt](ctx, c, "/v1/mail/spam", r)
}
