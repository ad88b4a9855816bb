package ambush

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// claim returns a liar's claim, which is true. Where tickets are not drawn, it has one of the lowest there are: no two liars have the same, and none has 0.
func (a *world) claim(item evidence.Item, liar roster.ID) evidence.Report {
	if a.DrawsTickets() {
		return a.ReportAt(item, liar, a.wall())
	}
	terms := evidence.Terms{Date: a.wall(), Ticket: evidence.Ticket(liar) + 1}
	return evidence.Report{Item: item, Holder: liar, Evidence: terms.Sign(a.Network.Network, a.Key(liar), evidence.Claim, item.Fingerprint(), liar)}
}

// shareClaims has every liar claim an item. In each committee that may count it, a lying member gives those claims to its honest mates.
func (a *world) shareClaims(item evidence.Item) {
	var claims []evidence.Report
	for _, liar := range a.liars {
		claims = append(claims, a.claim(item, liar))
	}
	assigned := a.Assign(item)
	for choice := range assigned.Choices() {
		lying, honest := a.split(assigned.Committee(choice))
		a.say(lying[0], carrying(scene.Shares, a.Period(a.epoch()), claims...), honest...)
	}
}

// shout has the next liar propose junk to an epoch's jury, with its proofs. Each has so many holders, who are liars in turn.
// Jurors verify what is proposed well beyond what they would admit unasked, so this keeps the liars' names too loud for that.
// It spares so many of the first ranks.
func (a *world) shout(epoch uint64, proofs, holders, spared int) {
	a.turn++
	proposer, p := a.liars[a.turn%len(a.liars)], rules.Proposal{Period: a.Period(epoch), Time: a.wall()}
	if start := a.Genesis.StartOf(epoch); p.Time.Before(start) {
		p.Time = start
	}
	var messages []wire.Message
	for range proofs {
		proof := rules.Proof{Item: a.item(evidence.Claim), CountedIn: a.epoch()}
		for i := range holders {
			proof.Reports = append(proof.Reports, a.claim(proof.Item, a.liars[(a.items*holders+i)%len(a.liars)]))
		}
		slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
		p.Entries, messages = append(p.Entries, a.EntryOf(proof)), append(messages, a.Message(proof, epoch))
	}
	for _, m := range append(messages, wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}) {
		a.say(proposer, m, slices.DeleteFunc(slices.Clone(a.Juries(epoch)[0].Jurors[spared:]), a.lies)...)
	}
}

// flooding returns what liars do in each tick to keep their names loud, at this epoch's jury and at the next as soon as it sits.
// From now on the honest code that they run proves and proposes nothing.
func (a *world) flooding(holders, spared int) func() {
	a.Drop(scene.Proofs|scene.ProofOffers|scene.Proposals, scene.From(a.liars...)).MayBeIdle() // There may be two floods.
	planned := a.Roster.Sizes.PlannedListings
	return func() {
		if a.elapsed%(time.Second/2) != 0 {
			return
		}
		a.shout(a.epoch(), 3*planned, holders, spared)
		if a.Genesis.StartOf(a.epoch()+1).Sub(a.wall()) <= 3*time.Second {
			a.shout(a.epoch()+1, planned*int(a.Genesis.Epoch/time.Second)/3, holders, spared)
		}
	}
}

// becomeLoud floods until 5 s into the second epoch. A flood that the jurors refused would test nothing.
func (a *world) becomeLoud(flood func()) {
	a.Helper()
	last, mostCases := a.Juries(2)[0].Jurors, 0
	juror := last[slices.IndexFunc(last[params.Proposers:], func(id roster.ID) bool { return !a.lies(id) })+params.Proposers]
	a.within(a.Genesis.Epoch+5*time.Second-a.elapsed, func() bool {
		flood()
		for _, q := range a.peers[juror].Status(a.now(juror)).Queues {
			if q.Name == "to_propose" {
				mostCases = max(mostCases, q.Waiting)
			}
		}
		return false
	})
	if bans := a.peers[juror].Status(a.now(juror)).Counters["bans"]; bans > 0 || mostCases < a.Roster.Sizes.PlannedListings {
		a.Fatalf("a juror did not take the junk: it had %d cases at most, and made %d bans", mostCases, bans)
	}
}

