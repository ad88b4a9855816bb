// Package replay finds the campaigns in stored mail, and says what a relay would have marked.
//
// No network runs. Each message stands for a copy that another relay got, and a key is taken as listed once
// enough recent messages have had it. It shows marks, and no hints.
package replay

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/remember"
)

// Rule says when a key is listed: when so many earlier messages had it, within so long.
type Rule struct {
	Copies int
	// Within is zero for the network's rule: in one epoch of the default length, and the Window before it, which is at least an epoch.
	Within, Window time.Duration
}

// NetworkCopies is how many relays it takes to list a key, by default, in a network of up to 1,000.
const NetworkCopies = 4

var epoch = genesis.Defaults().Epoch

// Outcome is what would have become of a message.
type Outcome int

// The outcomes.
const (
	Unmarked Outcome = iota
	Marked
	Exempt    // It is from a known sender.
	Uncounted // It has no key that can mark it.
)

// Message is the little that is kept of each.
type Message struct {
	mailbox.Envelope
	Name    string
	Outcome Outcome
	// told is what a node would be told of it, but for its traits. Its Keys join campaigns.
	told client.Message
}

type key [fingerprint.Size]byte

// Read takes a message's keys. Its Outcome is set by Run.
func Read(stored mailbox.Message) *Message {
	m := &Message{Envelope: mailbox.Describe(stored.Raw), Name: stored.Name}
	m.told = client.Message{From: m.From, Aligned: m.Aligned != ""}
	fingerprint.Read(stored.Raw).Describe(&m.told)
	m.told.Traits = nil
	return m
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
	senders, tallies := known.New(), map[key]tally{}
	for _, m := range messages {
		switch marks := judge.PlanFor(m.told, false, nil).Marks; {
		case m.Aligned != "" && senders.Knows(m.Aligned, m.Arrived):
			m.Outcome = Exempt
		case len(marks) == 0:
			m.Outcome = Uncounted
		default:
			k := key(marks[0])
			m.Outcome, tallies[k] = tallies[k].outcome(m.Arrived), tallies[k].with(m.Arrived, rule)
		}
		if m.Aligned != "" {
			senders.Learn(m.Aligned, m.Arrived)
		}
	}
}

// tally has the arrivals of one key, and the latest of them that left it listed.
type tally struct {
	arrivals []time.Time
	listed   *time.Time
}

func (t tally) outcome(at time.Time) Outcome {
	if t.listed != nil && at.Sub(*t.listed) <= remember.MaxAge {
		return Marked
	}
	return Unmarked
}

func (t tally) with(at time.Time, r Rule) tally {
	t.arrivals = append(t.arrivals, at)
	if first := len(t.arrivals) - r.Copies; first >= 0 && r.joins(t.arrivals[first], at) {
		t.listed = &at
	}
	return t
}

// joins says whether two copies are counted together.
func (r Rule) joins(first, last time.Time) bool {
	if r.Within > 0 {
		return last.Sub(first) <= r.Within
	}
	return last.Truncate(epoch).Sub(first.Truncate(epoch)) < max(r.Window, epoch)+epoch
}

// Campaign is messages that have one key, in order of arrival.
type Campaign []*Message

// Campaigns returns those of more than so many messages, the largest first. The messages must be in order of arrival.
func Campaigns(messages []*Message, moreThan int) (all []Campaign) {
	places := map[key]int{}
	for _, m := range messages {
		if len(m.told.Keys) == 0 {
			continue
		}
		k := key(m.told.Keys[0].Fingerprint)
		if _, placed := places[k]; !placed {
			places[k], all = len(all), append(all, nil)
		}
		all[places[k]] = append(all[places[k]], m)
	}
	all = slices.DeleteFunc(all, func(c Campaign) bool { return len(c) <= moreThan })
	slices.SortStableFunc(all, func(a, b Campaign) int { return cmp.Compare(len(b), len(a)) })
	return all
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
