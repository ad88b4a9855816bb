package ambush

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// F8. A node answers no client and no neighbour during a tick. Liars have a member fetch far
// more false reports than it could check in one, and a real campaign comes in behind them.
func TestFetchedJunkCannotFillATick(t *testing.T) {
	const batches, reportsEach, mostPerTick = 320, 128, 1000
	for name, junk := range map[string]func(n *world, items []evidence.Item, i int) evidence.Report{
		"one item, made-up holders": func(n *world, items []evidence.Item, i int) evidence.Report {
			r := n.forgery(items[0], 0)
			r.Holder = roster.ID(peers + i)
			return r
		},
		"many items, real holders": func(n *world, items []evidence.Item, i int) evidence.Report {
			return n.forgery(items[i/32], roster.ID(i%32))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			member, items := n.Layout.At(0, 0), make([]evidence.Item, batches*reportsEach/32)
			for i := range items {
				items[i] = n.item(evidence.Stamp, 0)
			}
			liars, offers := n.mates(member)[:3], map[roster.ID][][]evidence.Report{}
			for b := range batches {
				var reports []evidence.Report
				for i := range reportsEach {
					reports = append(reports, junk(n, items, b*reportsEach+i))
				}
				slices.SortStableFunc(reports, func(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) })
				offers[liars[b%len(liars)]] = append(offers[liars[b%len(liars)]], reports)
			}
			for _, liar := range liars {
				n.offerBatches(liar, member, offers[liar]...)
			}
			campaign := n.item(evidence.Stamp, 0)
			n.deliver(campaign, n.Roster.IDs()...)
			signatures, most := &n.peers[member].signatures, 0
			for end := n.elapsed + 20*time.Second; n.elapsed < end; most = max(most, signatures.checked) {
				signatures.checked = 0
				n.tick()
			}
			if !n.wasLiedTo(member) {
				t.Fatal("the junk never came")
			}
			if t.Logf("the member checked %d signatures in one tick", most); most > mostPerTick {
				t.Errorf("that is over %d", mostPerTick)
			}
			if entry, _ := n.peers[member].List().Lookup(campaign); 5*entry.Count < 4*peers {
				t.Errorf("the campaign is listed with %d holders of %d", entry.Count, peers)
			}
		})
	}
}

// F13. An announcement costs a liar 16 bytes, once. It must not cost its victim something in every tick.
func TestOffersOfNothingCostNothingOnceTaken(t *testing.T) {
	const offersEach, dearerAtMost = 20_000, 20
	n := start(t)
	victim := n.Layout.At(0, 0)
	n.peers[victim].timer = processorTime
	// The quickest of many ticks is one that nothing else on the machine got in the way of.
	idleTick := func() time.Duration {
		quickest := time.Duration(math.MaxInt64)
		for range 30 {
			n.tick()
			quickest = min(quickest, n.peers[victim].tickTook)
		}
		return quickest
	}
	before, liars := idleTick(), n.mates(victim)[:3]
	for _, liar := range liars {
		n.offer(liar, victim, offersEach)
	}
	// Or the liars' honest inventories would take the announcements back.
	n.Drop(scene.Vouchers, scene.From(liars...)).MayBeIdle()
	after := idleTick()
	if t.Logf("an idle tick took %v before, and %v after", before, after); after > dearerAtMost*before {
		t.Error("the offers go on costing")
	}

	liar := n.mates(victim)[3]
	n.slip(liar, victim, n.report(n.item(evidence.Stamp, 0), liar))
	n.awaitTallied(victim, 1, time.Second)
}

// junkProof is as long as a proof may be, and its holders are not on the roster. It costs no signature check.
func (n *world) junkProof() wire.Message {
	p := rules.Proof{Item: n.item(evidence.Stamp, 0), CountedIn: epoch}
	r := n.report(p.Item, 0)
	for i := range roster.ID(n.Roster.Sizes.Sample) {
		r.Holder = 1000 + i
		p.Reports = append(p.Reports, r)
	}
	return n.Message(p, epoch)
}

// At each step another liar gives each honest juror 1,020 junk reports, in proofs. No liar votes.
func TestJunkDoesNotKeepJurorsFromVoting(t *testing.T) {
	n := start(t)
	liars, honest := n.jury.Jurors[peers-peers/3:], n.jury.Jurors[:peers-peers/3]
	n.Drop(scene.Votes, scene.From(liars...))
	item, began := n.item(evidence.Stamp, 0), n.elapsed
	n.deliver(item, honest[:5]...)
	for i := 0; n.count(item) == 0 && i < 200; i++ {
		for range 30 {
			n.say(liars[i%len(liars)], n.junkProof(), honest...)
		}
		n.run(step)
	}
	if took := n.elapsed - began; took > 1200*time.Millisecond {
		t.Errorf("the item was listed after %v", took)
	}
}

func TestQueuedProofsDoNotPinTheirFrames(t *testing.T) {
	n := start(t)
	juror := n.jury.Jurors[0]
	frame := n.message(wire.Kinds, make([]byte, 1<<20)).AppendTo(n.junkProof().AppendTo(nil))
	kept := weak.Make(&frame[0])
	if err := n.peers[juror].Receive(n.now(juror), n.mates(juror)[0], frame); err != nil {
		t.Fatal(err)
	}
	if runtime.GC(); kept.Value() != nil {
		t.Error("a queued proof holds a frame of a megabyte")
	}
	runtime.KeepAlive(n)
}

// Four-byte messages cost far more to read than their bytes do to send. A link's turn ends after a few, in however many frames they come.
func TestShortMessagesCannotFillATick(t *testing.T) {
	n := start(t)
	victim, liar := n.Layout.At(0, 0), n.Layout.At(0, 1)
	frame := slices.Repeat(n.message(wire.Question, nil).AppendTo(nil), 100)
	for range 1000 {
		_ = n.peers[victim].Receive(n.now(victim), liar, frame)
	}
	read := 0
	for _, q := range n.status(victim).Queues {
		if q.Name == "questions" {
			read = q.Waiting + int(q.Dropped)
		}
	}
	if read == 0 || read > params.TickShort {
		t.Errorf("it read %d of them before its tick", read)
	}
	n.run(step)
	n.slip(liar, victim, n.report(n.item(evidence.Stamp, 0), liar))
	n.awaitTallied(victim, 1, time.Second)
}