// Liars flood only the jury, and claim a real item with the lowest tickets. Its committee takes them for the quietest holders, and proves it
// with four of them, which the jury will not hear. A retry takes the next four, and the first fade meanwhile. So the jurors must choose.
func TestLiarsCannotLendARealItemTheirLoudness(t *testing.T) {
	const epoch = 30 * time.Second
	a := newArena(t, 64, epoch, func(s *roster.Sizes) { s.PlannedListings = 4 }) // so that a small flood will do
	flood, holders := a.flooding(a.Roster.Sizes.Need, 0), a.honest[:8]
	a.becomeLoud(flood)

	calm, began := a.item(evidence.Claim), a.elapsed
	a.deliver(calm, holders...)
	if !a.within(10*time.Second, func() bool { flood(); return a.flagged(calm, a.honest...) }) {
		t.Fatal("the flood alone holds an item back")
	}
	t.Logf("an item that liars do not claim was listed in %v", a.elapsed-began)

	item := a.item(evidence.Claim)
	a.shareClaims(item)
	a.deliver(item, holders...)
	began = a.elapsed
	if !a.within(2*epoch, func() bool { flood(); return a.flagged(item, a.honest...) }) {
		t.Fatalf("two epochs after %d quiet honest peers had the item, the honest peers say %v", len(holders), a.verdicts(item, a.honest...))
	}
	t.Logf("the one that they claim was listed in %v", a.elapsed-began)
}

// There are more liars than a proof has reports, as in any network of 1,152 peers or more. They flood only the jury, and claim
// a real item. If every recount named only liars, the jury would hear none, and the count would stay at its first.
func TestLiarsCannotKeepAListedItemsCountAtFour(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes most of a minute")
	}
	t.Parallel()
	const epoch = 30 * time.Second
	a := newArena(t, 64, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Sample = 4, 16 })
	flood := a.flooding(a.Roster.Sizes.Need+1, 0)
	a.becomeLoud(flood)

	item, calm := a.item(evidence.Claim), a.item(evidence.Claim)
	a.deliver(item, a.honest...)
	a.deliver(calm, a.honest...)
	began := a.elapsed
	a.within(2*time.Second, func() bool { flood(); return false })
	a.shareClaims(item)

	count := func(item evidence.Item) int {
		entry, _ := a.peers[a.honest[0]].List().Lookup(item)
		return entry.Count
	}
	// A sample of 16 is too small for 25%, so this asks only for a full sample's worth.
	if !a.within(began+2*epoch-a.elapsed, func() bool { flood(); return count(item) >= a.Roster.Sizes.Sample }) {
		t.Errorf("%d honest peers have had the item for two epochs, and its count is %d. One that liars did not claim has %d", len(a.honest), count(item), count(calm))
	}
}

