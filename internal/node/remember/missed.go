package remember

// A listing may come and lapse while a node is down or stale. This file notices when that may have been so,
// and has lookups admit it until a walk and a poll have brought what was missed.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// lookEvery is short, since lookups are in doubt from the moment that a node which was away is current. It holds while a node is stale or fetching.
	lookEvery = pollEvery / 10

	quickRetry = 5 * time.Second
	maxRetry   = time.Hour
	// restPerPage spaces the repeats of a fetch that took many. Each page costs a connection, and after a cut hundreds of nodes fetch together.
	restPerPage = 250 * time.Millisecond
)

// Ask has one member answer a query with [Store.Page]. It must check that the page is that member's.
type Ask func(ctx context.Context, query []byte) (page []byte, err error)

// Network is what a store needs in order to fetch what it has missed.
type Network struct {
	// Current returns the node's epoch, unless it is stale.
	Current func() (epoch uint64, ok bool)
	// Epoch, if set, returns that epoch alone, and reads no clock. Every search asks for it, and a message makes hundreds.
	Epoch func() uint64
	// Past returns that of the node's newest head.
	Past func() []rules.Ref
	// Draw returns Drawn other members at random, or all of them, and the size of the roster.
	Draw    func() (members []Ask, peers int)
	StartOf func(epoch uint64) time.Time
	// Unanswering returns the members whose last page failed to come.
	Unanswering func() []roster.ID
	// Tempo, if set, returns how many times slower the node's machine or neighbours need it to poll.
	Tempo func() float64

	budget *rate.Limiter
}

func (net *Network) noteOf(n rules.Note) note { return note{n.Hash, seconds(net.StartOf(n.CountedIn))} }

// gaps is what a store may have missed. Its mu guards it.
type gaps struct {
	// current is Network.Current, or nil for a store that fetches nothing. epoch is Network.Epoch.
	current func() (epoch uint64, ok bool)
	epoch   func() uint64
	// next is the first epoch whose listings the node would miss by stopping now.
	next uint64
	// doubt is why the list was in doubt when next last moved, and doubtedFrom what next was when that began, or 0.
	// What expires in a doubt is fetched as that ends: until then, lookups of such items are stale anyway.
	doubt       string
	doubtedFrom uint64
	// lost says that a file has been given up.
	lost bool
	// foundAt is when the last gap was found. walked is that of the last gap whose walk has ended, and filled the same if that decided all but its rumours.
	foundAt, walked, filled time.Time
	// saved is what walked was when the last flush that succeeded began.
	saved time.Time
	// refilled says that the store has had all on its disk since the start, and has lost no file since.
	refilled bool
	// rumours are those of that walk.
	rumours []uint64
	// uncovered are the live listings whose notes were retracted at some time, in order. No head may have led to them yet.
	uncovered   []uint64
	retractedAt time.Time
	// uncoveredFrom is the first epoch of those, or 0.
	uncoveredFrom uint64
}

// present returns the node's epoch, stale or not.
func (g *gaps) present() uint64 {
	if g.epoch != nil {
		return g.epoch()
	}
	epoch, _ := g.current()
	return epoch
}

// found says whether there is a new gap, for a node in some epoch whose list has some doubt.
func (g *gaps) found(epoch uint64, doubt string) bool {
	return g.lost || g.next+rules.Retain < epoch || doubt != g.doubt && g.first()+rules.Retain < epoch
}

// first returns the epoch with which a new gap would begin.
func (g *gaps) first() uint64 { return earliest(g.doubtedFrom, g.next) }

// pass is for a node that is current in an epoch, and whose store has all that its list has.
func (g *gaps) pass(epoch uint64, doubt string) {
	if g.doubt, g.doubtedFrom = doubt, g.first(); doubt == "" {
		g.doubtedFrom = 0
	}
	g.next = max(g.next, rules.Before(epoch, rules.Window))
}

