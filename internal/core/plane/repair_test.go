package plane_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

func isShelfOf(epoch uint64, name string) bool {
	return strings.HasPrefix(name, fmt.Sprintf("reports-%d-", epoch))
}

// rot changes the first byte of a running peer's shelf, and has that found.
func (n *node) rot(epoch uint64) {
	lengths, _, _, _ := n.log.OpenFiles()
	name, _ := lo.FindKeyBy(lengths, func(name string, _ int64) bool { return isShelfOf(epoch, name) })
	bytes := make([]byte, lengths[name])
	_ = n.log.ReadFile(name, 0, bytes)
	bytes[0] ^= 1
	n.log.RemoveFile(name)
	_ = n.log.AppendFile(name, bytes)
	n.Shelves.Read(epoch, 0)
}

// twoShelves has peer 0 save mail in two epochs. Each shelf begins with another's report.
func twoShelves(t *testing.T) (w *world, own []evidence.Report) {
	w = village(t, 5)
	for range 2 {
		w.awaitHome(w.deliver(w.item(), 1), 5*time.Second)
		own = append(own, w.save(w.item(), 0))
		w.run(w.Genesis.Epoch)
	}
	return w, own
}

func TestClientsReadNoOldOffsetsWhileARepairGoesOn(t *testing.T) {
	w, own := twoShelves(t)
	n := w.nodes[0]
	n.rot(1)
	n.rot(2)
	w.refuses = func(id roster.ID, name string) bool { return id == 0 && isShelfOf(2, name) }
	w.run(time.Second)
	if !w.saved(own[0]) || !slices.Equal(n.Shelves.Spoilt(), []uint64{2}) {
		t.Errorf("a report on the repaired shelf is saved: %v; shelves %v are taken for damaged", w.saved(own[0]), n.Shelves.Spoilt())
	}
	w.refuses = nil
	w.awaitCaughtUp(0)
	w.wantWhole(0, own[1])
}

func TestAPeerThatIsRepairingEndsItsTalliesAndKeepsNoBacklog(t *testing.T) {
	w, own := twoShelves(t)
	n := w.nodes[0]
	var receipt letter
	w.tamper = func(from, to roster.ID, m wire.Message) []wire.Message {
		if to == 0 && m.Kind == wire.Receipt {
			receipt = letter{from, m}
			return nil
		}
		return []wire.Message{m}
	}
	unsaved := w.deliver(w.item(), 0)
	w.await("a receipt", 10*time.Second, func() bool { return receipt.Body != nil })
	w.tamper = nil
	n.rot(1)
	w.refuses = func(id roster.ID, name string) bool { return id == 0 && isShelfOf(1, name) }
	w.step()
	w.wantWhole(0, own[0])
	if work, _ := n.Take(n.moment(), receipt.from, receipt.Message); work > 0 {
		t.Error("it queues a receipt, as often as that comes")
	}
	w.refuses = nil
	w.await("the report to be saved after all", time.Minute, func() bool { return w.saved(unsaved) })
}

// A crash would otherwise leave a sound shelf that lacks a report, and a statement that vouches for it.
func TestDamageStaysOnTheDiskUntilTheLossIsThereToo(t *testing.T) {
	w, own := twoShelves(t)
	n := w.nodes[0]
	edition, stated := n.Shelves.Edition(1), slices.Clone(n.Shelves.State())
	w.refuses = func(id roster.ID, name string) bool { return id == 0 && strings.HasPrefix(name, "labels") }
	n.rot(1)
	w.run(5 * time.Second)
	if n.Shelves.Edition(1) != edition && slices.Equal(n.Shelves.State(), stated) {
		t.Error("the damage is gone, and the disk has the old statement")
	}
	w.refuses = nil
	w.awaitCaughtUp(0)
	w.wantWhole(0, own[0])
}

func TestNoLiarCanRemindAMemberOfALossThatItHasNotHad(t *testing.T) {
	w := village(t, 5)
	r := w.save(w.item(), 1)
	w.run(3 * w.Genesis.Epoch)
	lies := 0
	w.tamper = func(from, _ roster.ID, m wire.Message) []wire.Message {
		if level, err := plane.ReadLevel(m.Body); from == 4 && m.Kind == wire.Level && err == nil && level.Call != 0 {
			level.Loss.Lost, lies = w.epoch(), lies+1
			m.Body = level.Pack()
		}
		return []wire.Message{m}
	}
	w.wantWhole(0, r)
	if w.within(10*time.Second, func() bool { return !w.nodes[0].Status().CaughtUp }) || lies == 0 {
		t.Errorf("after %d lies, it is caught up: %v", lies, w.nodes[0].Status().CaughtUp)
	}
	w.wantWhole(0, r)
}
