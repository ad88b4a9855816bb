package feed_test

import (
	"testing"

	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

const juries = 3

var network = rulestest.New(200, func(s *roster.Sizes) { s.Juries, s.JurySize = juries, 30 })

// stage has a feed. Package roletest has the shared verbs.
type stage struct {
	roletest.Stage
	*feed.Feed
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		s := &stage{}
		return s.Begin(0, s, transcript.Verbs{
			"update": s.update, "head": s.head, "lookup": s.lookup,
			"current": func(c *transcript.Command) { c.Printf("%v", s.Now.Mono <= s.CurrentUntil()) },
			"expire":  func(c *transcript.Command) { s.Expire(uint64(c.Int("before", 0)), 1) },
		})
	})
}

func (s *stage) Start() {
	s.Feed = feed.New(s.Disk, feed.Owner{Genesis: network.Genesis, Rosters: chainOf(network), Wants: func(wire.Period) bool { return true }})
}

func (s *stage) Tick() []string                       { return nil }
func (s *stage) Replay(m wire.Message, ref store.Ref) { s.Feed.Replay(m, ref) }

// update ITEMS comes from jury=N, with the time now or dated=DURATION from now. A "superseded" one is of a version that is no longer in force.
func (s *stage) update(c *transcript.Command) {
	p := network.Proposal(s.Now.Wall.Add(c.Duration("dated", 0)), s.Entries(c)...)
	p.Jury = c.Int("jury", 0)
	inForce := juries
	if c.Word("2") == "superseded" {
		inForce = 0
	}
	s.Take(s.Now, network.Update(p), inForce)
}

// head is a firm one that names nothing, with the time now or dated=DURATION from now.
func (s *stage) head(c *transcript.Command) {
	s.Take(s.Now, network.Update(network.Head(rules.FirmHead, s.Now.Wall.Add(c.Duration("dated", 0)))), juries)
}

func (s *stage) lookup(c *transcript.Command) {
	e, listed := s.Feed.List.Certified(roletest.Item(c.Int("1", 0)))
	switch u, found := s.Find(e); {
	case !listed:
		c.Printf("not listed")
	case found:
		c.Printf("count %d in epoch %d, certified by jury %d of epoch %d", e.Count, e.CountedIn, u.Jury, u.Epoch)
	default:
		c.Printf("count %d in epoch %d, with no certificate", e.Count, e.CountedIn)
	}
}
