package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Each wiped member gets the item's reports back, and has no memory of its listing. In the end they are the whole jury.
func TestWipesInTurnRepeatNoListing(t *testing.T) {
	w := newTown(t, 7, 10*time.Second, withAnHour)
	item := w.item(evidence.Stamp)
	w.save(item, 0, 1, 2, 3)
	w.wantListed(item, 4, 4)
	w.runIntoEpoch(8)
	listed := false
	w.acts = func() { listed = listed || w.certifiedAt(item, w.Roster.IDs()...) > 0 }
	for _, id := range w.Roster.IDs() {
		w.wipe(id)
		w.run(3 * w.Genesis.Epoch)
	}
	if listed {
		t.Error("it is listed again, with no new copy")
	}
	w.save(item, 4)
	w.wantListed(item, 5, 5)
}

// Counts rest on tickets, as they do beyond 1,024 members. Each holder is gone before the next version, and the next copy.
func TestASlowCampaignOfDrawnClaimsIsListedAcrossVersions(t *testing.T) {
	w := newTown(t, 34, 10*time.Second, withAnHour, func(s *roster.Sizes) { s.Sample = 16 })
	item, latest := w.item(evidence.Claim), w.Network
	for holder := range roster.ID(3) {
		w.save(item, holder)
		w.kill(holder)
		latest = latest.Next(w.epoch()+3, func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
		w.change(latest)
		w.run(8 * w.Genesis.Epoch)
	}
	if !latest.DrawsTickets() || w.certifiedAt(item, 4) > 0 {
		t.Fatal("setting up: the last version draws no tickets, or three holders are listed")
	}
	w.save(item, 3)
	w.wantListed(item, 4, 4)
}

// Each third in turn goes back to a backup from before the listing. In the end only the summaries tell the item from one that was never listed.
func TestRestoresInTurnRepeatNoListing(t *testing.T) {
	w := newTown(t, 6, 10*time.Second, withAnHour)
	item, all := w.item(evidence.Claim), w.Roster.IDs()
	backups := w.backUp(all)
	w.save(item, 0, 1, 2, 3)
	w.wantListed(item, 4, 4)
	w.runIntoEpoch(8)
	listed := false
	w.acts = func() { listed = listed || w.certifiedAt(item, all...) > 0 }
	for third := range slices.Chunk(all, 2) {
		w.kill(third...)
		for _, id := range third {
			w.peers[id].log, w.peers[id].restored = backups[id], true
		}
		w.restart(third...)
		w.runEpochs(3)
	}
	if listed {
		t.Error("it is listed again, with no new copy")
	}
}
