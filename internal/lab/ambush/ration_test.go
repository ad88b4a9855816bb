package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const flooders = peers / 3

// submit gives every juror a true proof, as the paths do. It comes from the juror's first mate, or its second.
func (n *world) submit(mate int, item evidence.Item, holders []roster.ID) {
	m := n.Message(n.proof(item, holders), epoch)
	for _, juror := range n.jury.Jurors {
		n.say(n.mates(juror)[mate], m, juror)
	}
}

func (n *world) awaitAListing() {
	n.Helper()
	n.await("an update", 2*time.Second, func() bool { return n.peers[peers-1].List().Entries() > 0 })
}

// Liars can prove more claims than updates have room for. A real item must be in the next one all the same.
func TestAFloodOfClaimsBuriesNothing(t *testing.T) {
	loud, quieter, honest := span(0, 4), span(4, 8), span(30, peers)
	for _, tc := range []struct {
		name   string
		proofs [][]roster.ID // the holders of each of the item's, in the order that they come
	}{
		{"liars prove it first", [][]roster.ID{loud, honest}},
		{"liars prove it higher", [][]roster.ID{honest, slices.Concat(loud, honest[:2])}},
		{"liars are most of its holders", [][]roster.ID{slices.Concat(loud, quieter[:1], honest)}},
		{"its count must grow", [][]roster.ID{span(peers/3, peers)}},
	} {
		t.Run(tc.name, func(t *testing.T) {
			n := start(t)
			item := n.item(evidence.Claim, 0)
			for _, holders := range [][]roster.ID{loud, loud, quieter} {
				for range rules.MaxEntries {
					n.submit(0, n.item(evidence.Claim, 1), holders)
				}
			}
			for _, holders := range tc.proofs {
				n.submit(1, item, holders)
			}
			if n.awaitAListing(); n.count(item) == 0 {
				t.Error("the update has only fakes")
			}
		})
	}
}

// Each of the first proposers is shown junk of its own, which its voters must fetch before they can vote for the real item beside it.
func TestWhisperedJunkHoldsNothingBackForLong(t *testing.T) {
	for _, proposers := range []int{1, 4, 12} {
		t.Run(fmt.Sprint(proposers), func(t *testing.T) {
			n, turn := start(t), 0
			whisper := func() {
				for range 30 {
					turn++
					first := roster.ID(turn % (flooders - 3))
					m := n.Message(n.proof(n.item(evidence.Claim, 1), span(first, first+4)), epoch)
					n.say(n.jury.Jurors[peers-1], m, n.jury.Jurors[turn%proposers])
				}
			}
			n.during(3*time.Second, whisper)
			item, began := n.item(evidence.Stamp, 0), n.elapsed
			for n.deliver(item, span(peers-4, peers)...); n.count(item) == 0; n.during(step, whisper) {
				if n.elapsed-began > 6*time.Second {
					t.Fatal("the item has been held back for 6 s")
				}
			}
			t.Logf("the item was listed after %v", n.elapsed-began)
		})
	}
}

// Proofs wait unchecked, so copies of one are cheap to send.
func TestCopiesOfAProofDoNotFillTheDocket(t *testing.T) {
	n := start(t)
	proposer, m := n.jury.Jurors[0], n.Message(n.proof(n.item(evidence.Stamp, 0), span(0, 4)), epoch)
	copies := slices.Repeat(m.AppendTo(nil), 2_000_000/len(m.Body))
	for _, liar := range n.jury.Jurors[peers-flooders:] {
		if err := n.peers[proposer].Receive(n.now(proposer), liar, copies); err != nil {
			t.Fatal(err)
		}
	}
	item := n.item(evidence.Stamp, 0)
	n.say(n.jury.Jurors[1], n.Message(n.proof(item, span(20, 30)), epoch), proposer)
	n.await("the honest proof to be listed", 5*time.Second, func() bool { return n.count(item) > 0 })
}

// A liar that got the item first keeps its stamp to itself, and proves the least that is news.
func TestOlderEvidenceDoesNotHoldACountDown(t *testing.T) {
	n := start(t)
	item := n.item(evidence.Stamp, 0)
	least := n.Message(n.proof(item, span(0, 4)), epoch)
	n.run(2 * time.Second)
	n.say(0, least, n.jury.Jurors...)
	n.submit(1, item, span(4, peers))
	n.await("a listing", 10*time.Second, func() bool { return n.count(item) > 0 })
	if count := n.count(item); count != peers-4 {
		t.Errorf("the count is %d, and the proposer had a proof of %d", count, peers-4)
	}
}

