package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// rig is a scripted machine, mesh and disk around a driver, in fake time.
type rig struct {
	peer.Machine
	driver *driver
	stop   func()     // It returns once the driver has.
	disk   chan error // Each sync waits for its result here, and so does the write of a roster.

	rereading atomic.Bool

	// The driver's lock guards these.
	list     *list.List
	standing peer.Standing
	events   []link.Event
	effects  peer.Effects
	durable  peer.Mark
	diskErr  error

	mu         sync.Mutex
	transcript []string
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{list: list.New(), disk: make(chan error)}
		start := time.Now()
		r.driver = newDriver(r, surroundings{
			now:     func() clock.Time { return clock.Time{Wall: time.Now(), Mono: time.Since(start)} },
			genesis: genesis.Defaults(), mesh: r, syncLog: func() error { return <-r.disk }, log: slog.New(slog.DiscardHandler),
			keepRoster: func(*roster.Roster) { <-r.disk; r.note("keep roster") }, awaitsRead: r.rereading.Load,
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.driver.run(ctx, time.Sleep) })
		r.stop = func() { stop(); running.Wait() }
		defer r.stop()
		time.Sleep(peer.TickEvery / 2)
		test(t, r)
	})
}

// tick changes the script, and lets one tick pass.
func (r *rig) tick(change func()) {
	r.driver.With(func(clock.Time, peer.Machine) { change() })
	time.Sleep(peer.TickEvery)
}

func (r *rig) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.transcript = append(r.transcript, fmt.Sprintf(format, args...))
}

func (r *rig) SetIdentity(id roster.ID, _ *sig.PrivateKey) { r.note("be %d", id) }
func (r *rig) SetNeighbours(n []link.Neighbour)            { r.note("admit %d", n[0].ID) }
func (r *rig) RequireProtocol(int)                         {}
func (r *rig) Protocols() map[roster.ID]int                { return nil }
func (r *rig) Roster(uint64) *roster.Roster                { return &roster.Roster{} }
func (r *rig) Stats() link.Stats                           { return link.Stats{} }

func (r *rig) Send(to roster.ID, frame []byte) {
	if r.driver.mu.TryLock() {
		r.driver.mu.Unlock()
		r.note("a client could sync now")
	}
	r.note("send %d %s", to, frame)
}

func (r *rig) Poll(handle func(link.Event)) {
	for _, e := range r.events {
		handle(e)
	}
	r.events = nil
}

func (r *rig) LinkUp(_ clock.Time, id roster.ID)   { r.note("up %d", id) }
func (r *rig) LinkDown(_ clock.Time, id roster.ID) { r.note("down %d", id) }
func (r *rig) List() *list.List                    { return r.list }
func (r *rig) Standing() peer.Standing             { return r.standing }
func (r *rig) Synced(err error)                    { r.durable, r.diskErr = r.durable+1, err }
func (r *rig) StartSync(clock.Time) bool           { return r.Tick(clock.Time{}).Sync }
func (r *rig) Durable() (peer.Mark, error)         { return r.durable, r.diskErr }

func (r *rig) AskTally(clock.Time, evidence.Item, uint64) (uint64, error) { return 5, nil }

func (r *rig) Receive(_ clock.Time, from roster.ID, frame []byte) error {
	r.note("receive %d %s", from, frame)
	return errors.New("malformed")
}

func (r *rig) Tick(clock.Time) (fx peer.Effects) {
	fx, r.effects = r.effects, fx
	return fx
}

func TestTickDeliversEventsThenPerformsEffects(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() {
			r.events = []link.Event{{Peer: 1, Kind: link.Up}, {Peer: 1, Kind: link.Frame, Frame: []byte("in")}, {Peer: 1, Kind: link.Down}}
			r.effects = peer.Effects{
				Frames: []peer.Frame{{To: 2, Bytes: []byte("out")}},
				Links:  &peer.Links{Self: 9, Key: sig.FromSeed([32]byte{9}), Neighbours: []peer.Neighbour{{ID: 2}}},
			}
		})
		r.mu.Lock()
		defer r.mu.Unlock()
		want := []string{"up 1", "receive 1 in", "down 1", "be 9", "admit 2", "send 2 out"}
		if !slices.Equal(r.transcript, want) {
			t.Errorf("got %q, want %q", r.transcript, want)
		}
		if n := r.driver.Counters()["malformed_frames"]; n != 1 {
			t.Errorf("counted %d malformed frames, want 1", n)
		}
	})
}

// A receipt's tick sends the last copies of its reports. A sync that a client began before that would call them saved.
func TestNoSyncBeginsBeforeATicksFramesHaveLeft(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.effects.Frames = []peer.Frame{{To: 2, Bytes: []byte("copies")}} })
		r.mu.Lock()
		defer r.mu.Unlock()
		if want := []string{"send 2 copies"}; !slices.Equal(r.transcript, want) {
			t.Errorf("got %q, want %q", r.transcript, want)
		}
	})
}

