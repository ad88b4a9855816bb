package inlet

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (m machine) HasRoom(clock.Time, []evidence.Item) bool { return m.refusal != peer.ErrOverloaded }

// busy is an inlet whose peer has no room.
type busy struct {
	*Door
	node *fakeNode
	stop func()
}

func newBusy(t *testing.T, dir string) busy {
	in, n := newInlet()
	n.refusal, n.synced = peer.ErrOverloaded, make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	go in.Run(ctx)
	go in.KeepBacklog(ctx, dir, slog.New(slog.DiscardHandler))
	synctest.Wait()
	return busy{&Door{Inlet: in}, n, func() { cancel(); synctest.Wait() }}
}

// check says atOnce if the verdict needed no goroutine.
func (b busy) check(i int) (v Verdict, atOnce bool, err error) {
	b.Came = time.Now()
	told := make(chan struct{})
	var late Verdict
	var lateErr error
	v, err = b.Check(item(i), func() func(Verdict, error) {
		return func(v Verdict, err error) { late, lateErr = v, err; close(told) }
	})
	if !b.Settle() {
		return v, true, os.ErrInvalid
	}
	if err != ErrLater {
		return v, true, err
	}
	<-told
	return late, false, lateErr
}

func (b busy) relieve() []evidence.Item {
	b.node.With(func(clock.Time, peer.Machine) { b.node.refusal = nil })
	time.Sleep(5 * time.Second)
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	return slices.Clone(b.node.observed)
}

func TestChecksBeyondTheRateAreAnsweredAtOnceAndCountedAfterAKill(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, began := newBusy(t, dir), time.Now()
		var want []evidence.Item
		for i := 10; i < 110; i++ {
			if v, atOnce, err := b.check(i); err != nil || !v.Remembered || v.Uncounted || atOnce != (i > 10) {
				t.Fatalf("check %d: %+v, at once: %v, %v", i, v, atOnce, err)
			}
			want = append(want, item(i))
		}
		if waiting, dropped := b.Trouble(); waiting != len(want) || !dropped.IsZero() || time.Since(began) > 0 {
			t.Errorf("%d are waiting after %v, and one was dropped at %v", waiting, time.Since(began), dropped)
		}
		came := b.node.now.Wall
		b.stop()

		b = newBusy(t, dir)
		b.node.With(func(clock.Time, peer.Machine) { b.node.now.Wall = came.Add(time.Hour) })
		if got := b.relieve(); !slices.Equal(got, want) || !b.node.dated.Equal(came) {
			t.Errorf("the peer got %d of %d, dated %v and not %v", len(got), len(want), b.node.dated, came)
		}
		if waiting, _ := b.Trouble(); waiting != len(want) {
			t.Errorf("only %d are kept, though the peer's log is not synced", waiting)
		}
		close(b.node.synced)
		synctest.Wait()
		if files, _ := os.ReadDir(dir); len(files) > 0 || b.Counters()["port_sightings"] != uint64(len(want)) {
			t.Errorf("%d files are left: %v", len(files), b.Counters())
		}
	})
}

func TestASecondCopyGoesAheadOfTheBacklog(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		for _, i := range []int{10, 11, 12, 13, 12, 12} {
			b.check(i)
		}
		if waiting, _ := b.Trouble(); waiting != 4 {
			t.Errorf("four items take %d places", waiting)
		}
		if got := b.relieve(); len(got) == 0 || got[0] != item(12) {
			t.Errorf("the peer got %v", got)
		}
	})
}

func TestAVerdictSaysIfItsSightingIsNotKept(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "backlog")
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		os.WriteFile(dir, nil, 0o600)
		for i := 10; i < 13; i++ {
			if v, _, err := b.check(i); err != nil || !v.Uncounted || !v.Remembered {
				t.Errorf("check %d: %+v, %v", i, v, err)
			}
		}
		time.Sleep(time.Minute)
		if _, _, err := b.check(13); err != os.ErrInvalid {
			t.Errorf("an answer is sent though its write has failed: %v", err)
		}
		if _, dropped := b.Trouble(); dropped.IsZero() || b.Counters()["port_sightings_dropped"] != 4 {
			t.Errorf("the last was dropped at %v: %v", dropped, b.Counters())
		}
	})
}

func TestNoCheckIsBackloggedByAClockThatMayBeWrong(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		b.node.With(func(clock.Time, peer.Machine) { b.node.unsure = true })
		if v, _, err := b.check(10); err == nil {
			t.Errorf("it has the verdict %+v", v)
		}
	})
}

func TestTheBacklogOutlastsAFailedLog(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		b.check(10)
		b.node.With(func(clock.Time, peer.Machine) { b.node.refusal = peer.ErrDisk })
		time.Sleep(time.Hour)
		if waiting, _ := b.Trouble(); waiting != 1 {
			t.Errorf("%d are kept", waiting)
		}
	})
}

// The protocols' own tests have a stand-in for the door.
func TestACheckWithinTheRateWaitsForTheLog(t *testing.T) {
	for name, tc := range map[string]struct {
		set      func(*fakeNode)
		want     error
		waits    bool
		observed int
	}{
		"a hung disk":   {func(*fakeNode) {}, context.DeadlineExceeded, true, 1},
		"a good disk":   {func(n *fakeNode) { close(n.synced) }, nil, true, 1},
		"a failed disk": {func(n *fakeNode) { n.refusal = peer.ErrDisk }, peer.ErrDisk, true, 0},
		"a follower":    {func(n *fakeNode) { n.follows = true }, nil, true, 0},
		"a stale node":  {func(n *fakeNode) { n.now.Mono = time.Second }, nil, false, 1},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			b := newBusy(t, dir)
			b.node.refusal = nil
			tc.set(b.node)
			v, atOnce, err := b.check(10)
			if synctest.Wait(); err != tc.want || atOnce == tc.waits || len(b.node.observed) != tc.observed || v.Remembered != (err == nil && tc.waits) {
				t.Errorf("%s: %+v, at once: %v, %v; the peer got %v", name, v, atOnce, err, b.node.observed)
			}
			if _, atOnce, _ := b.check(10); name == "a good disk" && !atOnce {
				t.Error("a repeat waits")
			}
		})
	}
}

func TestAStaleNodeKeepsABurstInItsBacklog(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		b.node.With(func(clock.Time, peer.Machine) { b.node.standing = peer.Standing{} })
		const checks = maxQueued + 100
		for i := range checks {
			if v, atOnce, err := b.check(10 + i); v.Stale == "" || !atOnce || err != nil {
				t.Fatalf("check %d: %+v, at once: %v, %v", i, v, atOnce, err)
			}
			synctest.Wait()
		}
		if waiting, dropped := b.Trouble(); waiting != checks-1 || !dropped.IsZero() { // The first waits for the peer.
			t.Errorf("%d are waiting, and one was dropped at %v", waiting, dropped)
		}
	})
}

func TestAMemberThatWaitsToReturnAnswersChecksAndKeepsThem(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBusy(t, dir)
		b.node.With(func(clock.Time, peer.Machine) { b.node.refusal = peer.ErrNoEpoch })
		began := time.Now()
		if v, _, err := b.check(10); err != nil || !v.Remembered || v.Uncounted || time.Since(began) > 0 {
			t.Errorf("after %v it has %+v, %v", time.Since(began), v, err)
		}
		time.Sleep(time.Hour)
		if got := b.relieve(); !slices.Equal(got, []evidence.Item{item(10)}) {
			t.Errorf("the peer got %v", got)
		}
	})
}
