package inlet

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// fakeNode is both the node and its machine.
type fakeNode struct {
	peer.Machine
	list *list.List

	mu       sync.Mutex
	standing peer.Standing
	now      clock.Time
	unsure   bool
	refusal  error
	// follows has it discard sightings, as a follower does.
	follows  bool
	observed []evidence.Item
	// dated is the time that the last of those was given.
	dated   time.Time
	names   []evidence.Item
	fetched uint64
	// synced is closed once the disk has all that was observed.
	synced chan struct{}
}

func (m machine) Appended() peer.Mark { return peer.Mark(len(m.observed)) }

func (n *fakeNode) AwaitDurable(ctx context.Context, mark peer.Mark) error {
	if mark == 0 {
		return nil
	}
	select {
	case <-n.synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type machine struct{ *fakeNode }

func (m machine) Standing() peer.Standing { return m.standing }

func (m machine) Screen(clock.Time, []evidence.Item, int) error { return nil }

func (m machine) SureOfClock(clock.Time) bool { return !m.unsure }

func (m machine) ObserveLate(now clock.Time, item evidence.Item, proof []byte, waited time.Duration) (uint64, error) {
	if m.refusal != nil || m.follows {
		return 0, m.refusal
	}
	m.observed, m.dated = append(m.observed, item), now.Wall.Add(-waited)
	return 1, nil
}

func (n *fakeNode) Standing() (peer.Standing, clock.Time) { return n.standing, n.now }
func (n *fakeNode) List() *list.List                      { return n.list }

func (n *fakeNode) With(use func(clock.Time, peer.Machine)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	use(n.now, machine{n})
}

func item(i int) evidence.Item {
	item, _ := evidence.NewItem(evidence.Claim, binary.BigEndian.AppendUint64(make([]byte, 12), uint64(i)))
	return item
}

func (n *fakeNode) Allowed(fingerprint []byte) bool {
	return slices.Equal(fingerprint, item(2).Fingerprint()) || slices.Equal(fingerprint, item(4).Fingerprint())
}

// Search has every item but the first, and cannot tell of the sixth.
func (n *fakeNode) Search(i evidence.Item, _ time.Time) (age time.Duration, ok, whole bool) {
	if i == item(0) || i == item(5) {
		return 0, false, i == item(0)
	}
	return time.Hour, true, true
}

func (n *fakeNode) FetchedNames() uint64 { return n.fetched }

func (n *fakeNode) Keep(evidence.Item) {}

func newInlet() (*Inlet, *fakeNode) {
	g := &genesis.Genesis{Start: time.Unix(1e9, 0), Epoch: time.Minute}
	n := &fakeNode{list: list.New(), now: clock.Time{Wall: g.Start}, standing: peer.Standing{Epoch: 7}}
	return New(g, n, n), n
}

func TestVerdicts(t *testing.T) {
	in, n := newInlet()
	n.list.Add(list.Entry{Item: item(1), Count: 9, CountedIn: 6}, list.Entry{Item: item(2), Count: 9, CountedIn: 6})
	for i, want := range []Verdict{
		{Epoch: 7}, {Epoch: 7, Count: 9, CountedIn: 6}, {Epoch: 7, Allowed: true},
		{Epoch: 7, Remembered: true, Age: time.Hour}, {Epoch: 7, Allowed: true},
	} {
		if got := in.Look(item(i)); got != want {
			t.Errorf("item %d: %+v, want %+v", i, got, want)
		}
	}
	n.List().SetDoubt(list.Doubt{Why: "a jury is not at work", Of: func(evidence.Item) bool { return true }})
	if listed, unlisted := in.Look(item(1)), in.Look(item(99)); listed.Count == 0 || unlisted.Stale == "" {
		t.Errorf("a node in doubt said %+v and %+v", listed, unlisted)
	}
	n.now.Mono = time.Second
	if got := in.Look(item(1)); got.Stale == "" || got.Count != 0 {
		t.Errorf("a stale node said %+v", got)
	}
}

func TestAnItemIsNotDeniedWhilePastListingsCannotBeRead(t *testing.T) {
	in, n := newInlet()
	if got := in.Look(item(5)); got.Stale == "" {
		t.Errorf("got %+v, which says that it was never listed", got)
	}
	if n.list.Add(list.Entry{Item: item(5), Count: 9, CountedIn: 6}); in.Look(item(5)).Count != 9 {
		t.Error("a listed item needs no disk")
	}
}

func TestASightingIsPassedOnOnceAnEpoch(t *testing.T) {
	in, n := newInlet()
	for _, i := range []int{1, 1, 2, 1} {
		in.Sight(item(i), 0)
		in.handOver()
	}
	n.now.Wall = n.now.Wall.Add(time.Minute)
	in.Sight(item(1), 0)
	in.handOver()
	if want := []evidence.Item{item(1), item(2), item(1)}; !slices.Equal(n.observed, want) {
		t.Errorf("observed %v, want %v", n.observed, want)
	}
}

func TestSightingsWaitForThePeerAndTheExcessIsCounted(t *testing.T) {
	for _, refusal := range []error{peer.ErrOverloaded, peer.ErrNoEpoch} {
		synctest.Test(t, func(t *testing.T) {
			in, n := newInlet()
			n.refusal = refusal
			go in.Run(t.Context())
			for i := range maxQueued + 3 {
				if room := in.Sight(item(i), 0); room != (i < maxQueued) {
					t.Fatalf("sighting %d: room is %v", i, room)
				}
			}
			time.Sleep(time.Second)
			n.With(func(clock.Time, peer.Machine) { n.refusal = nil })
			time.Sleep(time.Second)
			in.Sight(item(maxQueued), 0) // It was dropped, so this is no repeat.
			synctest.Wait()
			if c := in.Counters(); c["port_sightings"] != maxQueued+1 || c["port_sightings_dropped"] != 3 {
				t.Errorf("after %v: %v", refusal, c)
			}
		})
	}
}

// The peer can date only those that it has been given.
func TestEverySightingReachesAPeerWhoseClockIsWrong(t *testing.T) {
	in, n := newInlet()
	n.refusal = peer.ErrHeld
	in.Sight(item(1), 0)
	in.Sight(item(2), 0)
	saved := make(chan error)
	if err := in.Save([]evidence.Item{item(3)}, 0, func(err error) { saved <- err }); err != nil {
		t.Fatal(err)
	}
	if !in.handOver() || in.Counters()["port_sightings"] != 3 {
		t.Fatalf("some are left: %v", in.Counters())
	}
	if err := <-saved; err == nil {
		t.Error("one that is not on disk is called saved")
	}
}

func TestASightingWithNoDateIsKeptAndNotCalledSaved(t *testing.T) {
	in, n := newInlet()
	n.unsure = true
	saved := make(chan error)
	if err := in.Save([]evidence.Item{item(1), item(2)}, 0, func(err error) { saved <- err }); err != nil {
		t.Fatal(err)
	}
	if !in.handOver() || len(n.observed) != 2 {
		t.Fatalf("the peer was given %v", n.observed)
	}
	if err := <-saved; err != peer.ErrUndated {
		t.Errorf("the outcome is %v", err)
	}
}

func TestAFailedDiskDropsSightings(t *testing.T) {
	in, n := newInlet()
	n.refusal = peer.ErrDisk
	in.Sight(item(1), 0)
	if !in.handOver() || in.Counters()["port_sightings_dropped"] != 1 {
		t.Errorf("counters: %v", in.Counters())
	}
}

func TestStoppingEmptiesTheQueue(t *testing.T) {
	in, n := newInlet()
	in.Sight(item(1), 0)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if in.Run(stopped); len(n.observed) != 1 {
		t.Errorf("observed %v", n.observed)
	}
}

func TestASaveSucceedsOnlyOnceItIsOnDisk(t *testing.T) {
	for name, tc := range map[string]struct {
		refusal, want error
		syncs         bool
	}{
		"a slow disk":   {syncs: true},
		"a hung disk":   {want: context.DeadlineExceeded},
		"a failed disk": {peer.ErrDisk, peer.ErrDisk, true},
		"a busy peer":   {peer.ErrOverloaded, context.DeadlineExceeded, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			in, n := newInlet()
			n.refusal, n.synced = tc.refusal, make(chan struct{})
			go in.Run(t.Context())
			in.Sight(item(1), 0) // A repeat must wait too.
			done := make(chan error, 1)
			in.Save([]evidence.Item{item(1)}, 0, func(err error) { done <- err })
			if time.Sleep(time.Second); tc.want == nil && len(done) > 0 {
				t.Errorf("%s: it did not wait", name)
			}
			if tc.syncs {
				close(n.synced)
			}
			if err := <-done; err != tc.want {
				t.Errorf("%s: got %v, want %v", name, err, tc.want)
			}
		})
	}
}

// The Pyzor port reads each request into the slice of the last.
func TestASaveVouchesOnlyForTheItemsThatItWasGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, n := newInlet()
		n.synced = make(chan struct{})
		go in.Run(t.Context())
		items, done := []evidence.Item{item(1)}, make(chan error)
		in.Save(items, 0, func(err error) { done <- err })
		items[0] = item(3)
		close(n.synced)
		first := <-done
		in.Save(items, 0, func(err error) { done <- err })
		if second := <-done; first != nil || second != nil || !slices.Contains(n.observed, item(3)) {
			t.Errorf("the saves say %v and %v, and the peer has %q", first, second, n.observed)
		}
	})
}

func TestAFollowerSaysThatItSavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, n := newInlet()
		n.follows = true
		go in.Run(t.Context())
		done := make(chan error, 1)
		in.Save([]evidence.Item{item(1)}, 0, func(err error) { done <- err })
		if err := <-done; err != ErrNotMember {
			t.Errorf("it discarded the sighting, and said %v", err)
		}
	})
}

func TestOnlySoManySavesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, _ := newInlet()
		for range 2 {
			for i := range maxSaves + 1 {
				if err := in.Save([]evidence.Item{item(i)}, 0, func(error) {}); (err == nil) != (i < maxSaves) {
					t.Fatalf("save %d: %v", i, err)
				}
			}
			time.Sleep(2 * savePatience)
		}
	})
}

func TestASightingThatWaitsOutAWrongClockIsNotCountedEpochsLater(t *testing.T) {
	in, n := newInlet()
	n.refusal = peer.ErrNoEpoch
	in.Sight(item(1), 0)
	in.handOver()
	n.now = n.now.Add(time.Hour)
	in.Sight(item(2), 0)
	n.now, n.refusal = n.now.Add(time.Second), nil
	if in.handOver(); !slices.Equal(n.observed, []evidence.Item{item(2)}) {
		t.Errorf("observed %v, want only %v", n.observed, item(2))
	}
}

