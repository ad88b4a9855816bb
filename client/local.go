package client

import (
	"context"
	"net/url"
	"time"
)

// Who has called a message spam.
const (
	ByOperator = "operator"
	ByTrap     = "trap"
	ByFilter   = "filter"
	ByUser     = "user"
)

// Besides those of a [Trait], a key is of one of these kinds.
const (
	Words  = "words"  // All the words of a message, in the count of deliveries.
	Whole  = "whole"  // Its words, links and files, in the count of spam reports.
	Origin = "origin" // The network that it came from, or the shape of its header.
	Pyzor  = "pyzor"  // What a Pyzor client makes of it.
)

// Reporter is who has called a message spam. The zero value is a user with no name.
type Reporter struct {
	By   string `json:"by,omitempty" enum:"operator,trap,filter,user" doc:"At this site the word of the operator or of a trap marks mail, and that of one user or filter does not. It defaults to user."`
	User string `json:"user,omitempty" doc:"A user's name. All who give none count as one."`
}

// Match is a key, with what it is made of.
type Match struct {
	Fingerprint string `json:"fingerprint" doc:"In hex."`
	Kind        string `json:"kind" doc:"words, whole, origin, or the kind of a trait."`
	Spam        bool   `json:"spam,omitempty" doc:"It is in the count of spam reports, and not in that of deliveries."`
}

// LocalReport is a report of spam that was made at this site.
type LocalReport struct {
	Reporter
	At      time.Time `json:"at"`
	Message string    `json:"message" doc:"The key that stands for the message, in hex."`
	Shared  bool      `json:"shared,omitempty" doc:"The node was in a network, and gave it the report as this relay's word."`
}

// LocalEvidence answers GET /v1/mail/local/{fingerprint}.
type LocalEvidence struct {
	Standing
	Recipients int           `json:"recipients,omitempty" doc:"At least so many of the site's recipients had mail with this key within a day, which makes it bulk here."`
	CountedAt  time.Time     `json:"counted_at,omitzero" required:"false" doc:"When that was last so."`
	Reports    []LocalReport `json:"reports" doc:"The latest hundred that have the key, newest first."`
}

// Withdrawal is the body of POST /v1/mail/withdrawals.
type Withdrawal struct {
	Reporter
	Message     *Message `json:"message,omitempty" doc:"The message that was reported."`
	Fingerprint string   `json:"fingerprint,omitempty" doc:"Or a key, in hex. It stands for every reported message that has it."`
}

// Withdrawn answers POST /v1/mail/withdrawals.
type Withdrawn struct {
	Standing
	Reports []LocalReport `json:"reports" doc:"Those that count at this site no more. A network keeps any that was shared."`
}

// Withdraw takes back a reporter's reports of a message, and for the operator everybody's. It returns once that is on the node's disk.
func (c *Client) Withdraw(ctx context.Context, w Withdrawal) (Withdrawn, error) {
	return post[Withdrawn](ctx, c, "/v1/mail/withdrawals", w)
}

// LocalEvidence returns what the site itself has seen of a key.
func (c *Client) LocalEvidence(ctx context.Context, fingerprint string) (LocalEvidence, error) {
	return get[LocalEvidence](ctx, c, "/v1/mail/local/"+url.PathEscape(fingerprint))
}

// LocalSpam answers GET /v1/mail/local.
type LocalSpam struct {
	Standing
	Keys      []string `json:"keys" doc:"Those of whole messages that this site's own reports make spam, in hex."`
	Digests   []string `json:"digests" doc:"The Pyzor digests of such messages, unless they are allowed or cleared."`
	Withdrawn []string `json:"withdrawn" doc:"Keys of whole messages that are not spam here, and of which a report was withdrawn."`
	Cursor    string   `json:"cursor" doc:"Give it again, to get only what later reports and withdrawals have touched."`
}

// LocalSpam returns what the site's own reports make spam: all of it, or what has changed since an earlier answer's cursor.
func (c *Client) LocalSpam(ctx context.Context, cursor string) (LocalSpam, error) {
	return get[LocalSpam](ctx, c, "/v1/mail/local"+query("cursor", cursor))
}
