package remember

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
)

// A node lists an item, and is paused before its next poll. It wakes stale, the item expires, and many others are listed.
func TestAListingThatExpiresAsTheNodeWakesIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, l, stale := t.TempDir(), list.New(), new(atomic.Bool)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		startOf := func(epoch uint64) time.Time { return noon.Add(time.Duration(epoch-10) * time.Minute) }
		s := New(dir, DefaultBudgetBytes)
		go s.Follow(l, stale.Load, startOf, slog.New(slog.DiscardHandler))(ctx)
		synctest.Wait()
		stale.Store(true)
		l.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 1})
		time.Sleep(pollEvery * 3 / 2)
		l.Expire(4)
		for i := range 10_000 {
			l.Add(list.Entry{Item: item(1 + i), Count: 4, CountedIn: 7})
		}
		var saved atomic.Bool
		go func() { saved.Store(s.Save(ctx)) }()
		if time.Sleep(2 * pollEvery); saved.Load() {
			t.Error("the log may go while the note is held")
		}
		if stale.Store(false); recalled(s, 0, 1) != 1 {
			t.Error("as it becomes current, it denies the listing")
		}
		if time.Sleep(pollEvery); !saved.Load() || recalled(open(t, dir, DefaultBudgetBytes), 0, 1) != 1 {
			t.Errorf("the log may go: %v; the listing must then be on disk", saved.Load())
		}
	})
}

func TestABusyNodeKeepsItsLogAndWritesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, l := t.TempDir(), list.New()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		startOf := func(epoch uint64) time.Time { return noon.Add(time.Duration(epoch-10) * 20 * time.Second) }
		s := New(dir, DefaultBudgetBytes)
		s.Busy.Store(true)
		go s.Follow(l, func() bool { return false }, startOf, slog.New(slog.DiscardHandler))(ctx)
		l.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 1})
		began := time.Now()
		s.Save(ctx)
		if took := time.Since(began); took < time.Minute || took > 3*time.Minute+pollEvery || recalled(open(t, dir, DefaultBudgetBytes), 0, 1) != 1 {
			t.Errorf("the log may go after %v; the listing must then be on disk", took)
		}
	})
}

// A node fetches an entry in the last moment of its life.
func TestAListingThatExpiresBetweenTwoPollsIsRemembered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.member(9, DefaultBudgetBytes)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Minute + pollEvery/20)
		a.list.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 58})
		if a.list.Expire(59); known(s, 0, 1, a.startOf(58)) != 1 || !denies(s, -1) {
			t.Errorf("it denies the listing: %v; and what never was one: %v", denies(s, 0), denies(s, -1))
		}
	})
}

// A node returns just before an epoch ends. It fetches more entries than the list keeps changes of, and one expires before the next poll.
func TestAListingThatExpiresUnseenInABurstIsFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(9, DefaultBudgetBytes)
		time.Sleep(pollEvery / 2)
		s, stop := a.start()
		defer stop()
		time.Sleep(10 * time.Second)
		a.stale.Store(true)
		a.add(others, 0, 1, a.startOf(59))
		time.Sleep(time.Until(a.startOf(63)) - pollEvery/3)
		a.list.Add(list.Entry{Item: item(0), Count: 4, CountedIn: 59})
		for i := range 10_000 {
			a.list.Add(list.Entry{Item: item(1 + i), Count: 4, CountedIn: 61})
		}
		a.stale.Store(false)
		time.Sleep(pollEvery / 3)
		if a.list.Expire(60); denies(s, 0) {
			t.Error("as it expires, the node denies the listing")
		}
		if time.Sleep(10 * time.Second); known(s, 0, 1, a.startOf(59)) != 1 || !denies(s, -1) {
			t.Errorf("in the end it denies the listing: %v; and what never was one: %v", denies(s, 0), denies(s, -1))
		}
	})
}
