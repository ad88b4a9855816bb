package demo

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
)

// The values of message.Kind.
const campaign, newsletter = "Campaign", "Newsletter"

// message is one that is followed, unlike the ordinary mail. The stage's mu
// guards what changes.
type message struct {
	Kind        string `json:"kind"`
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`

	Held      []bool `json:"held"` // By relay, as is Listed.
	Listed    []bool `json:"listed"`
	Count     int    `json:"count"`   // The highest that any relay has given.
	Blocked   int    `json:"blocked"` // Copies that their relay knew for spam on arrival.
	Spreading bool   `json:"spreading"`
	// Reported says that it has been listed with too few claims to be popular.
	Reported bool `json:"reported"`
	// FlaggedAfter is the seconds from crossed until all listed it, or 0 until then.
	FlaggedAfter float64 `json:"flagged_after"`

	crossed time.Time // When it reached the threshold.
	failure error     // Of the last delivery that failed.
}

func (m *message) copy() message {
	c := *m
	c.Held, c.Listed = slices.Clone(m.Held), slices.Clone(m.Listed)
	return c
}

func howMany(flags []bool) (n int) {
	for _, set := range flags {
		if set {
			n++
		}
	}
	return n
}

// scores says whether a milter would score the message as popular. It does not wait for the lease to end.
func scores(v client.Verdict) bool {
	return v.Status == client.Popular || v.Certified() && !v.Remembered.Reported
}

// follow makes up a message. The caller holds mu.
func (s *stage) follow(kind string) *message {
	fingerprint := make([]byte, 32)
	rand.Read(fingerprint)
	s.sent[kind]++
	m := &message{
		Kind: kind, Name: fmt.Sprintf("%s %d", kind, s.sent[kind]), Fingerprint: hex.EncodeToString(fingerprint),
		Held: make([]bool, len(s.nodes)), Listed: make([]bool, len(s.nodes)), Spreading: true,
	}
	s.messages = keepLast(maxMessages, append(s.messages, m))
	return m
}

// spread delivers a message to one relay after another, evenly over some time.
func (s *stage) spread(m *message, relays []int, lasts time.Duration) {
	began := time.Now()
	for i, relay := range relays {
		if sleepUntil(s.ctx, began.Add(lasts*time.Duration(i)/time.Duration(len(relays)))) != nil {
			return
		}
		s.send(m, relay)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m.Spreading = false
	if m.Kind == campaign {
		s.note("%s ends. %d of its %d copies were known for spam on arrival.", m.Name, m.Blocked, len(relays))
	}
}

func (s *stage) send(m *message, relay int) {
	s.mu.Lock()
	m.Held[relay] = true // Beforehand, so that no listing is seen ahead of its holders.
	if howMany(m.Held) == s.threshold {
		m.crossed = time.Now()
	}
	s.mu.Unlock()

	verdict, err := s.deliver(s.ctx, relay, m.Fingerprint)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		m.failure = fmt.Errorf("delivering to node %d: %w", relay, err)
		s.note("Relay %d did not take its copy of %s.", relay, m.Name)
	} else if scores(verdict) {
		m.Blocked++
	}
}
