package plane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// city has three committees of twelve, and a report from each peer.
func city(t *testing.T) (*world, []evidence.Report) {
	t.Parallel()
	w := newWorld(t, 36, 1, shape(12, 1))
	mail := lo.Times(36, func(i int) evidence.Report { return w.deliver(w.item(), roster.ID(i)) })
	w.run(20 * time.Second)
	return w, mail
}

func (w *world) anyVisits(id roster.ID) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Plane != nil && slices.Contains(n.Visits(), id) })
}

func TestFullMachinesVisitOnlyThoseWhoLeftInNumbers(t *testing.T) {
	w, mail := city(t)
	alone, pair := w.Layout.Members(0)[0], w.Layout.Members(1)[:2]
	w.kill(alone, pair[0], pair[1])
	w.full = true
	w.reseed(func(d *roster.Draft) { _, _, _ = d.Leave(alone), d.Leave(pair[0]), d.Leave(pair[1]) })
	w.await("visits to the two", 5*time.Second, func() bool { return w.anyVisits(pair[0]) && w.anyVisits(pair[1]) })
	others := lo.Without(w.Previous.IDs(), pair...)
	if w.within(30*time.Second, func() bool { return slices.ContainsFunc(others, w.anyVisits) }) {
		t.Error("a full machine visits a member whose committee has enough left")
	}
	asker := w.Roster.IDs()[0]
	w.wantWhole(asker, mail[asker])
	w.full = false
	w.await("a visit to the one", 30*time.Second, func() bool { return w.anyVisits(alone) })
}

// join begins a version with one more member, and starts that.
func (w *world) join() *node {
	newcomer := &node{w: w, id: roster.ID(len(w.nodes)), log: &rulestest.Log{}}
	key := sig.FromSeed([32]byte{byte(newcomer.id)})
	w.Founded.Keys = append(w.Founded.Keys, key)
	w.reseed(func(d *roster.Draft) { d.Join(key.Public(), w.Version.Network.VoteKey(key), "newcomer.invalid:7400") })
	w.nodes = append(w.nodes, newcomer)
	w.start(newcomer.id, plane.Intact)
	return newcomer
}

func TestANewcomerFetchesNoRowsByVisitsWhileTheOthersMayBeDealing(t *testing.T) {
	w, mail := city(t)
	newcomer := w.join()
	w.tamper = func(from, to roster.ID, m wire.Message) []wire.Message {
		if hello, err := plane.ReadHello(m.Body); from == newcomer.id && m.Kind == wire.Hello && err == nil && !hello.Bare && slices.Contains(newcomer.Visits(), to) {
			t.Errorf("it visits peer %d for rows", to)
		}
		return []wire.Message{m}
	}
	w.run(2*w.Genesis.Epoch - time.Second)
	w.tamper = nil
	w.run(20 * time.Second)
	for _, r := range mail[:9] {
		w.wantWhole(newcomer.id, r)
	}
}
