package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// For some epochs after a change a member serves both, and under the old one it has no new reports.
// One liar puts the asker's question to its mates under the old version, and passes their signed zeros on as answers under the new.
// Those would count if they came before the true answers. Here the asker's links to the honest members are 300 ms slower than that to the liar.
func TestAnOldRostersTalliesAreNotTheNewOnes(t *testing.T) {
	const change, holders = 3, 4
	a := newArena(t, 7, 20*time.Second) // one committee
	a.run(time.Second)
	next := a.Next(change)
	for _, p := range a.peers {
		if err := p.AddRoster(next.Roster); err != nil {
			t.Fatal(err)
		}
	}
	a.within(time.Minute, func() bool { return a.epoch() > change })
	asker, liar, epoch, item := a.honest[0], a.liars[0], a.epoch(), a.item(evidence.Stamp)
	a.deliver(item, a.honest[:holders]...)
	a.run(8 * time.Second)

	oldSeat, _ := a.Layout.Place(liar)
	newSeat, _ := next.Layout.Place(liar)
	a.Tap(func(from, to roster.ID, m wire.Message) bool {
		switch {
		case scene.Questions.Has(m) && from == asker && to == liar && m.Version == 2:
			for _, mate := range a.honest {
				old := wire.Message{Kind: wire.Question, Period: a.Period(epoch), Body: m.Body}
				a.say(liar, old.Along(oldSeat.Seat, liar, mate), mate)
			}
		case scene.Answers.Has(m) && to == liar && m.To == liar && m.Version == 1:
			m.Version = 2
			a.say(liar, m.Along(newSeat.Seat, from, asker), asker)
		}
		return true
	})
	a.Delay(300*time.Millisecond, scene.Answers, scene.From(a.honest...), scene.To(asker))
	rulestest.Must(a.peers[asker].AskTally(a.now(asker), item, epoch))
	if !a.within(5*time.Second, func() bool { return len(a.peers[asker].tallies) > 0 }) {
		t.Fatal("no tally came")
	}
	tally := a.peers[asker].tallies[0]
	for _, signed := range tally.Tallies {
		if signed.Member != liar && signed.Count < holders {
			t.Errorf("honest member %d is shown to have signed a count of %d, with %d reports saved; the tally's count is %d", signed.Member, signed.Count, holders, tally.Count)
		}
	}
}

// Seven peers are one committee under every roster version. A version comes late, and reaches one holder 3 s before
// the other honest peers. One liar answers that holder's report under the new version with a receipt under the old.
func TestAnOldRostersReceiptIsNotTheNewOnes(t *testing.T) {
	for name, replays := range map[string]bool{"control": false, "replayed": true} {
		t.Run(name, func(t *testing.T) {
			const holder, liar = 0, 6
			w := newTown(t, 7, 20*time.Second)
			item := w.claimAt(0)
			w.run(15*time.Second - w.elapsed)
			w.save(item, holder)
			receipt, others := w.trueReceipt(item, holder).Along(0, liar, holder), w.others(4, []roster.ID{holder, liar})
			w.run(21*time.Second - w.elapsed)

			next, spreads := w.Next(2), w.elapsed+3*time.Second+peer.TickEvery
			w.Drop(scene.Rosters, w.before(&spreads))
			if err := w.peers[holder].AddRoster(next.Roster); err != nil {
				t.Fatal(err)
			}
			if w.run(100 * time.Millisecond); replays {
				receipt.Version = 2
				w.say(liar, receipt, holder)
			}
			w.run(time.Second)
			if r, _ := w.peers[holder].Report(item, 2); r.RosterVersion == 2 && r.Receipt != nil {
				t.Error("the report is saved under version 2, which no other peer has yet")
			}
			w.run(6 * time.Second)
			w.save(item, others[:3]...)
			w.wantListed(item, others[3], 4)
		})
	}
}
