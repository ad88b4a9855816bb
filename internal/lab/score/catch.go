package score

// This file measures what relays catch, and what wanted mail they hit, when spam is reported.

import (
	"context"
	"fmt"
	"hash/adler32"
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/replay"
	"tallyfold.org/tallyfold/internal/node/remember"
)

const (
	week = 7 * 24 * time.Hour

	caught, marked, hit = "spam that scores", "spam that scores 4", "wanted mail that scores"
)

// catching is one column.
type catching struct {
	name            string
	percentReported uint32
	seeded          bool
}

var catchings = []catching{
	{"deliveries alone", 0, false},
	{"and reports", 100, false},
	{"and origins", 100, true},
	{"with 30% reported", 30, true},
}

func (c catching) reports(m *message) bool {
	return m.spam && adler32.Checksum(m.raw)%100 < c.percentReported
}

// Catch scores all that came from the first scored spam on, with a week's window. Earlier wanted mail seeds the relays.
// Hops from our networks are passed over. Unless alone, Rspamd's fuzzy hashes get the same reports.
func Catch(ctx context.Context, corpora []*Corpus, ours []netip.Prefix, alone bool) ([]*Sheet, error) {
	theirs := []catching{{name: "Rspamd", percentReported: 100}, {name: "with 30% reported", percentReported: 30}}
	sheets := lo.Map(slices.Concat(catchings, lo.Ternary(alone, nil, theirs)), func(c catching, _ int) *Sheet { return &Sheet{Method: c.name} })
	for _, c := range corpora {
		first, found := lo.Find(c.spam, func(m *message) bool { return m.scored })
		if !found || len(c.ham) == 0 {
			return nil, fmt.Errorf("%s must have both spam and ham", c.Name)
		}
		all := slices.SortedStableFunc(slices.Values(slices.Concat(c.spam, c.ham)), byArrival)
		replayed := lo.Map(all, func(m *message, _ int) *replay.Message {
			r := replay.Read(mailbox.Message{Raw: m.raw}, ours...)
			r.Relay = int(crc32.ChecksumIEEE(m.raw) % relays)
			return r
		})
		for i, how := range catchings {
			sheets[i].tally(c, all, first.Arrived, how.byRelays(all, replayed, first.Arrived))
		}
		if alone {
			continue
		}
		readings, err := Rspamd.read(ctx, all)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", Rspamd.Name, err)
		}
		for i, how := range theirs {
			sheets[len(catchings)+i].tally(c, all, first.Arrived, how.byRspamd(all, readings))
		}
	}
	return sheets, nil
}

func (s *Sheet) tally(c *Corpus, all []*message, from time.Time, findings []client.Finding) {
	for i, m := range all {
		switch f := findings[i]; {
		case m.spam && m.scored:
			s.count(caught, c, f.Score > 0)
			if f.Status != "" {
				s.count(marked, c, f.Status == client.Spam)
			}
		case !m.spam && !m.Arrived.Before(from):
			s.add(row{hit, "%.3f%%", 100}, c, min(f.Score, 1))
		}
	}
}

func (c catching) byRelays(all []*message, replayed []*replay.Message, from time.Time) []client.Finding {
	for i, m := range all {
		replayed[i].Reported = c.reports(m)
		replayed[i].Seed = c.seeded && !m.spam && m.Arrived.Before(from)
	}
	replay.Run(slices.Clone(replayed), replay.Rule{Copies: listedAt, Within: week})
	return lo.Map(replayed, func(m *replay.Message, _ int) client.Finding { return m.Finding })
}

// byRspamd lists and remembers a hash as a network would.
func (c catching) byRspamd(all []*message, readings []reading) []client.Finding {
	findings, earlier, listed := make([]client.Finding, len(all)), newIndex(), newIndex()
	for i, m := range all {
		if listed.has(readings[i].sought, func(last *message) bool { return m.Arrived.Sub(last.Arrived) <= remember.MaxAge }) {
			findings[i].Score = 1
		}
		if c.reports(m) {
			earlier.add(m, readings[i].Keys)
			listed.add(m, earlier.listedWithin(week, m, readings[i].Keys))
		}
	}
	return findings
}

// listedWithin returns those of a message's keys that enough have had in the window before it.
func (x index) listedWithin(window time.Duration, m *message, keys []key) []key {
	return lo.Filter(keys, func(k key, _ int) bool {
		copies := x.matches(k)
		maps.DeleteFunc(copies, func(other *message, _ bool) bool { return m.Arrived.Sub(other.Arrived) > window })
		return len(copies) >= listedAt
	})
}
