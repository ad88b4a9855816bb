package remember

// A listing may come and lapse while a node is down or stale, and its certificate is then kept nowhere.
// So the node asks members at random, and believes a note that more of them give than can be lying.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// Witnesses is how many members are asked. While a third of the roster lie, most of them do under once in a million.
	// So liars can neither plant a note nor hide one.
	Witnesses       = 199
	enoughWitnesses = Witnesses/2 + 1

	// The hashes are judged in so many equal parts, so that a part of the fullest store is little more than a page.
	parts = 1 << 10
	// A witness has patience for all its pages together, and more for each note that is believed, which no liar can bring about.
	// It is given up when that is spent, or when it has more than maxHeld notes waiting.
	patience        = 15 * time.Second
	patiencePerNote = time.Millisecond
	maxHeld         = 3 * pageNotes
	// It has credit for bytes in the same way, since all witnesses wait for what any of them sends.
	credit        = (maxHeld + pageNotes) * noteBytes
	creditPerNote = 2 * noteBytes

	// maxDoubt is for how long mail waits for the unheard, once half of the witnesses have answered. A quiet network's fetch takes less, with a member silent.
	maxDoubt = 2 * patience
	// maxNamed bounds the undecided hashes that are kept. A part whose own do not fit stays in doubt as a whole.
	maxNamed = 1 << 20
	// lookEvery is short, since lookups are in doubt from the moment that a node which was away is current.
	lookEvery = pollEvery / 10

	askedAtOnce         = 8
	fetchBytesPerSecond = 128 << 10
	// queryBytes is what a query counts for besides its page.
	queryBytes = 1 << 10
	quickRetry = 5 * time.Second
	maxRetry   = time.Hour
)

// Ask has one member answer a query with [Store.Page]. It must check that the page is that member's.
type Ask func(ctx context.Context, query []byte) (page []byte, err error)

// Network is what a store needs in order to fetch what it has missed.
type Network struct {
	// Current returns the node's epoch, unless it is stale.
	Current func() (epoch uint64, ok bool)
	// Draw returns Witnesses other members at random, or all of them, and the size of the roster.
	Draw    func() (members []Ask, peers int)
	StartOf func(epoch uint64) time.Time
}

// gaps is what a store may have missed. Its mu guards it.
type gaps struct {
	// current is Network.Current, or nil for a store that fetches nothing.
	current func() (epoch uint64, ok bool)
	// next is the first epoch whose listings the node would miss by stopping now.
	next uint64
	// doubt is why the list was in doubt when next last moved, and doubtedFrom what next was when that began, or 0.
	// What expires in a doubt is fetched as that ends: until then, lookups of such items are stale anyway.
	doubt       string
	doubtedFrom uint64
	// lost says that a file has been given up.
	lost bool
	// foundAt is when the last gap was found.
	foundAt time.Time
	parts   [parts]progress
	named   int // in all parts
}

// progress is how far the fetches have come in one part of the hashes.
type progress struct {
	// filled is the last gap in which all was decided, and heard the last for which half of the witnesses answered.
	filled, heard time.Time
	// named has, in order, the hashes that some of those gave, and that the unheard could yet decide.
	named []uint64
}

