package ambush

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// linkBytesPerSecond is half of what a node reads from one link. One that is given more than it can carry is reset.
const linkBytesPerSecond = 2560 << 10

// reportTo sends a holder's new report to one member and no other, as its reporter would on that member's path.
func (n *world) reportTo(member, holder roster.ID) {
	place, _ := n.Layout.Place(member)
	report := n.report(n.item(evidence.Stamp, place.Committee), holder)
	n.say(holder, n.packed(scene.FirstTries, report).Along(place.Seat, holder, member), member)
}

// A liar can make up any origin on its own path. That must not harm the same origins on other paths.
func TestForgeriesCloseNoHonestPath(t *testing.T) {
	for name, way := range map[string]func(n *world) (path, committee int){
		"within a committee": func(*world) (int, int) { return 0, 0 },
		"to a stand-in":      func(n *world) (int, int) { return n.Layout.Paths() - 1, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			path, committee := way(n)
			liar, member := n.Layout.At(0, path), n.Layout.At(committee, 1)
			if committee != 0 {
				member = n.Layout.At(committee, path)
			}
			item, victims := n.item(evidence.Stamp, committee), n.mates(liar)[2:]
			for _, victim := range victims {
				n.say(liar, n.packed(scene.FirstTries, n.forgery(item, victim)).Along(path, victim, member), member)
			}
			if n.run(step); !n.wasLiedTo(member) && committee != 0 { // An Ask that is off its path is ignored.
				t.Fatal("the forgeries never came")
			}
			for _, victim := range victims {
				n.reportTo(member, victim)
			}
			n.awaitTallied(member, len(victims), time.Second)
		})
	}
}

// The liar is on the holder's way to a member, and sends the holder's true report over and over.
func TestALiarCannotSpendAHoldersShare(t *testing.T) {
	n := start(t)
	liar, holder, member := n.Layout.At(1, 0), n.Layout.At(1, 1), n.Layout.At(0, 0)
	replays := slices.Repeat([]evidence.Report{n.report(n.item(evidence.Stamp, 0), holder)}, 1000)
	replay := func() {
		for part := range slices.Chunk(replays, rules.MaxBatchReports) {
			n.say(liar, n.packed(scene.FirstTries, part...).Along(0, holder, member), member)
		}
	}
	n.during(25*step, replay)
	n.reportTo(member, holder)
	n.during(3*time.Second, replay)
	n.awaitTallied(member, 2, 0)
}

// Bytes that no signature covers could be added by whoever passes an update on.
func TestPaddingIsNotPassedOn(t *testing.T) {
	const victim, newcomer, padding = 0, 1, 1 << 20
	n := start(t)
	n.boot(victim)
	n.Tap(func(from, to roster.ID, m wire.Message) bool {
		if from == victim && len(m.Body) > padding {
			t.Fatalf("the victim sent a %v of %d bytes", m.Kind, len(m.Body))
		}
		if to != victim || !scene.Updates.Has(m) || from > peers/3 {
			return true
		}
		u := rulestest.Must(rules.ReadUpdate(m))
		if from%2 == 0 {
			u.Signers = slices.Concat(u.Signers, make([]byte, padding))
			m = u.Message()
		} else {
			m.Body = slices.Concat(m.Body, make([]byte, padding))
		}
		n.say(from, m, victim)
		return false
	})
	n.await("the victim to catch up", 10*time.Second, func() bool { return !n.stale(victim) })
	n.boot(newcomer)
	n.run(time.Second)
}

// carried counts the bytes that one peer sends another from now on.
func (n *world) carried(sender, receiver roster.ID) *int {
	bytes := new(int)
	n.Watch(scene.From(sender), scene.To(receiver)).Do(func(_, _ roster.ID, m wire.Message) { *bytes += len(m.Encode()) })
	return bytes
}

// Otherwise liars could cut honest peers off from each other.
func TestLiarsCannotFillALinkBetweenHonestPeers(t *testing.T) {
	for _, kind := range []wire.Kind{wire.Answer, wire.Receipt, wire.Question} {
		t.Run(kind.String(), func(t *testing.T) {
			n := start(t)
			forwarder, victim := n.Layout.At(0, 0), n.Layout.At(0, 1)
			carried, junk := n.carried(forwarder, victim), n.message(kind, make([]byte, 64<<10))
			n.during(time.Second, func() {
				for _, liar := range []roster.ID{n.Layout.At(1, 0), n.Layout.At(2, 0)} {
					for _, origin := range n.mates(liar)[:4] {
						n.say(liar, junk.Along(0, origin, victim), forwarder)
					}
				}
			})
			if n.run(2 * time.Second); *carried > linkBytesPerSecond {
				t.Errorf("a second of junk put %d bytes on the link", *carried)
			}
		})
	}
}

// A question is a few bytes, and its answer has every report.
func TestQuestionsCannotFillTheLinksOfACommittee(t *testing.T) {
	n := start(t)
	item := n.item(evidence.Stamp, 0)
	n.deliver(item, n.Roster.IDs()...)
	member, mate, liar := n.Layout.At(0, 0), n.Layout.At(0, 1), n.Layout.At(1, 0)
	n.awaitTallied(member, peers, 10*time.Second)
	// A mate passes on the asker's questions from every path, and the liar asks on the member's own.
	toMate, toLiar := n.carried(member, mate), n.carried(member, liar)
	for nonce := range uint64(1000) {
		path := int(nonce) % n.Layout.Paths()
		from := n.Layout.At(0, path)
		if from == member {
			from = liar
		}
		n.say(from, n.message(wire.Question, question{Nonce: nonce, Item: item}.Pack()).Along(path, liar, member), member)
	}
	// The answers wait for Levels, and are then all due at once.
	n.await("an answer", peer.TallyTimeout, func() bool { return *toLiar > 1<<10 })
	if n.run(step); *toLiar == 0 || max(*toMate, *toLiar) > 512<<10 {
		t.Errorf("the answers put %d bytes on the link to a mate, and %d on that to the asker", *toMate, *toLiar)
	}
}