func TestASightingThatWaitsIsClaimedInTheEpochInWhichItCame(t *testing.T) {
	in, n := newInlet()
	n.now.Wall, n.refusal = in.genesis.StartOf(4).Add(-time.Second), peer.ErrOverloaded
	in.Sight(item(1), 0)
	in.handOver()
	n.now, n.refusal = n.now.Add(2*time.Second), nil
	if in.handOver(); len(n.observed) != 1 {
		t.Fatal("a sighting that waited for two seconds was dropped")
	}
	if epoch := in.genesis.EpochAt(n.dated); epoch != 3 {
		t.Errorf("it came in epoch 3, and is claimed in epoch %d", epoch)
	}
}

func TestASightingThatWaitedInTheSocketIsClaimedInTheEpochInWhichItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, n := newInlet()
		n.now.Wall = in.genesis.StartOf(4).Add(time.Second)
		late, prompt := &Door{Inlet: in, Came: time.Now().Add(-2 * time.Second)}, &Door{Inlet: in, Came: time.Now()}
		for i, step := range []struct {
			take  func()
			epoch uint64
		}{
			{func() { late.Sight(item(1)) }, 3},
			{func() { prompt.Sight(item(1)) }, 4}, // It is no repeat.
			{func() { late.Save([]evidence.Item{item(2)}, func(error) {}) }, 3},
		} {
			step.take()
			if in.handOver(); in.genesis.EpochAt(n.dated) != step.epoch {
				t.Errorf("sighting %d came in epoch %d, and is claimed in epoch %d", i, step.epoch, in.genesis.EpochAt(n.dated))
			}
		}
		time.Sleep(savePatience)
	})
}

// forgetful remembers nothing.
type forgetful struct{ *fakeNode }

func (forgetful) Search(evidence.Item, time.Time) (age time.Duration, ok, whole bool) {
	return 0, false, true
}

func TestAnItemIsAllowedThoughItIsNotListed(t *testing.T) {
	in, n := newInlet()
	if in.past = (forgetful{n}); !in.Look(item(2)).Allowed {
		t.Error("it is not")
	}
}

