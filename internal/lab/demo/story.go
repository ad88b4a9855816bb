package demo

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/samber/lo"
)

// story sends a newsletter to too few relays to be listed, then spam to all,
// one at a time, and narrates what the relays say of both.
type story struct {
	*stage
	*screen
	newsletter, spam message // As last seen.
}

func (s *story) tell(ctx context.Context) error {
	if err := s.sendNewsletter(); err != nil {
		return err
	}
	s.event("A club's newsletter reaches only %d of the relays.", s.rare())

	if err := s.await(ctx, func() bool { return time.Since(s.began) >= campaignStart }); err != nil {
		return err
	}
	if err := s.startCampaign(); err != nil {
		return err
	}
	s.event("A spam campaign begins, reaching one relay after another.")

	if err := s.await(ctx, func() bool { return !s.spam.crossed.IsZero() }); err != nil {
		return err
	}
	s.event("It has reached %d relays. Each has seen one copy, and could not tell alone.", s.threshold)

	if err := s.await(ctx, func() bool { return s.spam.FlaggedAfter > 0 && howMany(s.spam.Listed) == len(s.nodes) }); err != nil {
		return err
	}
	s.event("%s by all %d relays, %.1f s later. Only %d have seen it so far.",
		s.paint(red, "FLAGGED"), len(s.nodes), s.spam.FlaggedAfter, howMany(s.spam.Held))

	if err := s.await(ctx, func() bool { return !s.spam.Spreading && 4*s.spam.Count >= 3*len(s.nodes) }); err != nil {
		return err
	}
	s.event("The campaign ends. %d of its %d copies were known for spam on arrival.", s.spam.Blocked, len(s.nodes))
	for _, line := range s.panel() {
		s.say("%s", line)
	}
	return nil
}

// await shows frame after frame until something has happened.
func (s *story) await(ctx context.Context, happened func() bool) error {
	for {
		if err := s.look(); err != nil {
			return err
		}
		if happened() {
			return nil
		}
		if time.Since(s.began) > patience {
			return fmt.Errorf("time is up with the campaign flagged by %d of %d relays, and counted as %d; is this machine overloaded?",
				howMany(s.spam.Listed), len(s.nodes), s.spam.Count)
		}
		s.draw(s.panel())
		if err := sleepUntil(ctx, time.Now().Add(frameEvery)); err != nil {
			return err
		}
	}
}

// look takes in what the relays last said of both messages.
func (s *story) look() error {
	for _, m := range s.scene().Messages {
		if m.Kind == newsletter {
			s.newsletter = m
		} else {
			s.spam = m
		}
		if howMany(m.Listed) > 0 && howMany(m.Held) < s.threshold {
			return fmt.Errorf("an item with fewer than %d holders was called popular, which breaks promise 2", s.threshold)
		}
	}
	return cmp.Or(s.newsletter.failure, s.spam.failure)
}

func (s *story) event(format string, args ...any) {
	s.say("%s  %s", s.paint(dim, fmt.Sprintf("%5.1f s", time.Since(s.began).Seconds())), fmt.Sprintf(format, args...))
}

// panel draws a row for each message, and in it a mark for each relay.
func (s *story) panel() []string {
	return []string{
		"", s.row("newsletter", s.newsletter), s.row("spam", s.spam), "",
		fmt.Sprintf("  Each mark is a relay:  %s has the message  %s flags it  %s both  %s neither",
			s.mark(true, false), s.mark(false, true), s.mark(true, true), s.mark(false, false)),
		fmt.Sprintf("  %d messages delivered in all", s.delivered.Load()),
	}
}

func (s *story) row(name string, m message) string {
	marks, verdict := "", s.paint(green, "not listed")
	for relay := range s.nodes {
		sent := m.Held != nil
		marks += s.mark(sent && m.Held[relay], sent && m.Listed[relay])
	}
	if m.Reported {
		verdict = s.paint(yellow, fmt.Sprintf("reported, count %d", m.Count))
	}
	if howMany(m.Listed) > 0 {
		verdict = s.paint(red, "popular"+lo.Ternary(m.Count > 0, fmt.Sprintf(", count %d", m.Count), "")) // There is none until the lease ends.
	}
	return fmt.Sprintf("  %-10s  %s  %s", name, marks, verdict)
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
