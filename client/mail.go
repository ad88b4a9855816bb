package client

import (
	"context"
	"time"
)

// A [Judgement] has one of a [Verdict]'s statuses, or one of these.
const (
	Remembered  = "remembered"  // The network listed the message earlier, but does not now.
	Similar     = "similar"     // A hint: a trait of its header and one of its body are or were listed.
	Related     = "related"     // A weaker hint: one trait is or was, or the key of a message that is never marked.
	Known       = "known"       // It is from a known sender, and was neither reported nor looked up.
	Allowed     = "allowed"     // The operator's allow list has it.
	Uncounted   = "uncounted"   // It has no keys.
	Unavailable = "unavailable" // The node gave no answer. Only a filter says this.
)

// The kinds of [Trait].
const (
	Subject = "subject"
	ReplyTo = "reply-to"
	Passage = "passage"
	Layout  = "layout"
	Link    = "link"
	File    = "file"
)

// Message is the body of POST /v1/mail: what a filter has found out about one message.
type Message struct {
	Delivery
	Keys         []Key    `json:"keys,omitempty" doc:"A listing of one marks the message, unless that is aligned or spared."`
	FamiliarKeys []Key    `json:"familiar_keys,omitempty" doc:"If it is aligned, the keys in its sender's own scope. They replace the others if the relay accepted that sender on an earlier day."`
	Traits       []Trait  `json:"traits,omitempty" doc:"What near copies tend to share. A listing of these only hints."`
	Whole        Hex      `json:"exact,omitempty" doc:"A digest of its words, links and files, from which the node makes its key in the count of spam reports."`
	Outline      Hex      `json:"whole,omitempty" doc:"A digest of its words, linked domains and some files, under which listings, clearings and allow entries may have been stored. Beside exact it refuses nothing, and is reported only if the message is bare."`
	Bare         bool     `json:"bare,omitempty" doc:"It has no number, file, address or link that only exact covers."`
	Template     Hex      `json:"template,omitempty" doc:"The digest of exact, but without what may name a reader in its links. Reports of it make a message spam, and refuse nothing."`
	Network      Hex      `json:"network,omitempty" doc:"Eight bytes that stand for the network of the stranger who delivered it."`
	Mailer       Hex      `json:"mailer,omitempty" doc:"Eight bytes that stand for the shape of its header."`
	Answers      Hex      `json:"answers,omitempty" doc:"Eight bytes that stand for the Message-ID that it answers."`
	ByList       bool     `json:"by_list,omitempty" doc:"Its header says that a mailing list has passed it on, so its network and mailer are not its author's."`
	Tailored     bool     `json:"tailored,omitempty" doc:"It is spared only for its text, and is neither automatic mail nor a login code. Reports can make it spam, but never have it refused."`
	Spared       bool     `json:"spared,omitempty" doc:"It may be one person's mail, as a bounce or a code is. Its keys are not reported, and only hint."`
	Reply        bool     `json:"reply,omitempty" doc:"It names a message that it answers, and is not automatic. Its traits are learnt as stock, and not looked up."`
	From         string   `json:"from,omitempty" doc:"The address of the author, if there is exactly one."`
	Aligned      bool     `json:"aligned,omitempty" doc:"A valid DKIM signature is aligned with that address's domain."`
	Named        bool     `json:"named,omitempty" doc:"It is aligned, and its text or its links name that domain."`
	Signers      []string `json:"signers,omitempty" doc:"The domains whose DKIM signatures are valid."`
	Subject      string   `json:"subject,omitempty"`
	ListID       string   `json:"list_id,omitempty" doc:"The name in its List-Id header."`
	ListSigned   bool     `json:"list_signed,omitempty" doc:"The list's domain has signed that header."`
	Recipients   []string `json:"recipients,omitempty" doc:"All those of the envelope, or none."`
	Readers      []string `json:"readers,omitempty" doc:"The recipients that are to be counted as the site's own, if they are not just those."`
	Outgoing     bool     `json:"outgoing,omitempty" doc:"It is the site's own mail, so none of its recipients is counted."`
	Client       string   `json:"client,omitempty" doc:"The IP address that delivered it."`
	Unanswered   bool     `json:"unanswered,omitempty" doc:"It has been delivered as unavailable, and is sent again to be counted and noted."`
	Kept         bool     `json:"kept,omitempty" doc:"The filter has kept it to send again. The node answers once its keys are on disk, and fails if it may take them later."`
	AskedMS      int64    `json:"asked_ms,omitempty" doc:"When the filter was given the message, in milliseconds since 1970. If that is over an epoch earlier than waited_ms says, as after a pause of the machine, no key is claimed."`
	WaitedMS     uint32   `json:"waited_ms,omitempty" doc:"For how long the filter has had the message. A claim is dated so much before this request arrived."`
}

