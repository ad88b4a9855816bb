package ambush

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

var weekMembers = flag.Int("members", 48, "the size of the network in TestASlowCampaignIsListedOverAWeekOfVersions")

// Epochs have their default length, and the clock skips each night, as if all were paused. Each day brings a version and
// some copies, whose holders then stop for good. The last copy brings the item to the size that promise 1 covers.
func TestASlowCampaignIsListedOverAWeekOfVersions(t *testing.T) {
	const day, days = 24 * time.Hour, 7
	w := newTown(t, *weekMembers, 5*time.Minute, func(s *roster.Sizes) { s.Window.Seconds = int(days * day.Seconds()) })
	item, latest, all := w.item(evidence.Claim), w.Network, w.Roster.IDs()
	asker, holders := all[len(all)-1], all[:w.Roster.Sizes.Threshold()]
	for today := 1; ; today++ {
		copies := holders[len(holders)*(today-1)/days : len(holders)*today/days]
		if w.save(item, copies...); today == days {
			break
		}
		w.run(2 * time.Second)
		if w.kill(copies...); len(holders)*today/days < w.Roster.Sizes.Need && w.certifiedAt(item, asker) > 0 {
			t.Fatalf("it is listed on day %d", today)
		}
		latest = latest.Next(w.epoch()+uint64(day/w.Genesis.Epoch), func(d *roster.Draft) { d.Sizes = w.Roster.Sizes })
		w.giveVersion(latest, w.running()...)
		w.elapsed = w.Genesis.StartOf(latest.Roster.FromEpoch).Sub(w.Genesis.Start)
		w.run(time.Second)
		w.await("the new version", time.Minute, func() bool {
			return w.countStale(w.running()...) == 0 && w.status(asker).RosterVersion == latest.Roster.Version
		})
		t.Logf("day %d: version %d is at work after %v", today+1, latest.Roster.Version, w.wall().Sub(w.Genesis.StartOf(w.epoch())))
	}
	began := w.elapsed
	w.await("the listing", time.Minute, func() bool { return w.flagged(item, w.running()...) && w.flagged(item, asker) })
	entry, _ := w.peers[asker].List().Lookup(item)
	tally := w.tally(asker, item, w.epoch())
	t.Logf("%d holders are listed after %v, with the count %d. The tally has %d; stale: %v", len(holders), w.elapsed-began, entry.Count, tally.Count, !tally.Majority)
	if tally.Count != len(holders) || entry.Count > len(holders) {
		t.Error("a count is wrong")
	}
}

// Four relays take a campaign in a cut. Meanwhile every other member has its disk replaced.
func TestVeryLateMailIsListedThoughEveryKeepersDiskIsNewer(t *testing.T) {
	w := newTown(t, 42, 10*time.Second, withAnHour, inSevens)
	item := w.claimAt(0)
	keepers := w.firstCommittees(item, 2)
	holders := w.others(4, keepers)
	w.parted = func(a, _ roster.ID) bool { return slices.Contains(holders, a) }
	w.relink()
	w.deliver(item, holders...)
	w.runEpochs(8)
	for _, id := range w.others(len(w.peers)-len(holders), holders) {
		w.wipe(id)
		w.run(2 * time.Second)
	}
	w.runEpochs(2)
	w.setApart()
	w.await("the listing", 3*w.Genesis.Epoch, func() bool { return w.certifiedAt(item, keepers...) > 0 })
}
