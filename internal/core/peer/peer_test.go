package peer_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/core/role/roletest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

// stage has whole peers. A verb acts on all of them, or on those in at=LIST.
// Items are numbered, and are claims from 100 on.
type stage struct {
	*cluster
	// way is the kinds of message that have been about item 1, in the order of their first sending.
	way []string
}

func TestTranscripts(t *testing.T) {
	transcript.Run(t, func() transcript.Verbs {
		s := &stage{}
		return transcript.Verbs{
			"found": s.found, "until": s.await, "restart": s.restart, "roster": s.roster,
			"flood": s.flood, "forge": s.forge, "way": s.showWay, "mail": s.mail,
			"observe": s.each(s.sighting), "lookup": s.each(s.lookup), "report": s.each(s.report),
			"tally": s.each(s.tally), "standing": s.each(s.standing), "trouble": s.each(s.trouble),
			"cut":       func(c *transcript.Command) { s.cut = c.Ints("1"); s.relink() },
			"heal":      func(*transcript.Command) { s.cut = nil; s.relink() },
			"fail-disk": func(c *transcript.Command) { s.nodes[c.Int("1", 0)].syncErr = errors.New("no space") },
		}
	})
}

func (s *stage) found(c *transcript.Command) {
	s.cluster = newCluster(map[int]*rulestest.Network{7: seven, 30: thirty}[c.Int("1", 0)])
	s.watch = func(f flight) { _ = wire.Each(f.Bytes, s.note) }
}

// note ignores the ballots of an idle jury.
func (s *stage) note(m wire.Message) {
	about := true
	switch m.Kind {
	case wire.Proposal, wire.Update:
		about = bytes.Contains(m.Body, []byte(rulestest.Item(1)))
	case wire.Vote:
		about = slices.Contains(s.way, wire.Proposal.String())
	}
	if about && !slices.Contains(s.way, m.Kind.String()) {
		s.way = append(s.way, m.Kind.String())
	}
}

// way KINDS says which of those have been sent, and in what order.
func (s *stage) showWay(c *transcript.Command) {
	asked := strings.Split(c.Word("1"), ",")
	sent := slices.DeleteFunc(slices.Clone(s.way), func(kind string) bool { return !slices.Contains(asked, kind) })
	c.Printf("%s", strings.Join(sent, ", then "))
}

func itemOf(number int) evidence.Item {
	if number >= 100 {
		return rulestest.ItemOf(evidence.Claim, number)
	}
	return rulestest.Item(number)
}

func (s *stage) at(c *transcript.Command) (nodes []*node) {
	if c.Word("at") == "" {
		return s.nodes
	}
	for _, id := range c.Ints("at") {
		nodes = append(nodes, s.nodes[id])
	}
	return nodes
}

// each makes a verb that shows what peers answer, with a line for each different answer.
func (s *stage) each(ask func(*transcript.Command, *node) string) func(*transcript.Command) {
	return func(c *transcript.Command) {
		var answers roletest.Groups
		for _, n := range s.at(c) {
			answers.Add(ask(c, n)+": at", int(n.id))
		}
		for _, line := range answers.Lines(transcript.List) {
			c.Printf("%s", line)
		}
	}
}

// await lets time pass until: fresh, stale, epoch N, listed ITEM [count=N] or saved ITEM.
func (s *stage) await(c *transcript.Command) {
	number := c.Int("2", 0)
	holds := map[string]func(*node) bool{
		"fresh":  s.fresh,
		"stale":  func(n *node) bool { return !s.fresh(n) },
		"epoch":  func(n *node) bool { return n.Standing().Epoch >= uint64(number) },
		"listed": lists(itemOf(number), c.Int("count", 1)),
		"saved": func(n *node) bool {
			r, _ := n.Report(itemOf(number), s.net.Genesis.EpochAt(s.wall))
			return r.State == peer.Saved
		},
	}[c.Word("1")]
	if err := s.until(s.at(c), holds); err != nil {
		c.Fatalf("%v", err)
	}
}

// restart ends peers without warning, and starts them again: with no disk, if they are "wiped".
func (s *stage) restart(c *transcript.Command) {
	for _, n := range s.at(c) {
		if c.Word("1") == "wiped" {
			n.log = &rulestest.Log{}
		}
		s.start(n)
	}
}

// roster gives peers the next version, in force from epoch from=N. With replace=N that peer leaves, and a new one joins and starts.
func (s *stage) roster(c *transcript.Command) {
	leaver, key := c.Int("replace", -1), sig.FromSeed([32]byte{byte(len(s.nodes))})
	s.net = s.net.Next(uint64(c.Int("from", 0)), func(d *roster.Draft) {
		if d.Sizes = s.net.Roster.Sizes; leaver >= 0 {
			_ = d.Leave(roster.ID(leaver)) // The transcript would show a peer that stayed.
			d.Join(key.Public(), s.net.Network.VoteKey(key), "newcomer.invalid:7400")
		}
	})
	for _, n := range s.at(c) {
		if err := n.AddRoster(s.net.Roster); err != nil {
			c.Fatalf("%v", err)
		}
	}
	if leaver >= 0 {
		s.add(key, append(slices.Clone(s.nodes[0].rosters), s.net.Roster))
	}
}

