package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A source's key is stolen, and version 2 retires it. Two epochs after that took effect, the thief stamps a new item for four peers
// that never had it. One liar shows the proof to version 1's jury, which still sits, and judges by version 1's sources. Every vote is honest.
func TestARetiredSourceListsNoNewItems(t *testing.T) {
	const change = 3
	a := newArena(t, 34, 20*time.Second)
	next := a.Next(change, func(d *roster.Draft) {
		d.ChangePolicy(a.Genesis).Sources = []sig.PublicKey{{}, sig.FromSeed([32]byte{1}).Public()}
	})
	for _, p := range a.peers {
		if err := p.AddRoster(next.Roster); err != nil {
			t.Fatal(err)
		}
	}
	a.within(time.Hour, func() bool { return a.epoch() == change+2 })
	a.run(a.Genesis.Epoch / 2)

	proof := rules.Proof{Item: a.item(evidence.Stamp), CountedIn: a.epoch()}
	for _, holder := range a.honest[:4] {
		proof.Reports = append(proof.Reports, a.ReportAt(proof.Item, holder, a.wall()))
	}
	if next.CheckAccepted(proof.Reports[0]) == nil {
		t.Fatal("the source is not retired")
	}
	a.say(a.liars[0], a.Message(proof, a.epoch()), a.honest...)
	a.run(5 * time.Second)
	if got := a.verdicts(proof.Item, a.honest...); got["not_popular"] < len(a.honest) {
		t.Errorf("the source was retired from epoch %d. Of an item that it stamped in epoch %d, and that nobody has, the honest peers say %v", change, a.epoch(), got)
	}
}

// Version 2 expels four liars. They claim a new item afterwards, and a fifth shows that to version 1's jury.
// That jury must still finish its own work: it lists what the same four claimed while they were members.
func TestExpelledMembersClaimsListNothing(t *testing.T) {
	const change = 3
	a := newArena(t, 34, 20*time.Second)
	expelled := a.liars[1:5]
	next := a.Next(change, func(d *roster.Draft) {
		for _, id := range expelled {
			rulestest.Must(0, d.Leave(id))
		}
	})
	for _, p := range a.peers {
		rulestest.Must(0, p.AddRoster(next.Roster))
	}
	a.within(time.Hour, func() bool { return a.epoch() == change })
	a.run(a.Genesis.Epoch / 4)

	for _, dated := range []uint64{change - 1, change} {
		proof := rules.Proof{Item: a.item(evidence.Claim), CountedIn: change}
		for _, holder := range expelled {
			proof.Reports = append(proof.Reports, a.Report(proof.Item, holder, dated))
		}
		a.say(a.liars[0], a.Message(proof, change), a.honest...)
		a.run(5*time.Second + a.lease())
		want := map[bool]string{true: "popular", false: "not_popular"}[dated < change]
		if got := a.verdicts(proof.Item, a.honest...); got[want] < len(a.honest) {
			t.Errorf("four peers left in epoch %d. Of an item that they claimed in epoch %d, the honest peers say %v", change, dated, got)
		}
	}
}

// A version that drops a juror spreads late. Meanwhile those who lack it take an update with that juror's vote, which the others refuse.
// Then all have the version, and the liars fall silent. However the honest are divided, nobody may be stale, and the listing must stand.
func TestAnUpdateThatALateVersionDisputesStopsNobody(t *testing.T) {
	for _, early := range []int{2, 7, 11, 15, 20} {
		t.Run(fmt.Sprint(early, " of 23 had it in time"), func(t *testing.T) {
			a := newArena(t, 34, time.Minute)
			a.needListing(a.disputeAnUpdate(t, a.liars[:1], a.honest, early, 0, nil))
		})
	}
}

// The late version drops a third of the jury, who all voted. Just under half of the rest took the update, and two others are down.
func TestAnUpdateOfManyJurorsThatALateVersionDropsStopsNobody(t *testing.T) {
	if knownbug.Open(t, "A13", `of the update's item, the honest peers say map\[stale:21\]`) {
		return
	}
	a := newArena(t, 34, time.Minute)
	a.needListing(a.disputeAnUpdate(t, a.liars, a.honest[12:], 12, 2, nil))
}

// The same. That update cannot be told from a forgery, but its item is not denied, and is listed once its holders prove it again.
func TestADisputeThatIsNeverSettledStopsNoListing(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	item, running := a.disputeAnUpdate(t, a.liars, a.honest[12:], 12, 2, nil)
	a.denyNothing(5*time.Second, item, running)
	a.deliver(item, running...)
	a.run(5*time.Second + a.lease())
	a.needListing(item, running)
}

// The same, but the update is true. Nobody gets the item again, and those who refused the update must not go on doubting all else.
func TestATrueItemOfAnUnsettledDisputeIsListedAnew(t *testing.T) {
	for name, first := range map[string]int{"its holders refused the update": 2, "its holders took it": 12} {
		t.Run(name, func(t *testing.T) {
			a := newArena(t, 34, time.Minute)
			item, running := a.disputeAnUpdate(t, a.liars, a.honest[12:], 12, 2, a.honest[first:][:4])
			a.needListing(item, running)
			if rare := a.verdicts(a.item(evidence.Stamp), running...); rare["not_popular"] < len(running) {
				t.Errorf("of an item that nobody has, the honest peers say %v", rare)
			}
		})
	}
}

