// Package replay says what relays would have made of stored mail, and finds the campaigns in it.
//
// No network runs. Each message stands for a copy that another relay got, and a key is taken as listed once
// enough recent messages have had it. The judging is a node's own.
package replay

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/site"
)

// Outcome is what would have become of a message, in short.
type Outcome int

// The outcomes.
const (
	Unmarked Outcome = iota
	Marked
	Exempt    // It is from a known sender.
	Uncounted // Only reports of spam could have marked it.
)

// Message is the little that is kept of each.
type Message struct {
	From, Subject, Name string
	Arrived             time.Time
	// Reported says that it is reported as spam as soon as it has come.
	Reported bool
	// Sent says that it is the user's own. It is not judged, but answers to it are trusted.
	Sent bool
	// Seed says that it is wanted mail from which the operator has seeded every relay.
	Seed bool
	// Relay numbers the one that gets it. Each learns its own senders and stock.
	Relay int
	// Finding and Outcome are set by Run.
	Finding client.Finding
	Outcome Outcome

	// told is what a node would be told of it.
	told client.Message
	id   []byte
}

// Read takes a message's keys. It was delivered by the first stranger who is in none of our networks.
func Read(stored mailbox.Message, ours ...netip.Prefix) *Message {
	e := mailbox.Describe(stored.Raw)
	stranger := e.Stranger((&site.Site{Networks: ours}).Names)
	m := &Message{From: e.From, Subject: e.Subject, Name: stored.Name, Arrived: e.Arrived, id: fingerprint.MessageID(e.ID)}
	m.told = client.Message{From: e.From, Aligned: e.Aligned != "", Network: fingerprint.Network(stranger)}
	fingerprint.Read(stored.Raw).Describe(&m.told)
	return m
}

// Sort puts messages in order of arrival. One with no date is taken to have come with the one stored before it.
func Sort(messages []*Message) {
	for i := 1; i < len(messages); i++ {
		if messages[i].Arrived.IsZero() {
			messages[i].Arrived = messages[i-1].Arrived
		}
	}
	slices.SortStableFunc(messages, func(a, b *Message) int { return a.Arrived.Compare(b.Arrived) })
}

// Run sorts the messages, and judges each. As new relays do, they begin by knowing no sender.
// A relay is seeded once its last seed has come.
func Run(messages []*Message, rule Rule) {
	Sort(messages)
	n := &network{rule: rule, tallies: map[string]tally{}}
	relays := map[int]*relay{}
	for _, m := range messages {
		if relays[m.Relay] == nil {
			relays[m.Relay] = &relay{Judge: judge.Judge{Allowed: allow.None(), Senders: &known.File{Senders: known.New()}}}
		}
		if m.Seed {
			relays[m.Relay].seeds = append(relays[m.Relay].seeds, m)
		}
	}
	for _, m := range messages {
		n.now = m.Arrived
		relays[m.Relay].receive(n, m)
		n.count()
	}
}

type relay struct {
	judge.Judge
	seeds []*Message
}

func (r *relay) receive(n *network, m *Message) {
	if m.Sent {
		r.Stock.Sent.Add([]client.Hex{m.id}, m.Arrived)
		return
	}
	m.Finding, _ = r.Judge.Judge(n, m.told, m.Arrived) // This network takes every key.
	m.Outcome = m.outcome()
	if m.Reported {
		_, keys := r.Denounce(client.SpamReport{Message: m.told}, m.Arrived)
		_, claims := judge.Observations(n.Schemes(), keys)
		n.Observe(claims)
	}
	if m.told.Aligned {
		r.Accepted(client.Acceptance{Signer: m.From[strings.LastIndexByte(m.From, '@')+1:], Status: m.Finding.Status}, m.Arrived)
	}
	if m.Seed && m == r.seeds[len(r.seeds)-1] {
		for _, seed := range r.seeds {
			if m.Arrived.Sub(seed.Arrived) < SeedAge {
				r.Stock.Origins.Add(fingerprint.Origins(seed.told), m.Arrived)
			}
		}
	}
}

func (m *Message) outcome() Outcome {
	switch {
	case m.Finding.Marked():
		return Marked
	case m.Finding.Status == client.Known:
		return Exempt
	case m.told.Aligned || m.told.Spared || len(m.told.Keys) == 0:
		return Uncounted
	}
	return Unmarked
}

// Count returns how many of the messages had the outcome.
func Count(messages []*Message, outcome Outcome) int {
	return lo.CountBy(messages, func(m *Message) bool { return m.Outcome == outcome })
}
