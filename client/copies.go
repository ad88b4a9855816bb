package client

import (
	"context"
	"time"
)

// Delivery has what a mail server and a mailbox know one message by.
type Delivery struct {
	Server    string `json:"server,omitempty" doc:"The name of the mail server that received it."`
	QueueID   string `json:"queue_id,omitempty" doc:"That server's id for it."`
	MessageID string `json:"message_id,omitempty" doc:"Its Message-ID, as its sender chose it."`
}

// Copy is a message that this relay has received, unless from a known or an allowed sender.
type Copy struct {
	Delivery
	At        time.Time `json:"at"`
	NotedAt   time.Time `json:"noted_at,omitzero" doc:"When the node learnt of it, if that was later."`
	Status    string    `json:"status" doc:"What was said of it then."`
	Keys      []string  `json:"keys,omitempty" doc:"Those whose listing would mark it, in hex."`
	Words     string    `json:"words,omitempty" doc:"Its copy key, if it is signed or personal, so that only reports of spam can mark it. Otherwise that is the first of its keys."`
	ScoredBy  string    `json:"scored_by,omitempty" doc:"The key that gave it a score, if any did."`
	Local     bool      `json:"local,omitempty" doc:"That score rested on this site's own evidence."`
	Stale     bool      `json:"stale,omitempty" doc:"It had such a score while the node could not tell whether the network lists it."`
	Now       string    `json:"now,omitempty" enum:"spam,not_spam" doc:"If the query asks for it, spam if reports now make it so, and not_spam if it is exempt, or this site's reports of it were withdrawn. Otherwise it is absent."`
	SpamBy    *Finding  `json:"spam_by,omitempty" doc:"If it is now spam, the finding that says so."`
	Exempt    bool      `json:"exempt,omitempty" doc:"It is now cleared or allowed, or its sender is known, so no listing would mark it."`
	WasExempt bool      `json:"was_exempt,omitempty" doc:"It is not exempt now, but an earlier answer said so of a copy with its words."`
}

// NotSpam is what a [Copy] is Now, if somebody has undone its reports.
const NotSpam = "not_spam"

// Noted returns when the node learnt of it.
func (c Copy) Noted() time.Time {
	if c.NotedAt.IsZero() {
		return c.At
	}
	return c.NotedAt
}

// Unjudged says that the node could not tell then whether the message was listed.
func (c Copy) Unjudged() bool { return c.Stale || c.Status == Stale || c.Status == Unavailable }

// CopyQuery is the body of POST /v1/mail/copies.
type CopyQuery struct {
	Fingerprints []string `json:"fingerprints" doc:"Asks for the messages that have any of these as a key, or were scored by one. If it is empty, for all."`
	Unjudged     bool     `json:"unjudged,omitempty" doc:"Asks instead for those that came while the node was stale or unavailable."`
	Now          bool     `json:"now,omitempty" doc:"Asks what reports of spam now make of each."`
	From         uint64   `json:"from,omitempty" doc:"The next of the page before."`
}

// Copies answers POST /v1/mail/copies.
type Copies struct {
	Standing
	Copies []Copy `json:"copies" doc:"In the order in which they were noted."`
	Next   uint64 `json:"next,omitempty" doc:"There is a further page."`
}

// Copies returns the messages of the last week that have any of some keys, or all of them if no key is given.
func (c *Client) Copies(ctx context.Context, fingerprints ...string) ([]Copy, error) {
	return c.allCopies(ctx, CopyQuery{Fingerprints: append([]string{}, fingerprints...)})
}

// UnjudgedCopies returns those of the last week that are [Copy.Unjudged].
func (c *Client) UnjudgedCopies(ctx context.Context) ([]Copy, error) {
	return c.allCopies(ctx, CopyQuery{Fingerprints: []string{}, Unjudged: true})
}

// CopiesNow is [Client.Copies], with the [Copy.Now] of each.
func (c *Client) CopiesNow(ctx context.Context, fingerprints ...string) ([]Copy, error) {
	return c.allCopies(ctx, CopyQuery{Fingerprints: append([]string{}, fingerprints...), Now: true})
}

func (c *Client) allCopies(ctx context.Context, q CopyQuery) (all []Copy, err error) {
	for {
		page, err := post[Copies](ctx, c, "/v1/mail/copies", q)
		if all, q.From = append(all, page.Copies...), page.Next; err != nil || page.Next == 0 {
			return all, err
		}
	}
}
