package remember

// A refill cannot go by the archive alone where that may be forged, or cannot be read. This file walks there from the node's head.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/rules"
)

// searches are the walks that one KeepRefilling has begun.
type searches struct {
	store   *Store
	running sync.WaitGroup
	// awaited counts those that have yet to come to an end once.
	awaited atomic.Int64
	// replaced has the volumes that one has been begun for.
	replaced []int64
}

// beginSearches begins with the times that are suspect already. For later ones, the retraction has everything walked.
func (s *Store) beginSearches(ctx context.Context) *searches {
	s.archive.mu.Lock()
	s.archive.reached = map[rules.Ref]bool{}
	s.archive.mu.Unlock()
	all := &searches{store: s}
	if forged := s.forgedSpan(); forged.until >= oldestKept() {
		all.begin(ctx, time.Unix(int64(forged.from), 0), nil)
	}
	return all
}

// replace fetches what some volumes should have, and says whether any is new to it. They are in ascending order.
func (all *searches) replace(ctx context.Context, faulty []int64) bool {
	faulty = lo.Without(faulty, all.replaced...)
	if len(faulty) == 0 {
		return false
	}
	all.replaced = slices.Concat(all.replaced, faulty)
	all.begin(ctx, time.UnixMilli(faulty[0]*volumeSpan.Milliseconds()), faulty)
	return true
}

// begin walks back to a time, and then has some volumes given again. It repeats that while unheard members may have more.
func (all *searches) begin(ctx context.Context, since time.Time, volumes []int64) {
	s, net := all.store, *all.store.net.Load()
	ended := sync.OnceFunc(func() { all.awaited.Add(-1) })
	all.awaited.Add(1)
	all.running.Go(func() {
		for rest := quickRetry; ctx.Err() == nil; {
			if _, current := net.Current(); !current {
				sleep(ctx, lookEvery)
				continue
			}
			w := walk{store: s, net: net, since: since, forGap: true, awaited: func(rules.Note) bool { return true }} // The store has its notes.
			w.run(ctx, net.Past())
			for _, number := range volumes {
				s.archive.noteFetched(number)
			}
			if ended(); !w.blind && w.rumours == nil {
				return
			}
			sleep(ctx, rest)
			rest = min(2*rest, maxRetry)
		}
	})
}

// noteReached has a summary given, though it is of a suspect time.
func (a *archive) noteReached(ref rules.Ref) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reached != nil {
		a.reached[ref], a.fetched[volumeOf(ref.TimeMS)] = true, time.Now()
	}
}

func (a *archive) takeReached(ref rules.Ref) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer delete(a.reached, ref)
	return a.reached[ref]
}