// Key is one of the fingerprints under which a message is counted.
type Key struct {
	Fingerprint Hex    `json:"fingerprint"`
	Stamp       []byte `json:"stamp,omitempty" doc:"A gateway's stamp. With or without one, the key is claimed too, if the network accepts claims."`
}

// Trait is something that a message may share with others that are not its copies.
type Trait struct {
	Kind    string `json:"kind" enum:"subject,reply-to,passage,layout,link,file"`
	Members []Hex  `json:"members" doc:"Up to eight hashes of eight bytes, from which the node makes its keys."`
	Report  bool   `json:"report,omitempty" doc:"Its first key is to be reported, unless that has a member that is stock."`
	Stamp   []byte `json:"stamp,omitempty" doc:"A gateway's stamp for that key."`
}

// Finding is what a node makes of a message.
type Finding struct {
	Status      string  `json:"status" enum:"spam,popular,remembered,suspect,similar,related,reported,not_popular,stale,known,allowed,cleared,uncounted"`
	Score       float64 `json:"score,omitempty" doc:"What a filter should add to the message's spam score."`
	Reason      string  `json:"reason,omitempty" doc:"If it is allowed, the kind of entry; if uncounted, why."`
	Fingerprint string  `json:"fingerprint,omitempty" doc:"The key that is or was listed, or else the first."`
	Scheme      string  `json:"scheme,omitempty"`
	Count       int     `json:"count,omitempty" doc:"If it is listed now, the key's number of holders. One that is only certified has none, and refuses no mail."`
	Whole       string  `json:"whole,omitempty" doc:"If it could become spam, how the key of its whole begins."`
	AlsoClaimed bool    `json:"also_claimed,omitempty" doc:"It is spam by stamps, and claims list it now too."`
	AgeSeconds  int64   `json:"age_s,omitempty" doc:"If it was listed earlier, how long ago the key was last counted."`
	Local       bool    `json:"local,omitempty" doc:"The score rests on this site's own recipients or reports, and on no other relay. It has no count, and refuses no mail."`
}

// Marked says whether the message is taken for bulk, or for spam.
func (f Finding) Marked() bool {
	return f.Status == Spam || f.Status == Popular || f.Status == Remembered || f.Status == Reported
}

// Hinted says whether the message has a score, but no mark.
func (f Finding) Hinted() bool { return f.Score > 0 && !f.Marked() }

// Judgement answers POST /v1/mail.
type Judgement struct {
	Standing
	Finding
	Unreported string `json:"unreported,omitempty" doc:"Why a key was not reported as asked. The finding stands."`
}

// Mark is a message that was given a score.
type Mark struct {
	Finding
	Delivery
	Number     uint64    `json:"number" doc:"Marks are numbered from 1 at each start of the node. A message that was only hinted at has 0."`
	At         time.Time `json:"at"`
	From       string    `json:"from"`
	Aligned    bool      `json:"aligned"`
	Subject    string    `json:"subject"`
	Entry      string    `json:"entry,omitempty" doc:"The line of the allow list that would allow its sender, if any can."`
	Allowed    bool      `json:"allowed" doc:"The allow list now has its sender."`
	Recipients []string  `json:"recipients,omitempty" doc:"The first hundred, if the filter named them."`
	Match      Match     `json:"match" doc:"What its fingerprint is made of."`
	Why        string    `json:"why,omitempty" doc:"The reason for its score, in a sentence."`
}

