// Package traffic runs the background load of a test on real processes, and counts the checks made of its answers.
package traffic

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"
)

const (
	// A wave is more than this share of the serving peers stale at once.
	wave = 0.05
	// maxComplaints keeps one fault from burying the log.
	maxComplaints = 30
)

// Load is some work that goes on until Finish, or until its test ends.
type Load struct {
	// Ctx is done when the test has ended.
	Ctx context.Context

	t         *testing.T
	finishing chan struct{}
	running   sync.WaitGroup

	mu         sync.Mutex
	checked    map[string]int
	complaints int
}

// New returns a load with no work yet.
func New(t *testing.T) *Load {
	l := &Load{Ctx: t.Context(), t: t, finishing: make(chan struct{}), checked: map[string]int{}}
	t.Cleanup(l.running.Wait)
	return l
}

// Go starts work that Finish waits for.
func (l *Load) Go(do func()) { l.running.Go(do) }

// Every does something once in each period, until Finish.
func (l *Load) Every(period time.Duration, do func()) {
	l.Go(func() {
		for tick := time.Tick(period); ; {
			select {
			case <-tick:
				do()
			case <-l.finishing:
				return
			case <-l.Ctx.Done():
				return
			}
		}
	})
}

// Finish starts no more work, waits for the rest, and returns how many checks of each kind were made.
func (l *Load) Finish() map[string]int {
	close(l.finishing)
	l.running.Wait()
	l.t.Logf("checked %v; %d complaints", l.checked, l.complaints)
	return maps.Clone(l.checked)
}

// Expect counts a check of one kind, and fails the test unless it is ok. where says when and of whom it was made.
func (l *Load) Expect(kind, where string, ok bool, format string, args ...any) {
	if l.Ctx.Err() != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.checked[kind]++; ok {
		return
	}
	if l.complaints++; l.complaints <= maxComplaints {
		l.t.Errorf("%s, %s: %s", where, kind, fmt.Sprintf(format, args...))
	}
}

// ExpectNoWave checks that few of the serving peers are stale. stale has a line for each.
func (l *Load) ExpectNoWave(where string, stale []string, serving int) {
	few := float64(len(stale)) <= max(1, wave*float64(serving))
	l.Expect("current", where, few, "%d of %d are stale, such as %q", len(stale), serving, stale[:min(3, len(stale))])
}
