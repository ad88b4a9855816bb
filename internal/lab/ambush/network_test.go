package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/member"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// peers makes three committees, two of them a seat short, with every peer a juror and linked to every other.
	peers = 34
	epoch = 1 // in which the attacks are made
	// step is how often the attacks that go on for a while strike.
	step = 100 * time.Millisecond
)

// network runs honest machines. A test makes liars of some by speaking for them, and by dropping what they say.
type network struct {
	*testing.T
	*rulestest.Network
	jury    *rules.Jury
	nodes   []*node
	elapsed time.Duration
	items   int
	// tap sees each message on its way, and says whether it arrives.
	tap func(from, to roster.ID, m wire.Message) bool

	// liars run package liar's code, and malformed counts their frames that could not be read.
	liars     []roster.ID
	den       *liar.Den
	malformed int
}

type node struct {
	peer.Machine
	log        rulestest.Log
	signatures counting
	started    time.Duration
	// ahead is how far its wall clock is from the truth.
	ahead time.Duration
	// tickTook is the real time of its last tick.
	tickTook time.Duration
	// tickEvery, if set, makes its ticks late.
	tickEvery time.Duration
}

// counting is a backend that counts the signatures that it is asked to check, and the checks that fail.
type counting struct {
	sigtest.Backend
	checked, failed int
}

func (c *counting) Verify(s sig.Signed) bool { return c.VerifyAll([]sig.Signed{s}) }

func (c *counting) VerifyAll(batch []sig.Signed) bool {
	c.checked += len(batch)
	return c.note(c.Backend.VerifyAll(batch))
}

func (c *counting) VerifyVotes(keys []sig.VoteKey, message, aggregate []byte) bool {
	return c.note(c.Backend.VerifyVotes(keys, message, aggregate))
}

func (c *counting) VerifyAllVotes(batch []sig.Voted) bool {
	return c.note(c.Backend.VerifyAllVotes(batch))
}

func (c *counting) note(valid bool) bool {
	if !valid {
		c.failed++
	}
	return valid
}

// start returns once every peer is current.
func start(t *testing.T, changes ...func(*roster.Sizes)) *network {
	t.Parallel()
	n := found(t, changes...)
	n.begin()
	return n
}

func found(t *testing.T, changes ...func(*roster.Sizes)) *network {
	n := &network{T: t, Network: rulestest.New(peers, changes...), nodes: make([]*node, peers), den: liar.NewDen()}
	n.jury = n.Juries(epoch)[0]
	n.tap = func(roster.ID, roster.ID, wire.Message) bool { return true }
	return n
}

func (n *network) begin() {
	for id := range roster.ID(peers) {
		n.boot(id)
	}
	n.await("the start", 10*time.Second, func() bool { return !slices.ContainsFunc(n.Roster.IDs(), n.stale) })
}

// boot starts a peer on an empty disk, and links it to the others.
func (n *network) boot(id roster.ID) { n.bootAhead(id, 0) }

// bootAhead is boot with a clock that is fast, or slow.
func (n *network) bootAhead(id roster.ID, ahead time.Duration) {
	p := &node{started: n.elapsed, ahead: ahead}
	n.nodes[id] = p
	cfg := peer.Config{
		Genesis: n.Genesis, Network: sig.NewNetworkWith(n.Genesis.ID(), &p.signatures), Rosters: []*roster.Roster{n.Roster},
		Keys: []*sig.PrivateKey{n.Key(id)}, Log: &p.log, Seed: [32]byte{byte(id)},
	}
	core := rulestest.Must(peer.New(cfg, n.now(id)))
	if p.Machine = core; slices.Contains(n.liars, id) {
		n.den.Enrol(id, n.Key(id))
		p.Machine = liar.New(core, cfg, n.den)
	}
	n.link(id, true)
}

// link brings all of a peer's links up, or takes them down.
func (n *network) link(id roster.ID, up bool) {
	change := peer.Machine.LinkDown
	if up {
		change = peer.Machine.LinkUp
	}
	for other := range roster.ID(peers) {
		if other != id && n.nodes[other] != nil {
			change(n.nodes[id], n.now(id), other)
			change(n.nodes[other], n.now(other), id)
		}
	}
}

func (n *network) wall() time.Time { return n.Genesis.Start.Add(n.elapsed) }

func (n *network) now(id roster.ID) clock.Time {
	return clock.Time{Wall: n.wall().Add(n.nodes[id].ahead), Mono: n.elapsed - n.nodes[id].started}
}

func (n *network) stale(id roster.ID) bool { return n.nodes[id].Standing().Stale(n.now(id)) != "" }

func (n *network) status(id roster.ID) peer.Status { return n.nodes[id].Status(n.now(id)) }

// tick moves every peer on, and then delivers what they sent.
func (n *network) tick() {
	n.elapsed += peer.TickEvery
	frames := make([][]peer.Frame, peers)
	for id, p := range n.nodes {
		if p.tickEvery > 0 && n.elapsed%p.tickEvery >= peer.TickEvery {
			continue
		}
		began := time.Now()
		fx := p.Tick(n.now(roster.ID(id)))
		p.tickTook = time.Since(began)
		if frames[id] = fx.Frames; fx.Sync {
			p.Synced(nil)
		}
	}
	for from := range roster.ID(peers) {
		for _, f := range frames[from] {
			n.carry(from, f)
		}
	}
}

