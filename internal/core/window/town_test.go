package window

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// A town is a network's keepers, with nothing else of their peers. Messages arrive at once.
type town struct {
	*testing.T
	net    *rulestest.Network
	wall   time.Time
	random *rand.Rand
	houses []*house
	// sent counts the bytes of all messages.
	sent int
}

type house struct {
	*Keeper
	id      roster.ID
	log     *rulestest.Log
	fresh   stored
	started time.Time
	down    bool
}

// stored stands for a member.
type stored map[uint64][]evidence.Report

func (s stored) StoredEpochs() []uint64 { return slices.Sorted(maps.Keys(s)) }

func (s stored) StoredOf(item evidence.Item, epoch uint64) (holders int) {
	for _, r := range s[epoch] {
		if r.Item == item {
			holders++
		}
	}
	return holders
}

func (s stored) StoredSince(epoch uint64, from int) ([]evidence.Report, int) {
	next := min(len(s[epoch]), from+rules.MaxBatchReports)
	return s[epoch][from:next], next
}

func lasting(epochs int) roster.Window {
	return roster.Window{Seconds: epochs * int(rulestest.Epoch.Seconds())}
}

func newTown(t *testing.T, peers, windowEpochs int) *town {
	w := &town{T: t, wall: rulestest.Start, random: rand.New(rand.NewPCG(1, 1))}
	w.net = rulestest.New(peers, func(s *roster.Sizes) { s.Window = lasting(windowEpochs) })
	for id := range roster.ID(peers) {
		w.houses = append(w.houses, &house{id: id})
		w.wipe(int(id))
	}
	w.pass(5 * time.Second)
	return w
}

func (w *town) epoch() uint64 { return w.net.Genesis.EpochAt(w.wall) }

func (w *town) now(h *house) role.Moment {
	return role.Moment{Time: clock.Time{Wall: w.wall, Mono: w.wall.Sub(h.started)}, Epoch: w.epoch(), Connected: true}
}

func (w *town) seat(h *house, s *Store) {
	seat := role.Seat{Rules: w.net.Version, Router: route.NewRouter(w.net.Layout, h.id), Self: h.id}
	h.fresh = stored{}
	if h.down = seat.Router == nil; !h.down {
		h.Keeper = NewKeeper(seat, s, h.fresh, w.random, w.now(h))
	}
}

func (w *town) start(h *house, restored bool) {
	h.log.Crash()
	disk := store.New(h.log)
	s := New(w.net.Genesis, disk, w.net.Reach())
	if err := disk.Replay(func(m wire.Message, _ store.Ref) { s.Replay(m) }); err != nil {
		w.Fatal(err)
	}
	h.started = w.wall
	s.Replayed(restored)
	w.seat(h, s)
}

func (w *town) restartAll() {
	for _, h := range w.houses {
		w.start(h, false)
	}
}

func (w *town) wipe(peers ...int) {
	for _, p := range peers {
		w.houses[p].log = new(rulestest.Log)
		w.start(w.houses[p], false)
	}
}

func (w *town) stop(peers ...int) {
	for _, p := range peers {
		w.houses[p].down = true
	}
}

// change puts the next roster version in force at once.
func (w *town) change(changes ...func(*roster.Draft)) {
	w.net = w.net.Next(w.epoch(), changes...)
	for _, h := range w.houses {
		wasDown := h.down
		h.store.SetReach(w.net.Reach())
		w.seat(h, h.store)
		h.down = h.down || wasDown
	}
}

// file gives reports to the first member of each one's home.
func (w *town) file(reports ...evidence.Report) {
	for _, r := range reports {
		h, epoch := w.houses[w.net.Layout.At(w.net.Assign(r.Item).Home, 0)], w.net.EpochOf(r)
		h.fresh[epoch] = append(h.fresh[epoch], r)
	}
}

func (w *town) heard(id roster.ID) bool { return !w.houses[id].down }

func (w *town) deliver(from roster.ID, messages []wire.Message) {
	for _, m := range messages {
		if to := w.houses[m.To]; !to.down {
			w.sent += len(m.Body)
			replies, _ := to.Take(w.now(to), from, m)
			w.deliver(m.To, replies)
		}
	}
}

func (w *town) pass(d time.Duration) {
	for end := w.wall.Add(d); w.wall.Before(end); {
		w.wall = w.wall.Add(time.Second)
		oldest := rules.Before(w.epoch(), rules.Retain+rules.Hold-1)
		for _, h := range w.houses {
			if h.down {
				continue
			}
			maps.DeleteFunc(h.fresh, func(epoch uint64, _ []evidence.Report) bool { return epoch < oldest })
			w.deliver(h.id, h.Tick(w.now(h), w.heard, true).Messages)
			if disk := h.store.disk; disk.StartSync(w.now(h).Mono) {
				h.log.Sync()
				disk.EndSync(nil)
			}
			h.store.disk.Drop(oldest)
			h.store.Expire(oldest)
		}
	}
}

func (w *town) passEpochs(epochs int) { w.pass(time.Duration(epochs) * rulestest.Epoch) }

// needCount fails unless every running member of an item's home and twin counts so many reports of it now.
func (w *town) needCount(item evidence.Item, want int) {
	w.Helper()
	assigned := w.net.Assign(item)
	for choice := range min(rules.Keepers, assigned.Choices()) {
		for _, id := range w.net.Layout.Members(assigned.Committee(choice)) {
			if reports, _ := w.houses[id].Counting(item, w.epoch()); len(reports) != want && w.heard(id) {
				w.Fatalf("in epoch %d peer %d counts %d reports of item %d, want %d", w.epoch(), id, len(reports), rulestest.Number(item), want)
			}
		}
	}
}

func (w *town) needCaughtUp(want bool, peers ...int) {
	w.Helper()
	for _, p := range peers {
		if got := w.houses[p].CaughtUp(); got != want {
			w.Fatalf("in epoch %d peer %d has caught up: %v, want %v", w.epoch(), p, got, want)
		}
	}
}

func (w *town) kept() (reports int) {
	for _, h := range w.houses {
		reports += h.store.Len()
	}
	return reports
}