func TestTicksGoOnWhileARosterIsBeingWritten(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.effects.Rosters = []*roster.Roster{nil, nil} })
		r.tick(func() { r.effects.Frames = []peer.Frame{{To: 2, Bytes: []byte("out")}} })
		go func() {
			for range 2 {
				time.Sleep(time.Minute)
				r.disk <- nil
			}
		}()
		r.stop() // The node may start again at once, and must then find the rosters.
		r.mu.Lock()
		defer r.mu.Unlock()
		if want := []string{"send 2 out", "keep roster", "keep roster"}; !slices.Equal(r.transcript, want) {
			t.Errorf("got %q, want %q", r.transcript, want)
		}
	})
}

func TestAwaitDurable(t *testing.T) {
	for _, tc := range []struct {
		name       string
		mark       peer.Mark
		sync, want error
	}{
		{"synced", 1, nil, nil},
		{"sync failed", 1, errors.New("no space"), peer.ErrDisk},
		{"never synced", 2, nil, context.DeadlineExceeded},
	} {
		t.Run(tc.name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				done := make(chan error, 1)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				go func() { done <- r.driver.AwaitDurable(ctx, tc.mark) }()
				r.tick(func() { r.effects.Sync = true })
				before := r.driver.Counters()["ticks"]
				time.Sleep(10 * peer.TickEvery)
				if ticks := r.driver.Counters()["ticks"] - before; ticks != 10 || len(done) > 0 {
					t.Errorf("during a slow sync: %d ticks of 10, and %d early answers", ticks, len(done))
				}
				r.disk <- tc.sync
				if err := <-done; !errors.Is(err, tc.want) {
					t.Errorf("got %v, want %v", err, tc.want)
				}
			})
		})
	}
}

func TestAClientsSyncDoesNotWaitForATick(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.driver.With(func(clock.Time, peer.Machine) { r.effects.Sync = true })
		go func() { r.disk <- nil }()
		began := time.Now()
		if err := r.driver.AwaitDurable(t.Context(), 1); err != nil || time.Since(began) > 0 {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestOnACrowdedMachineOnlyACallThatFollowsASyncCausesOne(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.effects.SharesSyncs = true })
		for i, waits := range []bool{true, false} {
			r.driver.With(func(clock.Time, peer.Machine) { r.effects = peer.Effects{Sync: true, SharesSyncs: true} })
			go func() { r.disk <- nil }()
			began := time.Now()
			if err := r.driver.AwaitDurable(t.Context(), peer.Mark(i+1)); err != nil || time.Since(began) > 0 != waits {
				t.Errorf("call %d got %v after %v", i+1, err, time.Since(began))
			}
		}
	})
}

func TestReadersDoNotWaitForTheMachine(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.tick(func() { r.standing.Epoch = 3 })
		r.driver.With(func(clock.Time, peer.Machine) {
			r.driver.Changed()
			if s, _ := r.driver.Standing(); s.Epoch != 3 || r.driver.List().Len() != 0 {
				t.Errorf("standing is %+v", s)
			}
		})
	})
}

func TestFollowersWakeOnlyForNews(t *testing.T) {
	for _, tc := range []struct {
		name   string
		change func(*rig)
		wakes  bool
	}{
		{"nothing", func(*rig) {}, false},
		{"neighbours heard again", func(r *rig) { r.standing.HeardUntil *= 2 }, false},
		{"an entry", func(r *rig) { r.list.Add(list.Entry{Item: "x", Count: 1}) }, true},
		{"an epoch", func(r *rig) { r.standing.Epoch++ }, true},
		{"stale", func(r *rig) { r.standing.HeardUntil = 0 }, true},
	} {
		t.Run(tc.name, func(t *testing.T) {
			withRig(t, func(t *testing.T, r *rig) {
				r.tick(func() { r.standing = peer.Standing{Epoch: 1, HeardUntil: time.Hour, CurrentUntil: time.Hour} })
				changed, woke := r.driver.Changed(), false
				r.tick(func() { tc.change(r) })
				select {
				case <-changed:
					woke = true
				default:
				}
				if woke != tc.wakes {
					t.Errorf("woke = %v", woke)
				}
			})
		})
	}
}

func TestATallyDoesNotWaitForADiskThatFailsReads(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		time.AfterFunc(time.Second, func() { r.rereading.Store(true) })
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if tally, err := r.driver.Tally(ctx, "x", 1); err != nil || tally.Majority || tally.Epoch != 1 {
			t.Errorf("got %+v, %v", tally, err)
		}
	})
}

func TestTallyReachesItsAsker(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		time.AfterFunc(time.Second, func() {
			r.driver.With(func(clock.Time, peer.Machine) {
				r.effects.Tallies = []peer.Tally{{Question: 4, Count: 40}, {Question: 5, Count: 50}}
			})
		})
		if tally, err := r.driver.Tally(t.Context(), "x", 1); err != nil || tally.Count != 50 {
			t.Errorf("got %+v, %v", tally, err)
		}
	})
}

func TestAPanicInATickIsNotHeldUp(t *testing.T) {
	d := &driver{surroundings: surroundings{now: func() clock.Time { panic("a broken invariant") }}}
	ended := make(chan any, 1)
	go func() {
		defer func() { ended <- recover() }()
		d.run(t.Context(), time.Sleep)
	}()
	select {
	case failure := <-ended:
		if failure == nil {
			t.Error("the panic was swallowed")
		}
	case <-time.After(20 * time.Second):
		t.Error("the process would live on without ticks")
	}
}