func (g *gaps) noteHeard(part uint64, gap time.Time, named []uint64) {
	p := &g.parts[part]
	if all := g.named - len(p.named) + len(named); all <= maxNamed {
		g.named, p.heard, p.named = all, gap, named
	}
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

// Lacks says whether an item may have a note that has yet to be fetched. It must be asked before [Store.Search].
// Liars and strangers can keep that so for a week, so no mail must depend on it.
func (s *Store) Lacks(item evidence.Item, now time.Time) bool {
	possibly, _ := s.lacks(hashOf(item), now)
	return possibly
}

// lacks says possibly until the hash's part is decided. Mail goes by likely, which ends sooner if half of the witnesses
// have answered, and none of them gave that hash. To keep all mail stale, liars must then silence as many as would stop the network.
func (s *Store) lacks(hash uint64, now time.Time) (possibly, likely bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	g := &s.gaps
	if g.current == nil {
		return false, false
	}
	if epoch, _ := g.current(); g.found(epoch, s.doubt()) {
		return true, true
	}
	p, age := &g.parts[hash/partWidth], now.Sub(g.foundAt)
	_, named := slices.BinarySearch(p.named, hash)
	possibly = p.filled.Before(g.foundAt) && age <= MaxAge
	return possibly, possibly && (p.heard.Before(g.foundAt) || named || age <= maxDoubt)
}

// FetchMissed comes after Follow, and before any answer: from then on [Store.Search] admits what the store may lack.
// run fetches that, until its ctx is done.
func (s *Store) FetchMissed(net Network) (run func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gaps.current, s.gaps.next = net.Current, max(1, s.lacksFrom)
	return func(ctx context.Context) { s.keepFetching(ctx, net) }
}

func (s *Store) keepFetching(ctx context.Context, net Network) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	var missed, asked uint64 // the first epoch of what has yet to be fetched, and of what is being fetched; or 0
	var retry time.Duration  // the pause after the last fetch, if that left something undecided
	var retryAt, askedAt, gap time.Time
	fetched, abandon := make(chan bool, 1), func() {}
	for sleep(ctx, lookEvery) {
		if len(fetched) > 0 {
			if <-fetched {
				retry = 0
			} else {
				retry = min(max(2*retry, pollEvery), maxRetry)
				if missed == 0 {
					// A fetch that costs little is soon made again, as the unheard may be back.
					retryAt = time.Now().Add(min(retry, max(quickRetry, 20*time.Since(askedAt))))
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
			}
		}
		if g.lost {
			g.lost, missed, retryAt, g.foundAt = false, 1, time.Time{}, time.Now()
		}
		s.lacksFrom = earliest(earliest(asked, missed), g.first())
		isNew := g.foundAt != gap
		gap = g.foundAt
		s.mu.Unlock()
		if isNew && retry > 0 { // Mail waits for the new gap's fetch, and a repeated one may allow liars an hour.
			if retry = 0; asked != 0 {
				abandon()
				<-fetched
				missed, asked = earliest(asked, missed), 0
			}
		}
		if asked == 0 && missed != 0 && !time.Now().Before(retryAt) {
			asked, missed, askedAt = missed, 0, time.Now()
			found := gap
			since, allowed := max(net.StartOf(max(1, asked-1)).Unix(), time.Now().Add(-MaxAge).Unix()), patience+retry
			asking, cancel := context.WithCancel(ctx)
			abandon = cancel
			fetching.Go(func() {
				defer cancel()
				fetched <- s.fetch(asking, net, uint32(since), found, allowed)
			})
		}
	}
}

// earliest takes 0 for no epoch.
func earliest(a, b uint64) uint64 { return cmp.Or(min(a, b), a, b) }

// fetch goes once through the hashes, and notes what was listed since some time. It draws other witnesses whenever too few are left.
// It says whether all was decided: whether those that went unheard could not have made it believe any more.
// In each part of which that is so, it has filled the gap.
func (s *Store) fetch(ctx context.Context, net Network, since uint32, gap time.Time, allowed time.Duration) (decided bool) {
	part, decided := uint64(0), true
	for retry := pollEvery; ; {
		began := time.Now()
		members, peers := net.Draw()
		enough, witnesses := min(peers/3+1, enoughWitnesses), make([]*witness, len(members))
		pace := rate.NewLimiter(fetchBytesPerSecond, 2*pageNotes*noteBytes)
		for i, ask := range members {
			witnesses[i] = &witness{ask: ask, since: since, from: part * partWidth, pace: pace, left: allowed + retry, credit: credit}
		}
		for first := part; part < parts; part++ {
			last := part*partWidth + (partWidth - 1)
			hadHalf := part > first && 2*len(witnesses) >= len(members)
			witnesses = hear(ctx, witnesses, last)
			unheard := len(members) - len(witnesses)
			if unheard > len(witnesses) && (len(witnesses) < enough || hadHalf) {
				break
			}
			for s.crowded() && sleep(ctx, pollEvery) { // Follow makes room.
			}
			notes, named := agreed(witnesses, last, enough, unheard)
			for _, n := range notes {
				s.note(n)
			}
			s.mu.Lock()
			if unheard <= len(witnesses) {
				s.gaps.noteHeard(part, gap, named)
			}
			if unheard < enough && len(named) == 0 {
				s.gaps.parts[part].filled = gap
			} else {
				decided = false
			}
			s.mu.Unlock()
			for _, w := range witnesses {
				w.left += time.Duration(len(notes)) * patiencePerNote
				w.credit += len(notes) * creditPerNote
			}
		}
		retry = min(retry+min(retry, time.Since(began)), maxRetry) // Witnesses that refused at once need no more patience.
		if part == parts || !sleep(ctx, quickRetry/2) {
			return part == parts && decided
		}
	}
}

const partWidth = math.MaxUint64/parts + 1

// A witness is a member whose notes have come up to some hash.
type witness struct {
	ask   Ask
	pace  *rate.Limiter
	since uint32

	left          time.Duration // of its patience
	credit        int           // bytes
	held          []note
	from          uint64 // the first hash that has not come
	ended, failed bool
}

// hear has the witnesses' notes come up to a hash, and returns those that gave them.
func hear(ctx context.Context, witnesses []*witness, last uint64) []*witness {
	var asking sync.WaitGroup
	lines := make(chan struct{}, askedAtOnce)
	for _, w := range witnesses {
		if w.lacks(last) {
			lines <- struct{}{}
			asking.Go(func() {
				w.failed = w.read(ctx, last) != nil
				<-lines
			})
		}
	}
	asking.Wait()
	return slices.DeleteFunc(witnesses, func(w *witness) bool { return w.failed })
}

func (w *witness) lacks(last uint64) bool { return !w.ended && w.from <= last }

func (w *witness) read(ctx context.Context, last uint64) error {
	const maxPages = 8 // An honest one needs three at most.
	for pages := 0; w.lacks(last); pages++ {
		began := time.Now()
		asking, cancel := context.WithTimeout(ctx, min(w.left, patience))
		page, err := w.ask(asking, query(w.since, w.from))
		cancel()
		if w.left -= time.Since(began); err != nil {
			return err
		}
		notes, upTo, err := readPage(page, w.from)
		w.held, w.credit = append(w.held, notes...), w.credit-queryBytes-len(page)
		if err != nil || pages == maxPages || len(w.held) > maxHeld || w.credit < 0 {
			return errPage
		}
		w.from, w.ended = upTo+1, upTo == math.MaxUint64
		if err := w.pace.WaitN(ctx, queryBytes+len(page)); err != nil {
			return err
		}
	}
	return nil
}

// agreed takes the witnesses' notes up to a hash, and returns those that enough of them gave.
// Each has the latest time that so many bear out, so liars can make it no later than it was.
// named has the hashes of the others that would have enough with the unheard.
func agreed(witnesses []*witness, last uint64, enough, unheard int) (notes []note, named []uint64) {
	var all []note
	for _, w := range witnesses {
		for len(w.held) > 0 && w.held[0].hash <= last {
			all, w.held = append(all, w.held[0]), w.held[1:]
		}
	}
	slices.SortFunc(all, func(a, b note) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(b.at, a.at)) })
	given := 0
	for i, n := range all {
		if given++; given == enough {
			notes = append(notes, n)
		}
		if i+1 == len(all) || all[i+1].hash != n.hash {
			if given < enough && given+unheard >= enough {
				named = append(named, n.hash)
			}
			given = 0
		}
	}
	return notes, named
}

// sleep says whether ctx outlasted it.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
