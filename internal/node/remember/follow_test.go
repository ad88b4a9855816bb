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
