package client

import "context"

// Acceptance says that a relay has finally accepted an aligned message: no filter refused it, or called it spam.
type Acceptance struct {
	Signer string `json:"signer" doc:"The author's domain, with which a valid signature was aligned."`
	Status string `json:"status" doc:"What the node had said of the message."`
	Own    string `json:"own,omitempty" doc:"If one of the relay's own users sent it, its Message-ID, of which the node keeps a hash. Then the rest is left empty."`
}

// Accepted lets the node learn a message's sender.
func (c *Client) Accepted(ctx context.Context, a Acceptance) (Standing, error) {
	return post[Standing](ctx, c, "/v1/mail/accepted", a)
}
