package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// Four of five save a report, and lose their disks. The fifth is in its first run, and was cut off or had yet to start.
func TestAFounderVouchesForNothingThatItMissed(t *testing.T) {
	const founder = 4
	for name, late := range map[string]bool{"cut off": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, rest := emptyTown(t, 5, 10*time.Second, withAnHour), span(0, founder)
			if w.restart(rest...); !late {
				w.restart(founder)
			}
			w.run(w.Genesis.Epoch)
			w.setApart(founder)
			item := w.item(evidence.Stamp)
			w.save(item, 0, 1)
			w.run(6 * w.Genesis.Epoch)
			for _, id := range rest {
				w.peers[id].markShowsWipe = true
			}
			if w.wipe(rest...); late {
				w.restart(founder)
			}
			w.setApart()
			w.run(8 * w.Genesis.Epoch)
			if got := w.tally(0, item, w.epoch()); len(got.Tallies) > 0 {
				t.Errorf("the reports are lost, and yet members sign: %+v", got)
			}
		})
	}
}

// Three of five are moved with all that they had. To the other two that is a cut, after which most come back from backups.
func TestTalliesOutlastAMoveOfMostOfACommittee(t *testing.T) {
	if knownbug.Open(t, "J93", `nothing is lost, and the tally is stale`) {
		return
	}
	w, moved := newTown(t, 5, 10*time.Second, withAnHour), span(0, 3)
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1)
	w.run(3 * w.Genesis.Epoch)
	w.kill(moved...)
	w.run(15 * time.Second)
	for _, id := range moved {
		w.peers[id].restored = true
	}
	w.restart(moved...)
	if w.run(8 * w.Genesis.Epoch); !w.tally(4, item, w.epoch()).Majority {
		t.Error("nothing is lost, and the tally is stale")
	}
}

// A version adds six to five. They start some epochs into it, from copied folders, which show no first start.
func TestLateNewcomersWithCopiedFoldersAreNoSignOfALoss(t *testing.T) {
	w := newTown(t, 5, 10*time.Second, withAnHour)
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1)
	next, keys := w.admitSix()
	w.runIntoEpoch(9)
	for _, key := range keys {
		w.addCopied(key, w.Roster, next.Roster)
	}
	w.run(8 * w.Genesis.Epoch)
	if got := w.tally(0, item, w.epoch()); !got.Majority || got.Count != 2 {
		t.Errorf("%d members sign, and the count is %d", len(got.Tallies), got.Count)
	}
}

// Here a reseed begins first, and they start one by one.
func TestNewcomersThatStartOnlyAfterAReseedAreNoSignOfALoss(t *testing.T) {
	if knownbug.Open(t, "J102", `^0 members sign`) {
		return
	}
	w := newTown(t, 5, 10*time.Second, withAnHour)
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1)
	second, keys := w.admitSix()
	w.runIntoEpoch(9)
	third := second.Next(12)
	w.giveAll(third.Roster)
	w.runIntoEpoch(13)
	for _, key := range keys {
		w.addCopied(key, w.Roster, second.Roster, third.Roster)
		w.run(12 * time.Second)
	}
	w.run(8 * w.Genesis.Epoch)
	if got := w.tally(0, item, w.epoch()); !got.Majority || got.Count != 2 {
		t.Errorf("%d members sign, and the count is %d", len(got.Tallies), got.Count)
	}
}

func (w *world) admitSix() (*rulestest.Network, []*sig.PrivateKey) {
	var keys []*sig.PrivateKey
	next := w.Next(4, func(d *roster.Draft) {
		for i := range byte(6) {
			key := sig.FromSeed([32]byte{1, i})
			d.Join(key.Public(), w.Version.Network.VoteKey(key), "new.invalid:7400")
			keys = append(keys, key)
		}
	})
	w.giveAll(next.Roster)
	return next, keys
}

func (w *world) addCopied(key *sig.PrivateKey, rosters ...*roster.Roster) {
	id := w.add(key, rosters...)
	w.peers[id].booted = true
	w.restart(id)
}
