package ambush

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// setApart parts some peers from the others. With none, it heals the cut.
func (w *world) setApart(ids ...roster.ID) {
	w.parted = func(a, b roster.ID) bool { return slices.Contains(ids, a) != slices.Contains(ids, b) }
	w.relink()
}

func TestMailTakenAfterAStartInALongCutCounts(t *testing.T) {
	const relay, asker = 0, 4
	for name, meanwhile := range map[string]func(*world){
		"it runs on":  func(w *world) { w.run(9 * w.Genesis.Epoch) },
		"it restarts": func(w *world) { w.run(9 * w.Genesis.Epoch); w.restart(relay); w.run(time.Second) },
		"it is down":  func(w *world) { w.kill(relay); w.run(9 * w.Genesis.Epoch); w.restart(relay) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second, withAnHour)
			item := w.item(evidence.Claim)
			w.save(item, 1, 2, 3)
			w.setApart(relay)
			w.restart(relay)
			w.deliver(item, relay)
			w.run(time.Second)
			meanwhile(w)
			w.setApart()
			w.wantListed(item, asker, 4)
			w.wantHolder(asker, item, w.epoch(), relay)
		})
	}
}

func TestLateCopiesRaiseTheCountOfAListedItem(t *testing.T) {
	w := newTown(t, 12, 10*time.Second, withAnHour)
	item, away := w.item(evidence.Claim), []roster.ID{4, 5, 6}
	w.deliver(item, 0, 1, 2, 3)
	w.await("the listing", w.Genesis.Epoch, func() bool { return w.flagged(item, away...) })
	w.setApart(away...)
	w.deliver(item, away...)
	w.run(7 * w.Genesis.Epoch)
	w.setApart()
	w.await("a count of 7", 2*w.Genesis.Epoch, func() bool { return w.shownCount(item) == 7 })
}

// The relay takes more in the cut than it may in any three epochs. One item in each second completes a count.
func TestAllOfALargeRelaysMailFromALongCutCounts(t *testing.T) {
	const relay, seconds, perSecond = 0, 40, 500
	w := newTown(t, 5, 4*time.Second, withAnHour)
	var unlisted []evidence.Item
	for range seconds {
		unlisted = append(unlisted, w.item(evidence.Claim))
		w.deliver(unlisted[len(unlisted)-1], 1, 2, 3)
	}
	w.run(2 * w.Genesis.Epoch)
	w.setApart(relay)
	for _, item := range unlisted {
		w.deliver(item, relay)
		for range perSecond {
			w.deliver(w.item(evidence.Claim), relay)
		}
		w.run(time.Second)
	}
	w.run(4 * w.Genesis.Epoch)
	w.setApart()
	if !w.within(time.Minute, func() bool {
		unlisted = slices.DeleteFunc(unlisted, func(item evidence.Item) bool { return w.shownCount(item) == 4 })
		return len(unlisted) == 0
	}) {
		t.Errorf("%d of %d items were never listed", len(unlisted), seconds)
	}
}

