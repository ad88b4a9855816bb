package demo

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tallyfold.org/tallyfold/client"
)

// message is one of the two that the story follows.
type message struct {
	name, fingerprint string
	held              []bool // By relay, as is listed.
	listed            []bool
	count             int // The highest that any relay gives.
}

func newMessage(name string, relays int) *message {
	sum := sha256.Sum256([]byte(name))
	return &message{name: name, fingerprint: hex.EncodeToString(sum[:]), held: make([]bool, relays), listed: make([]bool, relays)}
}

func (m *message) update(verdicts []client.Verdict) {
	for relay, v := range verdicts {
		m.listed[relay] = v.Status == client.Popular
		m.count = max(m.count, v.Count)
	}
}

func howMany(flags []bool) (n int) {
	for _, set := range flags {
		if set {
			n++
		}
	}
	return n
}

// story sends a newsletter to too few relays to be listed, then spam to all,
// one at a time, and narrates what the relays say of both.
type story struct {
	*relays
	*screen
	threshold        int
	newsletter, spam *message
	targets          []int // The relays that the spam has yet to reach.
	blocked          int   // Copies that their relay knew for spam on arrival.

	began, crossed, flagged time.Time
}

func newStory(r *relays, out *screen, threshold int) *story {
	n := len(r.nodes)
	return &story{
		relays: r, screen: out, threshold: threshold, targets: rand.Perm(n),
		newsletter: newMessage("newsletter", n), spam: newMessage("spam", n), began: time.Now(),
	}
}

func (s *story) tell(ctx context.Context) error {
	for _, relay := range rand.Perm(len(s.nodes))[:s.threshold-1] {
		if _, err := s.send(ctx, s.newsletter, relay); err != nil {
			return err
		}
	}
	s.event("A club's newsletter reaches %d relays, one short of a listing.", s.threshold-1)

	for len(s.targets) > 0 || s.flagged.IsZero() || 4*s.spam.count < 3*len(s.nodes) {
		if time.Since(s.began) > patience {
			return fmt.Errorf("time is up with the campaign flagged by %d of %d relays, and counted as %d; is this machine overloaded?",
				howMany(s.spam.listed), len(s.nodes), s.spam.count)
		}
		if err := errors.Join(s.spread(ctx), s.watch(ctx), sleepUntil(ctx, time.Now().Add(frameEvery))); err != nil {
			return err
		}
	}
	s.event("The campaign ends. %d of its %d copies were known for spam on arrival.", s.blocked, len(s.nodes))
	s.conclude()
	return nil
}

func (s *story) send(ctx context.Context, m *message, relay int) (client.Verdict, error) {
	m.held[relay] = true
	verdict, err := s.deliver(ctx, relay, m.fingerprint)
	if err != nil {
		err = fmt.Errorf("delivering to node %d: %w", relay, err)
	}
	return verdict, err
}

// spread delivers the copies of the spam that are due.
func (s *story) spread(ctx context.Context) error {
	for len(s.targets) > 0 {
		sent := len(s.nodes) - len(s.targets)
		if time.Since(s.began) < campaignStart+campaignLasts*time.Duration(sent)/time.Duration(len(s.nodes)) {
			break
		}
		if sent == 0 {
			s.event("A spam campaign begins, reaching one relay after another.")
		}
		if sent+1 == s.threshold {
			s.crossed = time.Now()
			s.event("It has reached %d relays. Each has seen one copy, and could not tell alone.", s.threshold)
		}
		verdict, err := s.send(ctx, s.spam, s.targets[0])
		if err != nil {
			return err
		}
		if s.targets = s.targets[1:]; verdict.Status == client.Popular {
			s.blocked++
		}
	}
	return nil
}

// watch asks every relay about both messages, and shows the answers.
func (s *story) watch(ctx context.Context) error {
	verdicts := s.ask(ctx, s.newsletter.fingerprint, s.spam.fingerprint)
	s.newsletter.update(verdicts[0])
	s.spam.update(verdicts[1])
	if howMany(s.newsletter.listed) > 0 || howMany(s.spam.listed) > 0 && s.crossed.IsZero() {
		return fmt.Errorf("an item with fewer than %d holders was listed, which breaks promise 2", s.threshold)
	}
	if s.flagged.IsZero() && howMany(s.spam.listed) == len(s.nodes) {
		s.flagged = time.Now()
		s.event("%s by all %d relays, %.1f s later. Only %d have seen it so far.",
			s.paint(red, "FLAGGED"), len(s.nodes), s.flagged.Sub(s.crossed).Seconds(), howMany(s.spam.held))
	}
	s.draw(s.panel())
	return nil
}

func (s *story) event(format string, args ...any) {
	s.say("%s  %s", s.paint(dim, fmt.Sprintf("%5.1f s", time.Since(s.began).Seconds())), fmt.Sprintf(format, args...))
}

func (s *story) conclude() {
	s.draw(nil)
	for _, line := range s.panel() {
		s.say("%s", line)
	}
	s.say("\nStopping the nodes. Next, with a third of them lying:\n\n  bin/tallylab trace hostile --nodes 36 | bin/tallylab run -")
}

// panel draws a row for each message, and in it a mark for each relay.
func (s *story) panel() []string {
	lines := []string{""}
	for _, m := range []*message{s.newsletter, s.spam} {
		row, verdict := "", s.paint(green, "not listed")
		for relay := range m.held {
			row += s.mark(m.held[relay], m.listed[relay])
		}
		if howMany(m.listed) > 0 {
			verdict = s.paint(red, fmt.Sprintf("popular, count %d", m.count))
		}
		lines = append(lines, fmt.Sprintf("  %-10s  %s  %s", m.name, row, verdict))
	}
	return append(lines, "",
		fmt.Sprintf("  Each mark is a relay:  %s has the message  %s flags it  %s both  %s neither",
			s.mark(true, false), s.mark(false, true), s.mark(true, true), s.mark(false, false)),
		fmt.Sprintf("  %d messages delivered in all", s.delivered.Load()))
}

func (s *story) mark(held, listed bool) string {
	switch {
	case held && listed:
		return s.paint(red, "#")
	case listed:
		return s.paint(red, "x")
	case held:
		return s.paint(yellow, "o")
	}
	return s.paint(dim, ".")
}