// Liars are loud at the jury alone, for first proofs and for recounts, and join an item with few honest holders.
// They also drop every offer and request that they should carry, or answer offers with their own names.
func TestLoudLiarsWhoJoinAnItemHoldNothingBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	const epoch = 30 * time.Second
	for _, tc := range []struct {
		peers, sample, holders, spared int
		answer                         bool
	}{{64, 64, 4, 0, true}, {64, 16, 6, 0, true}, {64, 64, 6, 12, false}, {64, 16, 6, 12, false}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			t.Parallel()
			a := newArena(t, tc.peers, epoch, func(s *roster.Sizes) { s.PlannedListings, s.Sample = 4, tc.sample })
			if tc.answer {
				a.Watch(scene.ProofOffers, scene.Arriving, scene.To(a.liars...)).Do(func(from, to roster.ID, m wire.Message) {
					if o, err := a.ReadOffer(m); err == nil && o.Choice {
						request := wire.Message{Kind: wire.Request, Period: m.Period, Body: rules.AppendHolders(o.Item.Pack(nil), a.liars)}
						a.say(to, request.Along(m.Path, to, m.Origin), from)
					}
				})
			}
			a.Drop(scene.ProofRequests, scene.From(a.liars...))
			firsts, recounts := a.flooding(a.Roster.Sizes.Need, tc.spared), a.flooding(a.Roster.Sizes.Need+1, tc.spared)
			if tc.sample < tc.peers { // Real draws are slow.
				firsts = func() {}
			}
			flood := func() { firsts(); recounts() }
			a.becomeLoud(flood)

			item, began := a.item(evidence.Claim), a.elapsed
			a.shareClaims(item)
			unlucky := slices.Clone(a.honest)
			slices.SortFunc(unlucky, func(x, y roster.ID) int {
				return cmp.Compare(a.Report(item, y, 1).Ticket(), a.Report(item, x, 1).Ticket())
			})
			a.deliver(item, unlucky[:tc.holders]...)
			count := func() int { e, _ := a.peers[a.honest[0]].List().Lookup(item); return e.Count }
			if !a.within(2*epoch, func() bool { flood(); return a.flagged(item, a.honest...) }) {
				t.Fatalf("not listed: %v", a.verdicts(item, a.honest...))
			}
			t.Logf("listed in %v", a.elapsed-began)
			if !a.within(began+2*epoch-a.elapsed, func() bool { flood(); return count() >= min(tc.holders, tc.sample) }) {
				t.Fatalf("%d honest holders have the count %d", tc.holders, count())
			}
			t.Logf("counted as %d in %v", count(), a.elapsed-began)
		})
	}
}

// Liars are loud, and have every juror verify a real item's proof with their own names, again and again. Each proposer
// is also given junk that no other juror has, to sink its loud proposals. While it has the loud proof, it takes no quiet one.
func TestALoudProofOfARealItemDoesNotKeepItOffTheList(t *testing.T) {
	const epoch = 30 * time.Second
	a := newArena(t, 64, epoch, func(s *roster.Sizes) { s.PlannedListings = 4 })
	flood := a.flooding(a.Roster.Sizes.Need, 0)
	a.becomeLoud(flood)

	item := a.item(evidence.Claim)
	proofOf := func(item evidence.Item, epoch uint64) rules.Proof {
		proof := rules.Proof{Item: item, CountedIn: epoch}
		for _, liar := range a.liars[:a.Roster.Sizes.Need] {
			proof.Reports = append(proof.Reports, a.claim(item, liar))
		}
		return proof
	}
	planted := proofOf(item, a.epoch())
	plant := func() {
		for _, juror := range a.honest {
			own := proofOf(a.item(evidence.Claim), a.epoch())
			proposer := a.liars[(int(a.elapsed/params.Tick)+int(juror))%len(a.liars)]
			p := rules.Proposal{Period: a.Period(a.epoch()), Time: a.wall(), Entries: []rules.Entry{a.EntryOf(planted), a.EntryOf(own)}}
			a.say(proposer, a.Message(planted, a.epoch()), juror)
			a.say(proposer, a.Message(own, a.epoch()), juror)
			a.say(proposer, wire.Message{Kind: wire.Proposal, Period: p.Period, Body: p.Pack()}, juror)
		}
	}
	a.within(2*time.Second, func() bool { plant(); return false })
	a.deliver(item, a.honest[:8]...)
	began := a.elapsed
	if !a.within(2*epoch, func() bool { plant(); return a.flagged(item, a.honest...) }) {
		t.Fatalf("two epochs after 8 quiet honest peers had the item, the honest peers say %v", a.verdicts(item, a.honest...))
	}
	t.Logf("it was listed in %v", a.elapsed-began)
}