// The relay's line is down while the roster changes, and it goes on taking mail under the version that it has.
func TestMailFromACutCountsWhateverTheRelaysIdAndKeyHaveBecome(t *testing.T) {
	const relay, asker, epoch = 6, 4, 10 * time.Second
	newKey := sig.FromSeed([32]byte{1})
	publish := func(w *world, v *rulestest.Network) *rulestest.Network {
		rulestest.Must(0, w.peers[asker].AddRoster(v.Roster))
		return v
	}
	rekey := func(w *world, from uint64) {
		publish(w, w.Next(from, func(d *roster.Draft) { _ = d.Rekey(relay, newKey.Public(), w.Version.Network.VoteKey(newKey)) }))
	}
	returnsAfter := func(away uint64) func(*world, func()) {
		return func(w *world, take func()) {
			dropped := publish(w, w.Next(3, func(d *roster.Draft) { _ = d.Leave(relay) }))
			w.run(3 * epoch)
			take()
			publish(w, dropped.Next(2+away, func(d *roster.Draft) {
				d.Join(w.Key(relay).Public(), w.Version.Network.VoteKey(w.Key(relay)), "back.invalid:7400")
			}))
			w.run(time.Duration(away) * epoch)
			w.kill(relay)
			back := w.add(w.Key(relay), slices.Clone(w.peers[asker].rosters)...)
			w.peers[back].log = w.peers[relay].log
			w.restart(back)
		}
	}
	for name, play := range map[string]func(w *world, take func()){
		"it is off for two versions": func(w *world, take func()) {
			w.run(7 * epoch)
			take()
			w.kill(relay)
			publish(w, publish(w, w.Next(10)).Next(12))
			w.run(22 * epoch)
			w.restart(relay)
		},
		"its key is replaced": func(w *world, take func()) {
			w.peers[relay].SetKeys([]*sig.PrivateKey{w.Key(relay), newKey})
			rekey(w, 3)
			w.run(3 * epoch)
			take()
			w.run(6 * epoch)
		},
		"its old key is deleted": func(w *world, take func()) {
			take()
			w.kill(relay)
			rekey(w, 3)
			w.run(9 * epoch)
			w.peers[relay].key, w.peers[relay].rosters = newKey, slices.Clone(w.peers[asker].rosters)
			w.restart(relay)
		},
		"it is dropped, and returns": returnsAfter(6),
		"it returns much later":      returnsAfter(80),
	} {
		for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
			t.Run(fmt.Sprint(name, ", ", scheme), func(t *testing.T) {
				w := newTown(t, 7, epoch, withAnHour)
				item := w.item(scheme)
				w.save(item, 1, 2, 3)
				w.setApart(relay)
				play(w, func() { w.deliver(item, relay); w.run(time.Second) })
				w.setApart()
				w.wantListed(item, asker, 4)
			})
		}
	}
}

// The log drops each file that the arrears are in, several times over.
func TestArrearsOutliveTheirFiles(t *testing.T) {
	const relay, asker = 0, 4
	w := newTown(t, 5, 4*time.Second, withAnHour)
	item := w.item(evidence.Stamp)
	w.save(item, 1, 2, 3)
	w.setApart(relay)
	w.deliver(item, relay)
	w.run(80 * w.Genesis.Epoch)
	files := map[uint64]bool{}
	rulestest.Must(w.peers[relay].log.Replay(func(epoch uint64, _ int64, _ []byte) { files[epoch] = true }))
	w.restart(relay)
	if held := w.status(relay).HeldBack; held != 1 || len(files) > 8 {
		t.Errorf("the relay holds %d reports back, and has %d files", held, len(files))
	}
	w.setApart()
	w.wantListed(item, asker, 4)
	w.run(4 * w.Genesis.Epoch)
	if w.restart(relay); w.status(relay).PendingReports > 0 {
		t.Errorf("after a restart, %d reports are pending again", w.status(relay).PendingReports)
	}
}

// No receipt gets through. A holder that renewed all its mail in each third epoch would never let its network recover.
func TestRenewalsWaitForReceipts(t *testing.T) {
	const relay, member = 0, 4
	w := newTown(t, 5, 4*time.Second, withAnHour)
	unsigned := w.Drop(scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Signature }))
	w.pileUp(relay)
	mail := w.status(relay).PendingReports
	w.run(6 * w.Genesis.Epoch)
	before := w.status(member).TalliedReports
	w.run(6 * w.Genesis.Epoch)
	if stored := w.status(member).TalliedReports; stored > mail || stored-before > mail/4 || w.status(relay).PendingReports != mail {
		t.Errorf("of %d reports, %d are pending, and a member has stored %d, %d of them lately", mail, w.status(relay).PendingReports, stored, stored-before)
	}
	unsigned.Lift()
	w.await("all to be saved", 10*w.Genesis.Epoch, func() bool { return w.status(relay).PendingReports == 0 })
	if saved := w.status(relay).Counters["reports_saved"]; saved < uint64(mail) {
		t.Errorf("%d of %d were saved", saved, mail)
	}
}

// Only the relay's second stamp gives the item the two sources that it needs.
func TestLateStampsOfTwoSourcesAreBothRenewed(t *testing.T) {
	w := distrustful(t, 7, withAnHour)
	item, relay := w.item(evidence.Stamp), w.honest[3]
	w.setApart(relay)
	w.stampFor(0, item, w.honest[:4]...)
	w.stampFor(1, item, relay)
	w.run(5 * w.Genesis.Epoch)
	w.setApart()
	w.wantListed(item, w.honest[0], 4)
}

