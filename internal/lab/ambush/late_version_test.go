package ambush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func withAnHour(s *roster.Sizes) { s.Window.Seconds = 3600 }

// giveAll hands every peer a version.
func (w *world) giveAll(r *roster.Roster) {
	w.Helper()
	for _, p := range w.peers {
		if err := p.AddRoster(r); err != nil {
			w.Fatal(err)
		}
	}
}

// A version ends peer 6's key from epoch 2. It comes only after that peer has saved a report, and has forgotten it.
func TestALateVersionVoidsNoSavedReport(t *testing.T) {
	const epoch = 10 * time.Second
	changes := map[string]func(*roster.Draft){
		"leave": func(d *roster.Draft) { _ = d.Leave(6) },
		"rekey": func(d *roster.Draft) { _ = d.Rekey(6, sig.PublicKey{1}, sig.VoteKey{1}) },
	}
	for name, change := range changes {
		for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
			for _, wait := range []time.Duration{epoch, 20 * epoch} {
				t.Run(fmt.Sprint(name, ",", scheme, ",", wait), func(t *testing.T) {
					w := newTown(t, 7, epoch, withAnHour)
					w.run(wait)
					item := w.item(scheme)
					w.save(item, 6)
					w.run(6 * epoch)
					w.giveAll(w.Next(2, change).Roster)
					w.run(epoch)
					w.kill(6)
					for id := range roster.ID(6) { // So each has it only from the others.
						w.wipe(id)
						w.run(epoch)
					}
					w.wantHolder(0, item, w.epoch(), 6)
					w.save(item, 0, 1, 2)
					w.wantListed(item, 5, 4)
				})
			}
		}
	}
}

func TestARelayThatReturnsUnderANewIDCountsOnce(t *testing.T) {
	const epoch = 10 * time.Second
	for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
		t.Run(scheme.String(), func(t *testing.T) {
			w := newTown(t, 7, epoch, withAnHour)
			item := w.item(scheme)
			w.save(item, 0, 1, 6)
			was, _ := w.Roster.Member(6)
			dropped := w.Next(3, func(d *roster.Draft) { _ = d.Leave(6) })
			back := dropped.Next(7, func(d *roster.Draft) { d.Join(was.Key, was.VoteKey, was.Address) })
			w.giveAll(dropped.Roster)
			w.giveAll(back.Roster)
			w.run(5 * epoch)
			w.kill(6)
			again := w.add(w.Key(6), w.Roster, dropped.Roster, back.Roster)
			w.run(2 * epoch)
			w.save(item, again)
			w.run(epoch)
			if tally := w.tally(0, item, w.epoch()); tally.Count != 3 || !tally.Majority || w.verdicts(item, 0)["not_popular"] == 0 {
				t.Errorf("three relays had it: the holders are %v (majority: %v), and it is %v", townHolders(tally), tally.Majority, w.verdicts(item, 0))
			}
			w.save(item, 2)
			if w.wantListed(item, 5, 4); !slices.Contains(townHolders(w.tally(0, item, w.epoch())), 2) {
				t.Error("the fourth relay is not in the tally")
			}
		})
	}
}

// Four peers are dropped in time, but are cut off with peer 2, and go on without knowing it.
func TestFormerMembersAloneListNothingByOverdueClaims(t *testing.T) {
	const epoch = 10 * time.Second
	w := newTown(t, 12, epoch, withAnHour)
	gone, rest := []roster.ID{8, 9, 10, 11}, []roster.ID{0, 1, 3, 4, 5, 6, 7}
	w.parted = func(a, b roster.ID) bool { return slices.Contains(rest, a) != slices.Contains(rest, b) }
	item := w.item(evidence.Claim)
	next := w.Next(2, func(d *roster.Draft) { d.LeaveAll(map[roster.ID]bool{8: true, 9: true, 10: true, 11: true}) })
	w.relink()
	for _, id := range rest {
		_ = w.peers[id].AddRoster(next.Roster)
	}
	w.run(2 * epoch)
	for _, id := range gone {
		w.say(id, carrying(scene.Shares, w.Period(w.epoch()), w.claim(item, id)), 2)
	}
	w.run(time.Second)
	w.kill(gone...)
	w.parted = nil
	w.relink()
	if w.within(3*epoch, func() bool { _, listed := w.peers[0].List().Certified(item); return listed }) {
		t.Error("an item that only former members have claimed is listed")
	}
	w.wantHolder(0, item, w.epoch(), 8)
}

func TestALateVersionVoidsNoSavedReportWhereThereIsNoWindow(t *testing.T) {
	w := newTown(t, 7, 20*time.Second)
	w.runInto(3, time.Second)
	item := w.item(evidence.Claim)
	w.save(item, 6)
	w.giveAll(w.Next(2, func(d *roster.Draft) { _ = d.Leave(6) }).Roster)
	w.run(w.Genesis.Epoch)
	w.wantHolder(0, item, 3, 6)
}
