package peer_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// busy returns a cluster that is in the middle of listing item 1.
func busy(t testing.TB, net *rulestest.Network) *cluster {
	c := newCluster(net)
	check(t, c.until(c.nodes, c.fresh))
	for _, n := range c.nodes[:6] {
		check(t, c.observe(n, itemOf(1)))
	}
	check(t, c.tick())
	return c
}

// specimens returns a message of every kind, and of the next: a true one, if the story of item 1 has any.
func specimens(t testing.TB, net *rulestest.Network) []wire.Message {
	c, messages := busy(t, net), make([]wire.Message, wire.Kinds+1)
	for kind := range messages {
		messages[kind] = wire.Message{Kind: wire.Kind(kind), Period: net.Period(1), Body: net.Report(itemOf(1), 0, 1).Pack(nil)}
	}
	messages[wire.Roster].Version = 2
	c.watch = func(f flight) { _ = wire.Each(f.Bytes, func(m wire.Message) { messages[m.Kind] = m }) }
	rulestest.Must(c.nodes[1].AskTally(c.now(c.nodes[1]), itemOf(1), 1))
	check(t, c.until(c.nodes, lists(itemOf(1), 6)))
	return messages
}

// twists returns a message with each of many headers, and with each of some bodies.
func twists(m wire.Message, liar, victim roster.ID) (twisted []wire.Message) {
	numbers := []uint64{0, 1, 2, 3, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64}
	for _, m := range []wire.Message{m.For(victim), m.Along(0, liar, victim)} {
		for _, n := range numbers {
			version, epoch, body := m, m, m
			version.Version, epoch.Epoch, body.Body = n, n, m.Body[:min(n, uint64(len(m.Body)))]
			twisted = append(twisted, version, epoch, body)
		}
	}
	ids := []roster.ID{liar, victim, 5, math.MaxInt32}
	for _, path := range []int{0, 1, 2, 3, 4, 5, 6, 7, math.MaxInt32} {
		for _, origin := range ids {
			for _, to := range ids {
				twisted = append(twisted, m.Along(path, origin, to))
			}
		}
	}
	return twisted
}

func TestHostileHeadersHarmNobody(t *testing.T) {
	for _, net := range []*rulestest.Network{seven, thirty} {
		for _, m := range specimens(t, net) {
			c := busy(t, net)
			victim := c.nodes[net.Juries(1)[0].Jurors[0]]
			liar := victim.Seats()[0].Router.Mates[0]
			for _, twisted := range twists(m, liar, victim.id) {
				_ = victim.Receive(c.now(victim), liar, twisted.AppendTo(nil))
				c.perform(victim, victim.Tick(c.now(victim)))
				victim.Forgive() // A ban would hide the next message.
			}
			check(t, c.until(c.nodes, lists(itemOf(1), 4)))
		}
	}
}

// FuzzReceive gives bytes to every peer, as a message and as a frame, from a mate or from a peer that has no link.
func FuzzReceive(f *testing.F) {
	for _, m := range specimens(f, seven) {
		f.Add(uint8(m.Origin), m.Encode())
	}
	f.Fuzz(func(t *testing.T, from uint8, encoded []byte) {
		c, frame := busy(t, seven), append(wire.AppendSized(nil, encoded), encoded...)
		for _, n := range c.nodes {
			if n.id != roster.ID(from) {
				_ = n.Receive(c.now(n), roster.ID(from), frame)
			}
		}
		for range 10 {
			check(t, c.tick())
		}
	})
}

// A routed message that is like the last takes two bytes.
func TestNoMoreRoutedMessagesAreReadThanAWindowHolds(t *testing.T) {
	for messages, read := range map[int]bool{1 << 14: true, 1<<14 + 1: false} {
		c := busy(t, seven)
		frame := wire.Message{Kind: wire.Receipt}.Along(0, 1, 0).AppendTo(nil)
		frame = append(frame, bytes.Repeat([]byte{1, 0x60}, messages-1)...)
		if err := c.nodes[0].Receive(c.now(c.nodes[0]), 1, frame); (err == nil) != read {
			t.Errorf("%d messages: %v", messages, err)
		}
	}
}

// passesOn says whether a peer sends anyone the body of a message that it has been given.
func passesOn(t *testing.T, c *cluster, from, to roster.ID, m wire.Message) (passed bool) {
	c.watch = func(f flight) { passed = passed || f.from == to && bytes.Contains(f.Bytes, m.Body) }
	c.inject(from, to, m)
	check(t, c.tick())
	return passed
}