// flood has peer from=N send peers far more true reports than their queues hold.
func (s *stage) flood(c *transcript.Command) {
	liar := roster.ID(c.Int("from", 0))
	for n := 1000; n < 30_000; {
		var body []byte
		for range 100 {
			body, n = s.net.ReportAt(rulestest.Item(n), liar, s.wall).Pack(body), n+1
		}
		for _, to := range s.at(c) {
			s.inject(liar, to.id, s.reports(liar, to.id, body))
		}
	}
}

func (s *stage) reports(from, to roster.ID, body []byte) wire.Message {
	place, _ := s.net.Layout.Place(to)
	return firstTry(s.net.Period(s.net.Genesis.EpochAt(s.wall)), body).Along(place.Seat, from, to)
}

// forge ITEM has peer from=N send peers a false report in every holder's name.
func (s *stage) forge(c *transcript.Command) {
	var body []byte
	for _, holder := range s.net.Roster.IDs() {
		body = rulestest.Forged(s.net.ReportAt(itemOf(c.Int("1", 0)), holder, s.wall)).Pack(body)
	}
	for _, to := range s.at(c) {
		liar := roster.ID(c.Int("from", 0))
		s.inject(liar, to.id, s.reports(liar, to.id, body))
	}
}

// mail has peer N's relay observe new items, all in one instant, until one is refused.
func (s *stage) mail(c *transcript.Command) {
	for n := 1000; n < 100_000; n++ {
		if err := s.observe(s.nodes[c.Int("1", 0)], itemOf(n)); err != nil {
			c.Printf("%v", err)
			return
		}
	}
}

func (s *stage) sighting(c *transcript.Command, n *node) string {
	if err := s.observe(n, itemOf(c.Int("1", 0))); err != nil {
		return err.Error()
	}
	return "taken"
}

// lookup checks a listed item's certificate, as a stranger could.
func (s *stage) lookup(c *transcript.Command, n *node) string {
	e, listed := n.List().Certified(itemOf(c.Int("1", 0)))
	if !listed {
		return "not listed"
	}
	certificate, _ := n.Certificate(e.Item)
	u := certificate.Update
	if u.Version != s.net.Roster.Version {
		return fmt.Sprintf("count %d, under roster %d", e.Count, u.Version)
	}
	if _, err := s.net.VerifyUpdate(s.net.Juries(u.Epoch)[u.Jury], u); err != nil || !slices.Contains(u.Listed(), e) {
		c.Fatalf("peer %d's certificate does not hold: %v", n.id, err)
	}
	return fmt.Sprintf("count %d, certified under roster %d", e.Count, u.Version)
}

func (s *stage) report(c *transcript.Command, n *node) string {
	r, _ := n.Report(itemOf(c.Int("1", 0)), s.net.Genesis.EpochAt(s.wall))
	if r.State == peer.Saved {
		rulestest.Must(s.net.VerifyReceipt(*r.Receipt))
	}
	return cmp.Or(r.State, "no report")
}

func (s *stage) tally(c *transcript.Command, n *node) string {
	_, err := n.AskTally(s.now(n), itemOf(c.Int("1", 0)), uint64(c.Int("epoch", 1)))
	if n.tallies = nil; err == nil {
		err = s.until([]*node{n}, func(n *node) bool { return len(n.tallies) > 0 })
	}
	if err != nil {
		return err.Error()
	}
	var holders []roster.ID
	for _, r := range n.tallies[0].Reports {
		holders = append(holders, r.Holder)
	}
	if !n.tallies[0].Majority {
		return "no majority, and holders " + transcript.List(holders)
	}
	return fmt.Sprintf("count %d, and holders %s", n.tallies[0].Count, transcript.List(holders))
}

func (s *stage) standing(_ *transcript.Command, n *node) string {
	return cmp.Or(n.Standing().Stale(s.now(n)), "fresh")
}

// trouble says whether a peer has banned a neighbour, and which of its queues have dropped anything.
func (s *stage) trouble(_ *transcript.Command, n *node) string {
	var troubles []string
	status := n.Status(s.now(n))
	if status.Counters["bans"] > 0 {
		troubles = append(troubles, "a ban")
	}
	for _, q := range status.Queues {
		if q.Dropped > 0 {
			troubles = append(troubles, "drops from the queue of "+q.Name)
		}
	}
	return cmp.Or(strings.Join(troubles, ", "), "none")
}

// The old version's jury goes on for a while, and its updates alone must not make a peer fresh.
func TestAPeerThatLacksTheRosterInForceIsStale(t *testing.T) {
	c := newCluster(seven)
	sleeper, others := c.nodes[6], c.nodes[:6]
	check(t, c.until(c.nodes, c.fresh))
	c.cut = []int{6}
	c.relink()
	check(t, c.nodes[0].AddRoster(seven.Next(2).Roster))
	check(t, c.until(others, func(n *node) bool { return n.Standing().Epoch == 2 }))
	for _, n := range others {
		check(t, c.observe(n, itemOf(1)))
	}
	check(t, c.until(others, lists(itemOf(1), 1)))

	c.cut, c.lose = nil, wire.Roster
	c.relink()
	for range 10 * time.Second / peer.TickEvery {
		if check(t, c.tick()); c.fresh(sleeper) {
			t.Fatalf("it is fresh under roster %d, with %d items listed", sleeper.Roster(0).Version, sleeper.List().Len())
		}
	}
	c.lose = 0
	check(t, c.until(c.nodes, c.fresh))
	if !lists(itemOf(1), 1)(sleeper) {
		t.Error("it is fresh without the item")
	}
}
