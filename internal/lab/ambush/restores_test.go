package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// All come back from backups that are older than the version under which they saved a report.
func TestBackupsFromBeforeAVersionSignNoLowCountUnderIt(t *testing.T) {
	t.Run("no window", func(t *testing.T) { restoreAllAcrossAVersion(t, 0, 1) })
	t.Run("an hour", func(t *testing.T) { restoreAllAcrossAVersion(t, 3600, 8) })
}

func restoreAllAcrossAVersion(t *testing.T, windowSeconds, watchedEpochs int) {
	w := newTown(t, 5, 20*time.Second, func(s *roster.Sizes) { s.Window.Seconds = windowSeconds })
	all, item := w.Roster.IDs(), w.claimAt(0)
	w.run(6 * time.Second)
	backups, known := w.backUp(all), w.peers[0].rosters
	next := w.Next(3, func(*roster.Draft) {})
	w.change(next)
	w.runInto(6, time.Second)
	w.save(item, 0, 1, 2)
	w.kill(all...)
	for id, backup := range backups {
		w.peers[id].log, w.peers[id].restored, w.peers[id].rosters = backup, true, known
	}
	w.restart(all...)
	w.change(next)
	for range watchedEpochs {
		w.run(10 * time.Second)
		w.ask(0, item, w.epoch())
		w.wantNoLowCount(0, nil, all...)
		w.run(10 * time.Second)
	}
}