// F11. At 400,000 peers every listing takes a long proof down the prover's own path. Its lying mates
// fill that link first, and go on doing so. The proof must be offered and then leave, on a link that can still carry it.
func TestMatesCannotFillAProversLink(t *testing.T) {
	t.Parallel()
	const everyone, liars, junkBytes = 400_000, 13, 92 << 10
	w := rulestest.New(everyone)
	item := rulestest.Item(1)
	assigned := w.Assign(item)
	self, mates := w.Layout.At(assigned.Home, 0), w.Layout.Members(assigned.Home)[1:]
	end := w.Layout.At(w.Juries(epoch)[assigned.Jury].Committees[0], 0)
	next := w.Layout.At(w.Layout.Toward(assigned.Home, w.Juries(epoch)[assigned.Jury].Committees[0]), 0)

	now := clock.Time{Wall: rulestest.Start}
	prover := rulestest.Must(peer.New(peer.Config{
		Genesis: w.Genesis, Network: w.Network, Rosters: []*roster.Roster{w.Roster},
		Keys: []*sig.PrivateKey{w.Key(self)}, Log: &rulestest.Log{},
	}, now))
	var mouths taps
	say := func(from roster.ID, m wire.Message) {
		if m.Period = w.Period(epoch); !mouths.tapSaid(from, self, m) {
			return
		}
		if err := prover.Receive(now, from, m.AppendTo(nil)); err != nil {
			t.Fatal(err)
		}
	}
	neighbours := w.Layout.Neighbours(self)
	for _, id := range neighbours {
		prover.LinkUp(now, id)
	}
	// tick returns whether the proof left. The link's queue holds what has not been read at half a node's speed.
	queued := 0
	tick := func() (proved bool) {
		now = now.Add(peer.TickEvery)
		reading := binary.AppendUvarint(nil, uint64(now.Mono.Milliseconds()))
		for _, id := range neighbours {
			say(id, wire.Message{Kind: wire.Heartbeat, Body: slices.Concat(reading, reading, []byte{0, 0})})
		}
		for i, liar := range mates[:liars] {
			kind := []wire.Kind{wire.Answer, wire.Receipt, wire.Question, wire.Kinds, wire.Offer, wire.Request}[i%6]
			say(liar, wire.Message{Kind: kind, Body: make([]byte, junkBytes)}.Along(0, liar, end))
		}
		queued = max(0, queued-int(linkBytesPerSecond*peer.TickEvery.Seconds()))
		mouths.flushTaps(func(from, _ roster.ID, frame []byte) error { return prover.Receive(now, from, frame) })
		for _, f := range prover.Tick(now).Frames {
			_ = wire.Each(f.Bytes, func(m wire.Message) { mouths.tapHeard(self, f.To, &m) })
			if f.To == next {
				queued += len(f.Bytes)
				_ = wire.Each(f.Bytes, func(m wire.Message) {
					if scene.ProofOffers.Has(m) && m.Origin == self && m.To == end {
						say(next, wire.Message{Kind: wire.Request, Body: item.Pack(nil)}.Along(0, end, self))
					}
					proved = proved || scene.FirstProofs.Has(m) && m.To == end
				})
			}
		}
		return proved
	}
	for range 5 * time.Second / peer.TickEvery {
		tick()
	}
	for part := range slices.Chunk(w.Reports(item, w.Roster.Sizes.Need, epoch), rules.MaxBatchReports) {
		say(mates[liars], carrying(scene.Shares, w.Period(epoch), part...))
	}
	for began := now.Mono; !tick(); {
		if now.Mono-began > step {
			t.Fatalf("the proof has not left its prover, since %d mates send it %d bytes each in every tick", liars, junkBytes)
		}
	}
	if t.Logf("the proof left with %d bytes on its link", queued); queued > linkBytesPerSecond/4 {
		t.Error("that takes over a quarter of a second to carry")
	}
}

// A member of a committee that is a seat short serves two paths. A juror that was offered a proof on one of them requests it
// on the other. A proof that went that way would not be for the end of its path, and the next peer would ban its sender.
func TestARequestOnAnotherPathGetsNoProverBanned(t *testing.T) {
	n := start(t)
	const home = 1
	prover, extra := n.Layout.At(home, n.Layout.Paths()-1), n.Layout.Paths()-1
	place, _ := n.Layout.Place(prover)
	offered := false
	n.Tap(func(from, _ roster.ID, m wire.Message) bool {
		if scene.ProofOffers.Has(m) && from == prover && m.Path == place.Seat && m.To != prover {
			request := wire.Message{Kind: wire.Request, Period: m.Period, Body: rulestest.Must(n.ReadOffer(m)).Item.Pack(nil)}
			n.say(m.To, request.Along(extra, m.To, prover), prover)
			offered = true
		}
		if to, _ := n.Layout.Place(m.To); scene.Recounts.Has(m) && m.Routed && m.To != n.Layout.At(to.Committee, m.Path) {
			t.Errorf("peer %d sent a proof on path %d, to seat %d", from, m.Path, to.Seat)
		}
		return !scene.ProofOffers.Has(m) || from == prover
	})
	n.deliver(n.item(evidence.Stamp, home), span(0, peers)...)
	n.await("an offer", time.Minute, func() bool { return offered })
	n.run(time.Second)
}