// doubt returns why the list is in doubt, or "".
func (s *Store) doubt() string {
	if f := s.follower.Load(); f != nil {
		return f.list.Doubt().Why
	}
	return ""
}

// Lacks says whether an item may have a note that has yet to be fetched.
func (s *Store) Lacks(item evidence.Item, now time.Time) bool { return s.lacks(hashOf(item), now) }

func (s *Store) lacks(hash uint64, now time.Time) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hasNewGap() || s.gaps.mayHide(hash, now)
}

// mayHide is lacks, for the gaps that have been found.
func (g *gaps) mayHide(hash uint64, now time.Time) bool {
	_, rumoured := slices.BinarySearch(g.rumours, hash)
	_, uncovered := slices.BinarySearch(g.uncovered, hash)
	return uncovered || (g.filled.Before(g.foundAt) || rumoured) && now.Sub(g.foundAt) <= MaxAge
}

// hasNewGap says whether there is one that keepFetching has yet to find, and then wakes that. The caller holds mu.
func (s *Store) hasNewGap() bool {
	if s.gaps.current == nil {
		return false
	}
	found := s.gaps.found(s.gaps.present(), s.doubt())
	if found {
		s.look()
	}
	return found
}

// FetchMissed comes after Follow, and before any answer: from then on [Store.Search] admits what the store may lack.
// run fetches that, until its ctx is done.
func (s *Store) FetchMissed(net Network) (run func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	net = net.withBudget()
	s.net.Store(&net)
	s.gaps.current, s.gaps.epoch, s.gaps.next = net.Current, net.Epoch, max(1, s.lacksFrom)
	return func(ctx context.Context) {
		var mending sync.WaitGroup
		mending.Go(func() { s.keepMending(ctx, net) })
		s.keepFetching(ctx, net)
		mending.Wait()
	}
}

// keepMending fetches the summaries that the archive lacks, though no listing was missed. Nothing waits for that.
// The first walk goes through all of them, and each later one through those that are new.
func (s *Store) keepMending(ctx context.Context, net Network) {
	var mended rules.Ref
	epoch := net.StartOf(2).Sub(net.StartOf(1))
	for wait := quickRetry; sleep(ctx, wait); wait = min(2*wait, max(epoch, time.Minute)) {
		_, current := net.Current()
		past, w := net.Past(), walk{store: s, net: net, since: time.UnixMilli(mended.TimeMS).Add(-epoch)}
		settled := current && s.doubt() == "" && !s.walking()
		if settled && past != nil && (past[0] == mended || w.run(ctx, past)) {
			mended = past[0]
			s.moveTo(past, time.Now().Add(-(rules.Retain+2)*epoch), true) // A listing may be noted after its summary came.
		}
	}
}

// walking says whether the last gap's first walk has yet to end.
func (s *Store) walking() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.gaps.walked.Before(s.gaps.foundAt)
}