func (n *network) carry(from roster.ID, f peer.Frame) {
	var passed []byte
	err := wire.Each(f.Bytes, func(m wire.Message) {
		if n.tap(from, f.To, m) {
			passed = m.AppendTo(passed)
		}
	})
	if unread := n.nodes[f.To].Receive(n.now(f.To), from, passed); err == nil && unread == nil {
		return
	}
	if n.malformed++; !slices.Contains(n.liars, from) {
		n.Fatalf("peer %d cannot read what peer %d sent", f.To, from)
	}
}

func (n *network) run(d time.Duration) {
	for end := n.elapsed + d; n.elapsed < end; {
		n.tick()
	}
}

// during calls strike at each step of a stretch of time.
func (n *network) during(d time.Duration, strike func()) {
	for range d / step {
		strike()
		n.run(step)
	}
}

// await calls done before each tick, and fails the test if it is not true in time.
func (n *network) await(what string, limit time.Duration, done func() bool) {
	n.Helper()
	for end := n.elapsed + limit; !done(); n.tick() {
		if n.elapsed >= end {
			n.Fatalf("waited %v for %s", limit, what)
		}
	}
}

// awaitTallied waits until a member has so many reports.
func (n *network) awaitTallied(member roster.ID, reports int, limit time.Duration) {
	n.Helper()
	n.await(fmt.Sprintf("member %d to have %d reports", member, reports), limit, func() bool {
		return n.status(member).TalliedReports >= reports
	})
}

// say gives peers a message from a liar.
func (n *network) say(liar roster.ID, m wire.Message, to ...roster.ID) {
	frame := m.AppendTo(nil)
	for _, id := range to {
		if id != liar {
			_ = n.nodes[id].Receive(n.now(id), liar, frame) // It may well be malformed.
		}
	}
}

func (n *network) message(kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Period: n.Period(epoch), Body: body}
}

func (n *network) packed(kind wire.Kind, reports ...evidence.Report) wire.Message {
	return n.message(kind, evidence.PackAll(reports))
}

func (n *network) announcement(topic gossip.Topic, ids ...gossip.ID) wire.Message {
	return gossip.Names(wire.Announce, topic, n.Period(epoch), ids)
}

func batchName(reports []evidence.Report) gossip.ID {
	return member.NameOf(rulestest.Must(rules.NewBatch(reports)))
}

// slip has a member fetch a batch from a liar. It takes a step.
func (n *network) slip(liar, member roster.ID, reports ...evidence.Report) {
	n.say(liar, n.announcement(gossip.Batches, batchName(reports)), member)
	n.run(step)
	n.say(liar, n.packed(wire.Batch, reports...), member)
}

func (n *network) committee(id roster.ID) int {
	place, _ := n.Layout.Place(id)
	return place.Committee
}

// mates returns a peer's committee without it.
func (n *network) mates(id roster.ID) []roster.ID {
	return slices.DeleteFunc(n.Layout.Members(n.committee(id)), func(other roster.ID) bool { return other == id })
}

// span returns the peers from one id up to another.
func span(from, to roster.ID) (ids []roster.ID) {
	for id := from; id < to; id++ {
		ids = append(ids, id)
	}
	return ids
}

// item returns a new item with the given home.
func (n *network) item(scheme evidence.Scheme, home int) evidence.Item {
	for {
		n.items++
		if item := rulestest.ItemOf(scheme, n.items); n.Assign(item).Home == home {
			return item
		}
	}
}

// report returns true evidence that a peer holds an item.
func (n *network) report(item evidence.Item, holder roster.ID) evidence.Report {
	return n.ReportAt(item, holder, n.wall())
}

// forgery is a report that is right in all but its signature.
func (n *network) forgery(item evidence.Item, holder roster.ID) evidence.Report {
	return rulestest.Forged(n.report(item, holder))
}

// proof returns a true one, for holders in ascending order.
func (n *network) proof(item evidence.Item, holders []roster.ID) rules.Proof {
	p := rules.Proof{Item: item, CountedIn: epoch}
	for _, id := range holders {
		p.Reports = append(p.Reports, n.report(item, id))
	}
	return p
}

// deliver has peers see an item, and returns the last one's report.
func (n *network) deliver(item evidence.Item, holders ...roster.ID) (r evidence.Report) {
	n.Helper()
	for _, holder := range holders {
		r = n.report(item, holder)
		stamp := r.Evidence
		if item.Scheme() == evidence.Claim {
			stamp = nil
		}
		if _, err := n.nodes[holder].Observe(n.now(holder), item, stamp); err != nil {
			n.Fatal(err)
		}
	}
	return r
}

// count returns the count with which the last peer lists an item, or 0.
func (n *network) count(item evidence.Item) int {
	entry, _ := n.nodes[peers-1].List().Lookup(item)
	return entry.Count
}

func isReports(m wire.Message) bool {
	return m.Kind == wire.Reports || m.Kind == wire.Retries || m.Kind == wire.Copies
}
