package ambush

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

func longEpochs(g *genesis.Genesis) { g.Epoch = 5 * time.Minute }

// A node answers no client and no neighbour during a tick. Liars have a member fetch far
// more false reports than it could check in one, and a real campaign comes in behind them.
func TestFetchedJunkCannotFillATick(t *testing.T) {
	const bundles, reportsEach, mostPerTick = 320, 128, 1000
	for name, junk := range map[string]func(n *network, item evidence.Item, i int) evidence.Report{
		"one item, made-up holders": func(n *network, item evidence.Item, i int) evidence.Report {
			r := n.forgery(item, 0)
			r.Holder = roster.ID(peers + i)
			return r
		},
		"many items, real holders": func(n *network, _ evidence.Item, i int) evidence.Report {
			item, _ := evidence.NewItem(evidence.Stamp, binary.BigEndian.AppendUint64([]byte("made up!"), uint64(i/32)))
			return n.forgery(item, roster.ID(i%32))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startWith(t, longEpochs)
			member := n.view(0).Layout.At(0, 0)
			liars, item := n.mates(member)[:3], n.item(evidence.Stamp, 0)
			offers, packed := map[roster.ID][]byte{}, map[pull.ID][]byte{}
			for b := range bundles {
				var reports []evidence.Report
				for i := range reportsEach {
					reports = append(reports, junk(n, item, b*reportsEach+i))
				}
				slices.SortStableFunc(reports, func(a, b evidence.Report) int { return int(a.Holder) - int(b.Holder) })
				parsed, err := bundle.Parse(evidence.PackAll(reports))
				if err != nil {
					t.Fatal(err)
				}
				id, liar := pull.ID(parsed.Root[:]), liars[b%len(liars)]
				packed[id], offers[liar] = parsed.Packed, append(offers[liar], id[:]...)
			}
			n.tap = func(from, to roster.ID, k wire.Kind, _ int) bool {
				if ask, ok := k.(*wire.Message_Ask); ok && from == member {
					for id := range slices.Chunk(ask.Ask.Ids, len(pull.ID{})) {
						if reports := packed[pull.ID(id)]; reports != nil {
							n.say(to, member, &wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: epoch, Asked: true, Reports: reports}})
						}
					}
				}
				return true
			}
			for _, liar := range liars {
				n.say(liar, member, &wire.Message_Offer{Offer: &wire.Offer{Epoch: epoch, Topic: wire.Topic_TOPIC_BUNDLES, Ids: offers[liar]}})
			}
			campaign := n.item(evidence.Stamp, 0)
			for holder := range roster.ID(peers) {
				n.deliver(campaign, holder)
			}
			log, most := n.nodes[member].log, 0
			for end := n.elapsed + 20*time.Second; n.elapsed < end; most = max(most, log.reads) {
				log.reads = 0
				n.tick()
			}
			if n.view(member).Counters["forged_reports"] == 0 {
				t.Fatal("the junk never came")
			}
			if most > mostPerTick {
				t.Errorf("the member checked %d reports in one tick", most)
			}
			if entry, _ := n.view(member).List.Lookup(campaign); 5*entry.Count < 4*peers {
				t.Errorf("the campaign is listed with %d holders of %d", entry.Count, peers)
			}
		})
	}
}

// Offers cost a liar 16 bytes each, once. They must not cost their victim something in every tick.
func TestOffersOfNothingCostNothingOnceTaken(t *testing.T) {
	const offersEach, dearerAtMost = 20_000, 20
	n := startWith(t, longEpochs)
	victim := n.view(0).Layout.At(0, 0)
	// The quickest of many ticks is one that nothing else on the machine got in the way of.
	idleTick := func() time.Duration {
		quickest := time.Duration(math.MaxInt64)
		for range 30 {
			n.tick()
			quickest = min(quickest, n.nodes[victim].tickTook)
		}
		return quickest
	}
	before := idleTick()
	random := rand.NewChaCha8([32]byte{})
	for _, liar := range n.mates(victim)[:3] {
		ids := make([]byte, offersEach*len(pull.ID{}))
		_, _ = random.Read(ids) // It cannot fail.
		n.say(liar, victim, &wire.Message_Offer{Offer: &wire.Offer{Epoch: epoch, Topic: wire.Topic_TOPIC_BUNDLES, Ids: ids}})
	}
	after := idleTick()
	if t.Logf("an idle tick took %v before, and %v after", before, after); after > dearerAtMost*before {
		t.Error("the offers go on costing")
	}

	liar := n.mates(victim)[3]
	n.slip(liar, victim, n.report(n.item(evidence.Stamp, 0), liar).Pack(nil))
	n.awaitTallied(victim, 1, time.Second)
}