func (s *Store) keepFetching(ctx context.Context, net Network) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	var missed, asked uint64 // the first epoch of what has yet to be fetched, and of what is being fetched; or 0
	var retry time.Duration  // the pause after the last fetch, if that left something undecided
	var retryAt, askedAt, gap time.Time
	var pages atomic.Int64 // of the last fetch
	net.Draw = afterEachQuery(net.Draw, func(err error) {
		if err == nil {
			pages.Add(1)
		}
	})
	fetched, abandon := make(chan bool, 1), func() {}
	for calm := false; s.awaitLook(ctx, calm); {
		if len(fetched) > 0 {
			if <-fetched {
				retry = 0
			} else {
				retry = min(max(2*retry, pollEvery), maxRetry)
				if missed == 0 {
					// A fetch that costs little is soon made again, as the unheard may be back.
					rest := restPerPage*time.Duration(pages.Load()-Drawn/2) - time.Since(askedAt)
					retryAt = time.Now().Add(max(min(rest, maxRetry), min(retry, max(quickRetry, 20*time.Since(askedAt)))))
				}
				missed = earliest(asked, missed)
			}
			asked = 0
		}
		epoch, current := net.Current()
		doubt, level := s.doubt(), s.follower.Load().level()
		s.mu.Lock()
		g := &s.gaps
		if later, _ := net.Current(); current && later == epoch { // Or something may have expired before the store had it.
			if g.found(epoch, doubt) {
				missed, retryAt, g.foundAt = earliest(missed, g.first()), time.Time{}, time.Now()
				g.next, g.doubtedFrom = max(1, rules.Before(epoch, rules.Retain)), 0
			}
			if level {
				g.pass(epoch, doubt)
				g.refilled = g.refilled || doubt == "" && !g.saved.Before(g.foundAt)
			}
			if g.uncovered != nil && asked == 0 && doubt == "" && time.Since(g.retractedAt) > covered {
				g.rumours, missed = slices.Sorted(slices.Values(append(g.uncovered, g.rumours...))), earliest(missed, g.uncoveredFrom)
				g.uncovered, g.uncoveredFrom = nil, 0
			}
		}
		if g.lost {
			g.lost, g.refilled, missed, retryAt, g.foundAt = false, false, 1, time.Time{}, time.Now()
		}
		s.lacksFrom = earliest(earliest(asked, missed), earliest(g.first(), g.uncoveredFrom))
		isNew := g.foundAt != gap
		gap = g.foundAt
		s.mu.Unlock()
		if isNew && retry > 0 { // Mail waits for the new gap's fetch, and not for a repeated one.
			if retry = 0; asked != 0 {
				abandon()
				<-fetched
				missed, asked = earliest(asked, missed), 0
			}
		}
		if current && asked == 0 && missed != 0 && !time.Now().Before(retryAt) {
			asked, missed, askedAt = missed, 0, time.Now()
			pages.Store(0)
			found, since := gap, net.StartOf(max(1, asked-1))
			asking, cancel := context.WithCancel(ctx)
			abandon = cancel
			fetching.Go(func() {
				defer cancel()
				fetched <- s.fetch(asking, net, since, found)
			})
		}
		calm = current && doubt == "" && asked == 0
	}
}

// awaitLook says whether ctx outlasted the wait. A calm node looks only as it polls its list, since a timer would wake the whole process.
func (s *Store) awaitLook(ctx context.Context, calm bool) bool {
	if !calm {
		return sleep(ctx, lookEvery)
	}
	select {
	case <-s.looks:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (s *Store) look() {
	select {
	case s.looks <- struct{}{}:
	default:
	}
}

// earliest takes 0 for no epoch.
func earliest(a, b uint64) uint64 { return cmp.Or(min(a, b), a, b) }

// fetch notes what was listed since some time, and says whether all was decided.
func (s *Store) fetch(ctx context.Context, net Network, since, gap time.Time) (decided bool) {
	past, walked := net.Past(), make(chan bool, 1) // First, so that the list has all that it leads to.
	w := walk{store: s, net: net, since: since, forGap: true, awaited: s.follower.Load().awaited()}
	walking, end := context.WithTimeout(ctx, patience)
	go func() {
		defer end()
		walked <- w.run(ctx, past) && s.moveTo(past, time.Now(), true)
	}()
	told, polled := s.poll(ctx, net, since, walking.Done())
	if !<-walked || !polled {
		return false
	}
	w.blind, w.rumours = w.blind || told.blind, append(w.rumours, told.rumours...)
	slices.Sort(w.rumours)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gaps.walked, s.gaps.rumours = gap, w.rumours; !w.blind {
		s.gaps.filled = gap
	}
	select {
	case s.fetched <- struct{}{}: // The node is not ready until that is on disk.
	default:
	}
	return !w.blind && w.rumours == nil
}

// retrySoon waits a moment, if a fetch has only just begun. Members that come back together all ask at once, and so refuse some of each other's queries.
func retrySoon(ctx context.Context, began time.Time) bool {
	return time.Since(began) < quickRetry/2 && sleep(ctx, pollEvery/4)
}

// sleep says whether ctx outlasted it.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