func TestACarrierPassesOnOnlyWhatIsTrueAndOnItsPath(t *testing.T) {
	const path = 2
	item, l := itemOf(1), thirty.Layout
	home := thirty.Assign(item).Home
	from := l.Adjacent(home)[0]
	origin, carrier, offPath, end := l.At(from, 0), l.At(from, path), l.At(from, 1), l.At(home, path)

	proof, forged := thirty.Proof(item, 4, 1), thirty.Proof(item, 4, 1)
	forged.Reports[3] = rulestest.Forged(forged.Reports[3])
	reports := func(p rules.Proof) wire.Message {
		return firstTry(thirty.Period(1), evidence.PackAll(p.Reports))
	}
	for name, tc := range map[string]struct {
		from   roster.ID
		m      wire.Message
		passed bool
	}{
		"true reports":              {origin, reports(proof), true},
		"a true proof":              {origin, thirty.Message(proof, 1), true},
		"a forged report":           {origin, reports(forged), true}, // Only its end verifies it.
		"a forged proof":            {origin, thirty.Message(forged, 1), false},
		"reports from off the path": {offPath, reports(proof), false},
	} {
		c := newCluster(thirty)
		check(t, c.until(c.nodes, c.fresh))
		if passed := passesOn(t, c, tc.from, carrier, tc.m.Along(path, origin, end)); passed != tc.passed {
			t.Errorf("%s: passed on is %v", name, passed)
		}
	}
}

// Liars hold some jury of the future, and in time may hold the keys of a roster that has been replaced.
func TestOnlyAJuryOfTheRightTimeIsBelieved(t *testing.T) {
	const change = 2
	next := seven.Next(change)
	for name, tc := range map[string]struct {
		net           *rulestest.Network
		now, signedIn uint64
		short         int
		listed        bool
	}{
		"this epoch's":                     {next, 5, 5, 0, true},
		"one vote short":                   {next, 5, 5, 1, false},
		"the next epoch's":                 {next, 5, 6, 0, false},
		"one whose entries have expired":   {next, 9, 8 - rules.Retain, 0, false},
		"a roster's that is not yet due":   {next, 1, 1, 0, false},
		"an old roster's, in the handover": {seven, change + rules.Window, change + rules.Window, 0, true},
		"an old roster's, after it":        {seven, change + rules.Window + 1, change + rules.Window + 1, 0, false},
	} {
		c := newCluster(seven)
		c.wall = seven.Genesis.StartOf(tc.now)
		check(t, c.nodes[0].AddRoster(next.Roster))
		p := tc.net.Proposal(seven.Genesis.StartOf(tc.signedIn), rules.Entry{Item: itemOf(1), Count: 4, CountedIn: tc.signedIn})
		c.inject(1, 0, tc.net.UpdateBy(p, tc.net.Juries(p.Epoch)[0].Majority()-tc.short).Message())
		check(t, c.tick())
		if listed := lists(itemOf(1), 4)(c.nodes[0]); listed != tc.listed {
			t.Errorf("%s: listed is %v", name, listed)
		}
	}
}

func TestBadObservations(t *testing.T) {
	c := newCluster(seven)
	c.wall = seven.Genesis.StartOf(5)
	n, stamped := c.nodes[0], itemOf(1)
	stamp := func(holder roster.ID, offset time.Duration) []byte {
		return seven.ReportAt(stamped, holder, c.wall.Add(offset)).Evidence
	}
	if epoch, err := n.Observe(c.now(n), stamped, stamp(0, -rulestest.Epoch)); epoch != 5 || err != nil {
		t.Errorf("a stamp of the last epoch counts from %d: %v", epoch, err)
	}
	for name, r := range map[string]evidence.Report{
		"no stamp":              {Item: stamped},
		"another peer's stamp":  {Item: stamped, Evidence: stamp(1, 0)},
		"a stamp of the future": {Item: stamped, Evidence: stamp(0, time.Minute)},
		"an expired stamp":      {Item: stamped, Evidence: stamp(0, -rulestest.Epoch-time.Millisecond)},
		"a claim with evidence": {Item: itemOf(100), Evidence: stamp(0, 0)},
	} {
		_, err := n.Observe(c.now(n), r.Item, r.Evidence)
		if err == nil || errors.Is(err, peer.ErrOverloaded) || errors.Is(err, peer.ErrNoEpoch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