func (a *world) needListing(item evidence.Item, running []roster.ID) {
	a.Helper()
	if got := a.verdicts(item, running...); got["popular"] < len(running) {
		a.Errorf("of the update's item, the honest peers say %v", got)
	}
}

// disputeAnUpdate gives the version in time to the first few honest peers, of whom some then go down. The liars and the first signers vote.
// The holders get the item just after that. Nobody may be stale afterwards. It returns the update's item, and the honest peers that run.
func (a *world) disputeAnUpdate(t *testing.T, leavers, signers []roster.ID, early, down int, holders []roster.ID) (evidence.Item, []roster.ID) {
	const change = 3
	next := a.Next(change, func(d *roster.Draft) {
		for _, id := range leavers {
			rulestest.Must(0, d.Leave(id))
		}
	})
	a.Drop(scene.Rosters)
	for _, id := range a.honest[:early] {
		rulestest.Must(0, a.peers[id].AddRoster(next.Roster))
	}
	a.within(time.Hour, func() bool { return a.epoch() == change })
	a.run(time.Second)

	entry := rules.Entry{Item: a.item(evidence.Stamp), CountedIn: change, Count: 4}
	p, jury := a.Proposal(a.wall(), entry), a.Juries(change)[0]
	votes := map[int][]byte{}
	for _, id := range slices.Concat(a.liars, signers)[:jury.Majority()] {
		rank, _ := jury.Rank(id)
		votes[rank] = a.Vote(id, p)
	}
	certificate, _ := a.Certify(jury, votes)
	a.say(a.liars[1], rules.Update{Proposal: p, Certificate: certificate}.Message(), a.honest...)
	a.deliver(entry.Item, holders...)
	a.run(time.Second)
	a.LiftAll()
	for _, id := range a.honest[early:] {
		rulestest.Must(0, a.peers[id].AddRoster(next.Roster))
	}
	a.kill(slices.Concat(a.liars, a.honest[:down])...)
	running := a.honest[down:]

	a.run(a.Genesis.Epoch / 2)
	if a.within(a.Genesis.Epoch, func() bool { return a.countStale(running...) > 0 }) {
		t.Errorf("in epoch %d, %d of %d honest peers are stale", a.epoch(), a.countStale(running...), len(running))
	}
	return entry.Item, running
}

// Version 2 drops 18 of 34. Peer 0 starts afterwards with version 1 alone, and a liar hands it an update of those 18 before it hears of version 2.
func TestAPeerWithAnOldRosterDoesNotKeepWhatFormerMembersList(t *testing.T) {
	t.Run("while the old juries may sign", func(t *testing.T) { startWithAnOldRoster(t, 1) })
	t.Run("long afterwards", func(t *testing.T) { startWithAnOldRoster(t, rules.Handover) })
}

func startWithAnOldRoster(t *testing.T, epochsLater uint64) {
	const change, stay, victim, liar = 3, 16, 0, 2
	a := newArena(t, 34, 20*time.Second)
	former := a.Roster.IDs()[stay:]
	next := a.Next(change, func(d *roster.Draft) {
		for _, id := range former {
			rulestest.Must(0, d.Leave(id))
		}
	})
	for _, p := range a.peers {
		rulestest.Must(0, p.AddRoster(next.Roster))
	}
	a.within(time.Hour, func() bool { return a.epoch() == change+epochsLater })
	a.kill(former...)
	a.boot(victim)
	a.within(time.Second, func() bool { return a.peers[victim].up[liar] })

	entry := rules.Entry{Item: a.item(evidence.Stamp), CountedIn: a.epoch(), Count: 1000}
	p, jury, votes := a.Proposal(a.wall(), entry), a.Juries(a.epoch())[0], map[int][]byte{}
	for _, id := range former {
		rank, _ := jury.Rank(id)
		votes[rank] = a.Vote(id, p)
	}
	certificate, _ := a.Certify(jury, votes)
	a.say(liar, rules.Update{Proposal: p, Certificate: certificate}.Message(), victim)
	// They also sign a head that names it.
	head := a.Head(rules.BareHead, a.wall(), p.Name())
	a.say(liar, head.With(a.HeadVotes(head, former, nil)).Message(), victim)
	if !a.within(time.Second, func() bool { _, listed := a.peers[victim].List().Certified(entry.Item); return listed }) {
		t.Fatal("setting up: the peer did not take the update")
	}
	if !a.within(2*a.Genesis.Epoch, func() bool { return a.countStale(victim) == 0 }) {
		t.Fatal("the peer did not catch up")
	}
	a.run(a.Genesis.Epoch / 2)
	members := a.Roster.IDs()[:stay]
	if got := a.verdicts(entry.Item, members...); a.certifiedAt(entry.Item, members...) > 0 {
		t.Errorf("the peer has the new roster. Of an item that nobody has, the members say %v", got)
	}
	if got := a.verdicts(a.item(evidence.Stamp), victim); got["not_popular"] == 0 {
		t.Errorf("of another item, the peer says %v", got)
	}
}
