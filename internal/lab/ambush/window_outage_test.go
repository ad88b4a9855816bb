package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestASlowCampaignThatIsCompletedAsThePowerFailsIsListed(t *testing.T) {
	for name, c := range map[string]struct{ rebooted, restored, twice, version bool }{
		"restart":           {},
		"reboot":            {rebooted: true},
		"two reboots":       {rebooted: true, twice: true},
		"taken for backups": {restored: true},
		"a version":         {version: true},
		"version, reboot":   {version: true, rebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7, 15*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 3600 })
			all, item, unproved := w.Roster.IDs(), w.item(evidence.Stamp), true
			w.save(item, 0, 1, 2)
			if w.run(3 * w.Genesis.Epoch); c.version {
				rulestest.Must(0, w.peers[0].AddRoster(w.Next(w.epoch()+roster.Notice, func(*roster.Draft) {}).Roster))
				w.run(3 * time.Second)
			}
			w.Drop(scene.Proofs|scene.Proposals, scene.While(&unproved))
			w.save(item, 3, 4)
			w.run(time.Second)
			w.kill(all...)
			w.run(5 * w.Genesis.Epoch)
			for _, p := range w.peers {
				p.rebooted, p.restored = c.rebooted, c.restored
			}
			if w.restart(all...); c.twice {
				w.run(100 * time.Millisecond)
				w.restart(all...)
			}
			unproved = false
			w.await("the listing", 8*w.Genesis.Epoch, func() bool { return w.flagged(item, all...) })
		})
	}
}
