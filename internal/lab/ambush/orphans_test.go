package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// orphan has liars who hold a home give a holder a receipt, and then kills the holder. Its report
// has reached only some of the home's honest members, or of the twin's. It returns four other peers too.
func (w *world) orphan(reaches func(honest, twin []roster.ID) []roster.ID) (item evidence.Item, holder roster.ID, reached, others []roster.ID) {
	item = w.claimAt(0)
	home, twin := w.Layout.Members(0), w.Layout.Members(w.Assign(item).Committee(1))
	honest, liars := home[:len(home)-w.Layout.Majority(0)], home[len(home)-w.Layout.Majority(0):]
	others = w.others(5, home, twin)
	holder, reached = others[0], reaches(honest, twin)
	w.confine(holder, slices.Concat(liars, reached))
	w.bury(item, liars)
	w.save(item, holder)
	w.await("the report to arrive", time.Second, func() bool {
		return len(reached) == 0 || slices.ContainsFunc(reached, func(id roster.ID) bool { return w.status(id).TalliedReports > 0 })
	})
	w.kill(holder)
	return item, holder, reached, others[1:]
}

// The one honest member that has the report restarts before its turn to batch. Ten seconds later it dies too.
func TestARestartedMemberBatchesWhatItsPathHadBrought(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, reached, others := w.orphan(func(honest, _ []roster.ID) []roster.ID { return honest[:1] })
	w.peers[reached[0]].log.Sync()
	w.restart(reached...)
	w.run(10 * time.Second)
	w.kill(reached...)
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
	w.wantHolder(others[3], item, 1, holder)
}

// No honest member of the home is reached.
func TestASavedReportOutlivesItsHolderIfItReachedTheTwin(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, holder, _, others := w.orphan(func(_, twin []roster.ID) []roster.ID { return twin })
	w.save(item, others[:3]...)
	w.wantListed(item, others[3], 4)
	w.wantHolder(others[3], item, 1, holder)
}

// No honest peer but the holder ever has the report.
func TestAReportThatOnlyLiarsHaveOutlivesItsHolder(t *testing.T) {
	if knownbug.Open(t, "S1", `report was saved, and the holders of epoch 1 are`, liarsCounted) {
		return
	}
	w := newTown(t, 64, 20*time.Second)
	item, holder, _, others := w.orphan(func(_, _ []roster.ID) []roster.ID { return nil })
	w.run(5 * time.Second)
	w.wantHolder(others[3], item, 1, holder)
}