func TestAnItemEndsALongerOneOnceThatIsListed(t *testing.T) {
	in, n := newInlet()
	for i := range 2 {
		if in.EndsAnother(item(i)) {
			t.Errorf("item %d does too soon", i)
		}
		long, _ := evidence.NewItem(evidence.Claim, append(make([]byte, 12), item(i).Fingerprint()...))
		if n.list.Add(list.Entry{Item: long, Count: 9, CountedIn: 6}); !in.EndsAnother(item(i)) || in.EndsAnother(long) {
			t.Errorf("item %d does not, or the longer one ends itself", i)
		}
	}
}

func TestAnItemEndsALongerOneThatIsRemembered(t *testing.T) {
	in, n := newInlet()
	long, _ := evidence.NewItem(evidence.Claim, append(make([]byte, 12), item(0).Fingerprint()...))
	n.list.Add(list.Entry{Item: long, Count: 9, CountedIn: 6})
	if !in.EndsAnother(item(0)) {
		t.Fatal("setting up: it does not end the live listing")
	}
	if n.list.Expire(7); in.Look(long).Remembered && !in.EndsAnother(item(0)) {
		t.Error("the longer item is still a hit, and the name above it does not exist")
	}
}

func TestARepeatOfWhatIsOnDiskNeedsNoRoomInItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, n := newInlet()
		n.synced = make(chan struct{})
		close(n.synced)
		done := make(chan error, 1)
		repeat := func() error { return in.Save([]evidence.Item{item(0)}, 0, func(err error) { done <- err }) }
		repeat()
		in.handOver()
		<-done
		for i := range maxSaves {
			in.Save([]evidence.Item{item(i + 1)}, 0, func(error) {})
		}
		if err := repeat(); err != nil || <-done != nil {
			t.Errorf("in a flood: %v", err)
		}
		if n.now = n.now.Add(time.Minute); repeat() != ErrFull {
			t.Error("in the next epoch it is still taken for saved")
		}
		time.Sleep(savePatience)
	})
}

func (n *fakeNode) Names(uint64) (popular, reported []evidence.Item, next uint64, err error) {
	return n.names, nil, 0, nil
}

func TestAnItemEndsALongerOneFromBeforeTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, n := newInlet()
		long, _ := evidence.NewItem(evidence.Claim, append(make([]byte, 12), item(0).Fingerprint()...))
		n.names = append(n.names, long)
		go in.Run(t.Context())
		if synctest.Wait(); !in.EndsAnother(item(0)) {
			t.Error("the longer item is a hit, and the name above it does not exist")
		}
	})
}

func TestAnItemEndsALongerOneFromWhenThatIsFetchedOrCertified(t *testing.T) {
	long, _ := evidence.NewItem(evidence.Claim, append(make([]byte, 12), item(0).Fingerprint()...))
	for name, learn := range map[string]func(*fakeNode){
		"fetched":   func(n *fakeNode) { n.names, n.fetched = append(n.names, long), 1 },
		"certified": func(n *fakeNode) { n.list.Hold(list.Entry{Item: long, Count: 9, CountedIn: 7}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			in, n := newInlet()
			go in.Run(t.Context())
			synctest.Wait()
			learn(n)
			atOnce := in.EndsAnother(item(0))
			if synctest.Wait(); !atOnce || !in.EndsAnother(item(0)) || in.EndsAnother(item(1)) {
				t.Errorf("%s: the name above it exists at once: %v, and later: %v; another does: %v", name, atOnce, in.EndsAnother(item(0)), in.EndsAnother(item(1)))
			}
		})
	}
}

func TestWhatWasPopularIsStillAHitWhileCountingIsBehind(t *testing.T) {
	in, n := newInlet()
	n.list.Add(list.Entry{Item: item(0), Count: 9, CountedIn: 1})
	n.standing.Behind = true
	stale := Verdict{Epoch: 7, Stale: "counting is behind"}
	for i, want := range map[int]Verdict{0: {Epoch: 7, Remembered: true}, 2: {Epoch: 7, Allowed: true}, 3: {Epoch: 7, Remembered: true, Age: time.Hour}, 5: stale} {
		if got := in.Look(item(i)); got != want {
			t.Errorf("item %d: %+v, want %+v", i, got, want)
		}
	}
}
