package peer_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// An ambush is a cluster with liars that a test plays by hand. Each liar is an honest
// peer, whose incoming messages the test sees first, and in whose name it can send.
type ambush struct {
	*cluster
	t      *testing.T
	liars  []roster.ID
	honest []*node
	// hears sees each message for a liar, and says whether to keep it from the peer within.
	hears func(from, liar roster.ID, m wire.Message) (kept bool)
	// acts is called before each tick.
	acts func()
}

func newAmbush(t *testing.T, net *rulestest.Network, liars ...roster.ID) *ambush {
	a := &ambush{cluster: newCluster(net), t: t, liars: liars, acts: func() {}}
	a.hears = func(roster.ID, roster.ID, wire.Message) bool { return false }
	a.honest = slices.DeleteFunc(slices.Clone(a.nodes), func(n *node) bool { return slices.Contains(liars, n.id) })
	check(t, a.until(a.nodes, a.fresh))
	return a
}

func (a *ambush) step() {
	arriving := a.flying
	a.flying = nil
	a.acts()
	for i, f := range arriving {
		if !slices.Contains(a.liars, f.To) {
			continue
		}
		arriving[i].Bytes = nil
		_ = wire.Each(f.Bytes, func(m wire.Message) {
			if !a.hears(f.from, f.To, m) {
				arriving[i].Bytes = m.AppendTo(arriving[i].Bytes)
			}
		})
	}
	a.flying = append(a.flying, arriving...) // Liars are quicker than anyone.
	check(a.t, a.tick())
}

// within says whether something comes to hold in a span of the cluster's time.
func (a *ambush) within(span time.Duration, holds func() bool) bool {
	for end := a.wall.Add(span); !holds(); a.step() {
		if a.wall.After(end) {
			return false
		}
	}
	return true
}

func (a *ambush) pass(span time.Duration) { a.within(span, func() bool { return false }) }

func (a *ambush) epoch() uint64 { return a.net.Genesis.EpochAt(a.wall) }

func (a *ambush) seatOf(id roster.ID) int {
	place, _ := a.net.Layout.Place(id)
	return place.Seat
}

func (a *ambush) saved(n *node, item int) bool {
	r, _ := n.Report(itemOf(item), a.epoch())
	return r.State == peer.Saved
}
