package scale

import (
	"runtime"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/holder"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/quota"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// weighShared returns the live heap of the parts that every peer has. No peer
// of a run has them all, so the list and the mail are made here at full size.
func (w *world) weighShared(items int) map[string]float64 {
	return map[string]float64{
		"roster and layout": heapOf(w.ownRoster),
		"list and calls":    heapOf(func() any { return w.fullList(items) }),
		"own mail":          heapOf(w.fullHolder),
	}
}

func liveMiB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools empty on the second.
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}

func heapOf(build func() any) float64 {
	built := build()
	with := liveMiB()
	runtime.KeepAlive(built)
	return with - liveMiB()
}

func (w *world) ownRoster() any {
	r, _ := roster.Decode(w.founded.Roster.Encode()) // It is one of our own.
	l := overlay.New(w.genesis, w.network.ID, r)
	l.Neighbours(0)
	return l
}

// fullList has so many new items in each epoch that is kept, each called once.
func (w *world) fullList(items int) any {
	kit := w.shards[0].kit
	kit.List = list.New()
	var views []*role.View
	for epoch := range uint64(w.genesis.Retain + 1) {
		v := role.NewView(&kit, epoch+1, nil, w.layout, nil)
		for range items {
			name := makeUp(w.random)
			v.Call(name, v.Threshold, role.AllTickets)
			v.List.Add(list.Entry{Item: name, Count: v.Threshold, CountedIn: v.Epoch})
		}
		views = append(views, v)
	}
	return views
}

// fullHolder has an average relay's mail for all the epochs that are kept.
func (w *world) fullHolder() any {
	s, g := w.shards[0], w.genesis
	kit := s.kit
	h := holder.New(&kit, func(evidence.Report) {})
	for epoch := uint64(1); epoch <= uint64(g.Hold+g.Retain); epoch++ {
		for range quota.MeanPerSecond * g.Epoch / time.Second {
			name := makeUp(w.random)
			stamp := evidence.NewStamp(s.source, 0, w.founded.Source, name.Fingerprint(), kit.Self, g.StartOf(epoch))
			h.Replay(epoch, evidence.Report{Item: name, Holder: kit.Self, Evidence: stamp}.Pack(nil))
		}
		if epoch >= uint64(g.Hold) {
			h.Open(role.NewView(&kit, epoch, nil, w.layout, nil))
		}
	}
	return h
}

// weighRoles crashes a few nodes of each role to see what that frees. They start again at their next tick.
func (w *world) weighRoles() {
	const weighed = 3
	epoch, byRole := w.mailEpochs(), map[Role][]*node{}
	hot := slices.Concat(w.hotCommittees(epoch-1), w.hotCommittees(epoch))
	for _, s := range w.shards {
		for _, n := range s.nodes {
			if r := w.roleOf(n.committee, epoch, hot); n.peer != nil && len(byRole[r]) < weighed {
				byRole[r] = append(byRole[r], n)
			}
		}
	}
	w.roleMiB = map[Role]float64{}
	with := liveMiB()
	for _, r := range Roles {
		if nodes := byRole[r]; nodes != nil {
			for _, n := range nodes {
				n.crash()
				w.changed(n.id)
			}
			without := liveMiB()
			w.roleMiB[r], with = (with-without)/float64(len(nodes)), without
		}
	}
}