// The liars stay quieter than a large relay. An item that needs it must not wait for all of their fakes.
func TestALargeRelayDoesNotWeighAnItemDown(t *testing.T) {
	const giant, liar, honest = peers - 1, 0, 1
	n := start(t)
	for i := range roster.ID(rules.MaxEntries) {
		first := flooders + i%7*3
		n.submit(honest, n.item(evidence.Claim, 2), append(span(first, first+3), giant))
	}
	for i := range roster.ID(2 * rules.MaxEntries) {
		first := i % (flooders - 3)
		n.submit(liar, n.item(evidence.Claim, 1), span(first, first+4))
	}
	item := n.item(evidence.Claim, 0)
	n.submit(honest, item, []roster.ID{flooders, flooders + 3, giant - 1, giant})
	if n.awaitAListing(); n.count(item) == 0 {
		t.Error("the update lacks it")
	}
}

// sendClaims has a liar send its claims to one member of committee 0.
func (n *world) sendClaims(liar roster.ID, seat int, items ...evidence.Item) {
	var reports []evidence.Report
	for _, item := range items {
		reports = append(reports, n.report(item, liar))
	}
	member := n.Layout.At(0, seat)
	n.say(liar, n.packed(scene.FirstTries, reports...).Along(seat, liar, member), member)
}

func (n *world) claims(count int) (items []evidence.Item) {
	for range count {
		items = append(items, n.item(evidence.Claim, 0))
	}
	return items
}

// flood has each liar send true claims, the same ones, to every honest member of committee 0.
func (n *world) flood() {
	for seat, member := range n.Layout.Members(0) {
		fakes := n.claims(5)
		for liar := range roster.ID(flooders) {
			if member >= flooders {
				n.sendClaims(liar, seat, fakes...)
			}
		}
	}
}

// Four honest relays have so much mail that they fill queues too. A campaign reaches them and one small relay.
func TestLargeRelaysAreCountedBehindAFlood(t *testing.T) {
	n, large := start(t), span(peers-4, peers)
	n.during(12*time.Second, func() {
		n.flood()
		for _, relay := range large {
			for _, item := range n.claims(25) {
				n.deliver(item, relay)
			}
		}
	})
	n.during(2*time.Second, n.flood)
	shared := n.item(evidence.Claim, 0)
	n.deliver(shared, append(large, flooders)...)
	n.during(10*time.Second, n.flood)
	n.await("their campaign to be counted", 20*time.Second, func() bool { return n.shownCount(shared) == len(large)+1 })
}

// Liars send many claims that no two of them share, and then claim real campaigns.
func TestFloodersCannotSinkACampaignByClaimingIt(t *testing.T) {
	n, honest := start(t), span(peers-8, peers)
	seat := slices.IndexFunc(n.Layout.Members(0), func(id roster.ID) bool { return id >= flooders })
	n.during(5*time.Second, func() {
		for liar := range roster.ID(flooders) {
			n.sendClaims(liar, seat, n.claims(40)...)
		}
	})
	n.run(6 * time.Second)
	campaigns := n.claims(60)
	for i, item := range campaigns {
		for liar := range roster.ID(n.Roster.Sizes.Need) {
			n.sendClaims(liar, (seat+1+i%4)%n.Layout.Paths(), item)
		}
	}
	n.run(4 * time.Second)
	for _, item := range campaigns {
		n.deliver(item, honest...)
	}
	n.await("all 60 campaigns to be listed with their honest holders", 64*time.Second, func() bool {
		return !slices.ContainsFunc(campaigns, func(item evidence.Item) bool { return n.shownCount(item) < len(honest) })
	})
}

// Liars that have flooded only the jury are the quietest at the item's committee, and what they alone prove gets nowhere.
func TestASecondProofHasHoldersThatTheJuryMayHear(t *testing.T) {
	n, honest := start(t), span(peers-4, peers)
	n.Drop(scene.Proofs, scene.If(func(_, _ roster.ID, m wire.Message) bool {
		return slices.Max(rulestest.Must(n.ReadProof(m)).Holders()) < flooders
	}))
	item := n.item(evidence.Claim, 0)
	for _, liar := range span(0, 4) {
		n.sendClaims(liar, 0, item)
	}
	n.run(time.Second)
	n.deliver(item, honest...)
	n.await("a listing", 16*time.Second, func() bool { return n.shownCount(item) >= len(honest) })
}