func TestASecondSourcesStampIsPendingUntilItHasItsOwnReceipt(t *testing.T) {
	w := distrustful(t, 7)
	item, relay := w.item(evidence.Stamp), w.honest[0]
	pending := func() []int { r, _ := w.peers[relay].Report(item, w.epoch()); return r.PendingSources }
	w.stampFor(0, item, relay)
	w.await("the first receipt", w.Genesis.Epoch, func() bool { return w.saved(item, relay) })
	w.setApart(relay)
	if w.stampFor(1, item, relay); !slices.Equal(pending(), []int{1}) {
		t.Errorf("in a cut, the pending sources are %v", pending())
	}
	w.setApart()
	w.await("the second receipt", w.Genesis.Epoch, func() bool { return w.saved(item, relay) && pending() == nil })
}

// There is no window. None of the cut-off holders is on a committee that keeps the item, and the others have it in time.
func TestLateMailCountsInItsOwnEpochsWithoutAWindow(t *testing.T) {
	for name, tc := range map[string]struct {
		away, epochs, sample int
		reseed               bool
	}{
		"one holder is late": {away: 1, epochs: 3}, "all are": {away: 4, epochs: 12},
		"under another version": {away: 4, epochs: 12, reseed: true}, "with tickets": {away: 4, epochs: 12, sample: 17, reseed: true},
	} {
		for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
			t.Run(fmt.Sprint(name, ", ", scheme), func(t *testing.T) {
				w := newTown(t, 18, 20*time.Second, func(s *roster.Sizes) { s.CommitteeSize, s.Sample = 6, cmp.Or(tc.sample, s.Sample) })
				item := w.item(scheme, 0)
				holders := w.others(5, w.Layout.Members(0), w.Layout.Members(w.Assign(item).Committee(1)))
				asker := holders[4]
				w.parted = func(a, _ roster.ID) bool { return slices.Contains(holders[:tc.away], a) }
				w.relink()
				if w.deliver(item, holders[:4]...); tc.reseed {
					w.change(w.Next(5, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes }))
				}
				w.run(time.Duration(tc.epochs) * w.Genesis.Epoch)
				w.setApart()
				w.wantListed(item, asker, 4)
				if entry, _ := w.peers[asker].List().Certified(item); entry.HeldIn() > 2 {
					t.Errorf("mail of epoch 1 is counted in epoch %d", entry.HeldIn())
				}
				if today := townHolders(w.tally(asker, item, w.epoch())); len(today) > 0 {
					t.Errorf("the holders of epoch %d are %v", w.epoch(), today)
				}
			})
		}
	}
}

// Most of one committee is cut off, and holds the campaign itself. Its mail is confirmed, though it need not be saved before the heal.
func TestMailOfACommitteeThatIsCutOffForLongIsListed(t *testing.T) {
	w := newTown(t, 18, 6*time.Second, withAnHour, func(s *roster.Sizes) { s.CommitteeSize = 6 })
	item, side := w.item(evidence.Stamp, 0), w.Layout.Members(0)[:5]
	w.setApart(side...)
	w.run(2 * w.Genesis.Epoch)
	w.deliver(item, side...)
	w.run(80 * w.Genesis.Epoch)
	w.setApart()
	w.wantListed(item, w.others(1, side)[0], len(side))
}

// Most of one committee is cut off with four holders, for longer than jurors remember what they have listed.
func TestMailThatIsSavedOnTheSmallSideOfALongCutIsListed(t *testing.T) {
	w := newTown(t, 18, 6*time.Second, withAnHour, func(s *roster.Sizes) { s.CommitteeSize = 6 })
	item, holders := w.item(evidence.Stamp, 0), w.Layout.Members(1)[:4]
	side := slices.Concat(w.Layout.Members(0)[:4], holders)
	w.setApart(side...)
	w.run(2 * w.Genesis.Epoch)
	w.save(item, holders...)
	w.run(80 * w.Genesis.Epoch)
	w.setApart()
	w.wantListed(item, w.others(1, side)[0], len(holders))
}
