// Package replay finds the campaigns in stored mail, and says what a relay would have marked.
//
// No network runs. Each message stands for a copy that another relay got, and a key is taken as listed once
// enough recent messages have had it. A real network sees far more mail than one mailbox, so it marks sooner and more.
package replay

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

// Rule says when a key is listed: when so many earlier messages had it, within so long.
type Rule struct {
	Copies int
	Within time.Duration
}

// Outcome is what would have become of a message.
type Outcome int

// The outcomes.
const (
	Unmarked Outcome = iota
	Marked
	Exempt    // It is from a known sender.
	Uncounted // It has no keys.
)

// Message is the little that is kept of each.
type Message struct {
	mailbox.Envelope
	Name    string
	Outcome Outcome
	// keys are those of a stranger's mail. They join campaigns, whoever is familiar.
	keys, familiarKeys []key
}

type key [fingerprint.Size]byte

// Read takes a message's keys. Its Outcome is set by Run.
func Read(stored mailbox.Message) *Message {
	m := &Message{Envelope: mailbox.Describe(stored.Raw), Name: stored.Name}
	sketch := fingerprint.Read(stored.Raw)
	m.keys = keysOf(sketch, fingerprint.Sender{Domain: m.Aligned})
	if m.Aligned != "" {
		m.familiarKeys = keysOf(sketch, fingerprint.Sender{Domain: m.Aligned, Familiar: true})
	}
	return m
}

func keysOf(sketch fingerprint.Sketch, from fingerprint.Sender) (keys []key) {
	for _, k := range sketch.Keys(from) {
		keys = append(keys, key(k))
	}
	return keys
}

// Run sorts the messages by arrival, and decides on each. As a new relay does, it begins by knowing no sender.
// A message with no date is taken to have come with the one stored before it.
func Run(messages []*Message, rule Rule) {
	for i := 1; i < len(messages); i++ {
		if messages[i].Arrived.IsZero() {
			messages[i].Arrived = messages[i-1].Arrived
		}
	}
	slices.SortStableFunc(messages, func(a, b *Message) int { return a.Arrived.Compare(b.Arrived) })
	senders, arrivals := known.New(), map[key][]time.Time{}
	for _, m := range messages {
		switch {
		case m.Aligned != "" && senders.Knows(m.Aligned, m.Arrived):
			m.Outcome = Exempt
		case len(m.keys) == 0:
			m.Outcome = Uncounted
		case senders.Familiar(m.Aligned, m.Arrived):
			m.Outcome = rule.count(m.familiarKeys, m.Arrived, arrivals)
		default:
			m.Outcome = rule.count(m.keys, m.Arrived, arrivals)
		}
		if m.Aligned != "" && (m.Outcome == Exempt || m.Outcome == Unmarked) {
			senders.Learn(m.Aligned, m.Arrived)
		}
	}
}

// count looks up a message's keys among the earlier arrivals, and adds its own.
func (r Rule) count(keys []key, at time.Time, arrivals map[key][]time.Time) Outcome {
	outcome := Unmarked
	for _, k := range keys {
		earlier := arrivals[k]
		if len(earlier) >= r.Copies && at.Sub(earlier[len(earlier)-r.Copies]) <= r.Within {
			outcome = Marked
		}
		arrivals[k] = append(earlier, at)
	}
	return outcome
}

// Campaign is messages that are joined by shared keys, directly or through others. They are in order of arrival.
type Campaign []*Message

// Campaigns returns those of more than so many messages, the largest first.
func Campaigns(messages []*Message, moreThan int) []Campaign {
	holders := map[key][]*Message{}
	for _, m := range messages {
		for _, k := range m.keys {
			holders[k] = append(holders[k], m)
		}
	}
	var all []Campaign
	placed := map[*Message]bool{}
	for _, first := range messages {
		if placed[first] {
			continue
		}
		placed[first] = true
		c := Campaign{first}
		for next := 0; next < len(c); next++ {
			for _, k := range c[next].keys {
				c = c.join(holders[k], placed)
				delete(holders, k)
			}
		}
		if len(c) > moreThan {
			slices.SortStableFunc(c, func(a, b *Message) int { return a.Arrived.Compare(b.Arrived) })
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b Campaign) int { return cmp.Compare(len(b), len(a)) })
	return all
}

func (c Campaign) join(messages []*Message, placed map[*Message]bool) Campaign {
	for _, m := range messages {
		if !placed[m] {
			placed[m] = true
			c = append(c, m)
		}
	}
	return c
}

// Senders counts the campaign's different From addresses.
func (c Campaign) Senders() int {
	addresses := map[string]bool{}
	for _, m := range c {
		addresses[m.From] = true
	}
	return len(addresses)
}

// Count returns how many of the messages had the outcome.
func Count(messages []*Message, outcome Outcome) (n int) {
	for _, m := range messages {
		if m.Outcome == outcome {
			n++
		}
	}
	return n
}