// Marks answers GET /v1/mail/marks and GET /v1/mail/scored.
type Marks struct {
	Standing
	Marks []Mark `json:"marks" doc:"The latest, newest first."`
	More  bool   `json:"more,omitempty" doc:"There are earlier ones."`
}

// Allowance is the body of POST /v1/mail/allow.
type Allowance struct {
	Entry string `json:"entry" doc:"One line of the allow list."`
}

// The rules that an operator can set for a sender's domain.
const (
	RuleLearn  = "learn"  // It is known once its mail has been accepted for long enough. The default.
	RuleKnown  = "known"  // It is known from now on.
	RuleShared = "shared" // Anybody can send from it, so neither it nor a domain below it is ever learnt.
)

// Sender is what a relay knows of a domain that sends aligned mail.
type Sender struct {
	Domain string   `json:"domain"`
	Known  bool     `json:"known" doc:"Its mail is neither reported nor marked."`
	Rule   string   `json:"rule" enum:"learn,known,shared"`
	Days   []string `json:"days,omitempty" doc:"The first day on which its mail was accepted unmarked, and the latest four, in UTC."`
}

// Senders answers GET /v1/mail/senders.
type Senders struct {
	Standing
	Senders []Sender `json:"senders"`
	Seeded  bool     `json:"seeded,omitempty" doc:"The relay has been given the origins of wanted mail, so it reports and scores those of spam."`
}

// SenderEdit changes what is known of a domain. Its parts are applied in this order.
type SenderEdit struct {
	Domain string   `json:"domain"`
	Forget bool     `json:"forget,omitempty" doc:"Drop its days and its rule."`
	Rule   string   `json:"rule,omitempty" enum:"learn,known,shared"`
	Days   []string `json:"days,omitempty" doc:"Further days, such as 2027-01-05, on which its mail was accepted unmarked."`
}

// SenderEdits is the body of POST /v1/mail/senders.
type SenderEdits struct {
	Edits   []SenderEdit `json:"edits"`
	Origins []Hex        `json:"origins,omitempty" doc:"Networks and mailers of wanted mail, as a message has them."`
}

// Judge has the node report a message's keys, and say whether it is bulk.
func (c *Client) Judge(ctx context.Context, m Message) (Judgement, error) {
	return post[Judgement](ctx, c, "/v1/mail", m)
}

// Marks returns the latest messages that were taken for bulk.
func (c *Client) Marks(ctx context.Context) (Marks, error) {
	return get[Marks](ctx, c, "/v1/mail/marks")
}

// Allow adds a line to the node's allow list.
func (c *Client) Allow(ctx context.Context, entry string) (Marks, error) {
	return post[Marks](ctx, c, "/v1/mail/allow", Allowance{entry})
}

// Senders returns every domain of which the node has a record.
func (c *Client) Senders(ctx context.Context) (Senders, error) {
	return get[Senders](ctx, c, "/v1/mail/senders")
}

// EditSenders returns the edited domains' records, once they are on disk.
func (c *Client) EditSenders(ctx context.Context, edits []SenderEdit) (Senders, error) {
	return post[Senders](ctx, c, "/v1/mail/senders", SenderEdits{Edits: edits})
}

// SeedOrigins returns once some networks and mailers of wanted mail are on the node's disk.
func (c *Client) SeedOrigins(ctx context.Context, origins []Hex) (Senders, error) {
	return post[Senders](ctx, c, "/v1/mail/senders", SenderEdits{Edits: []SenderEdit{}, Origins: origins})
}
