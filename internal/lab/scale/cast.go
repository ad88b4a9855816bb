package scale

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// outage is for how long a peer that restarts is down.
const outage = 10 * time.Second

// planCast says who is a node when, gives out the beacons, and closes each epoch's books.
func (w *world) planCast() {
	w.cue(0, func() { w.cast(w.slice) })
	for epoch := uint64(1); epoch <= w.epochs(); epoch++ {
		start := w.startOf(epoch)
		w.cue(start-warmUp, func() { w.cast(w.courts(epoch)) })
		w.cue(start-w.juries[epoch].BeaconLead(), func() { w.reveal(epoch) })
		w.cue(start, w.closeBook)
		w.cue(start+min(warmUp, w.genesis.Epoch/2)-time.Second, func() { w.dismiss(epoch) })
	}
	w.cue(w.end, w.closeBook)
}

// courts returns the committees that judge the slice's items in an epoch.
func (w *world) courts(epoch uint64) []int {
	return slices.Concat(w.juries[epoch].Committees, w.panel(epoch).Committees)
}

// cast makes nodes of some committees' honest members.
func (w *world) cast(committees []int) {
	for _, c := range committees {
		for _, id := range w.layout.Members(c) {
			if p, s := &w.peers[id], w.shards[shardOf(id)]; !p.liar && p.node == nil {
				p.node = &node{shard: s, id: id, committee: c}
				s.nodes = append(s.nodes, p.node)
				w.changed(id)
			}
		}
	}
}

// dismiss makes extras again of the nodes that have no part from an epoch on.
func (w *world) dismiss(epoch uint64) {
	needed := slices.Concat(w.slice, w.courts(epoch), w.courts(min(epoch+1, w.epochs())))
	for _, s := range w.shards {
		s.nodes = slices.DeleteFunc(s.nodes, func(n *node) bool {
			if !slices.Contains(needed, n.committee) {
				w.peers[n.id].node = nil
				w.changed(n.id)
			}
			return w.peers[n.id].node == nil
		})
	}
}

func (w *world) changed(id roster.ID) {
	w.peers[id].changes++
	w.changes++
}

// reveal gives out a beacon. Nodes take it on their next tick, and reporters within a second.
func (w *world) reveal(epoch uint64) {
	w.newest = epoch
	for _, p := range w.peers {
		if p.reporter != nil {
			p.reporter.wake(w.clock.Now() + upTo(w.random, time.Second))
		}
	}
}

// restart crashes some peers, and starts them again after the outage.
func (w *world) restart(at time.Duration, ids []roster.ID) {
	set := func(down bool) {
		for _, id := range ids {
			p := &w.peers[id]
			p.down = down
			w.changed(id)
			if p.node != nil && down {
				p.node.crash()
			}
			if p.reporter != nil && down {
				p.reporter.crash()
			}
		}
	}
	w.cue(at, func() { set(true) })
	w.cue(at+outage, func() { set(false) })
}
