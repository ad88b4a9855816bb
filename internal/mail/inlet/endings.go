package inlet

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxUncutBytes of a fingerprint fit in one label of a DNS name.
const maxUncutBytes = 31

// endings has the listed and remembered items that need several labels, by their last bytes.
type endings struct {
	mu              sync.Mutex
	begun           bool
	cursor, awaited uint64
	// read is what the past's FetchedNames was when its names were last read, and behind asks that they be read again.
	read   atomic.Uint64
	behind chan struct{}
	items  map[evidence.Item]map[evidence.Item]bool
}

func ending(item evidence.Item) evidence.Item { return item[len(item)-evidence.MinFingerprintBytes:] }

// EndsAnother says whether an item's name in the DNS may be above that of a longer one that is certified, listed, or remembered by name.
func (in *Inlet) EndsAnother(item evidence.Item) bool {
	e := &in.endings
	if in.past.FetchedNames() != e.read.Load() {
		select {
		case e.behind <- struct{}{}:
		default:
		}
		return true
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	changes, next, ok := in.node.List().ChangesToRemember(e.cursor, math.MaxInt)
	if e.cursor = next; !ok || !e.begun {
		e.begun, changes = true, in.node.List().Page("", math.MaxInt)
	}
	for _, change := range changes {
		e.set(change.Item, true)
	}
	var held []evidence.Item
	held, e.awaited = in.node.List().Awaited(e.awaited)
	for _, item := range held {
		e.set(item, true)
	}
	for other := range e.items[ending(item)] {
		if len(other) > len(item) {
			return true
		}
	}
	return false
}

// followNames learns of listings that no question has met, and forgets what the node has. No listing is as short as an epoch.
func (in *Inlet) followNames(ctx context.Context) {
	epochs := time.NewTicker(in.genesis.Epoch)
	defer epochs.Stop()
	for from := uint64(0); ; {
		fetched := in.past.FetchedNames()
		from = in.readNames(from)
		in.endings.read.Store(fetched)
		select {
		case <-in.endings.behind:
		case <-epochs.C:
			in.forgetEndings()
		case <-ctx.Done():
			return
		}
	}
}

// readNames returns the part at which to go on: the last, or one that could not be read.
func (in *Inlet) readNames(from uint64) uint64 {
	for {
		names, _, next, err := in.past.Names(from)
		in.endings.setAll(names, true)
		if next == 0 || err != nil {
			return from
		}
		from = next
	}
}

func (in *Inlet) forgetEndings() {
	var all []evidence.Item
	in.endings.mu.Lock()
	for _, items := range in.endings.items {
		all = slices.AppendSeq(all, maps.Keys(items))
	}
	in.endings.mu.Unlock()
	in.endings.setAll(slices.DeleteFunc(all, func(item evidence.Item) bool {
		_, listed := in.node.List().Certified(item)
		_, remembered, whole := in.past.Search(item, time.Now())
		return listed || remembered || !whole
	}), false)
}

func (e *endings) setAll(items []evidence.Item, listed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, item := range items {
		e.set(item, listed)
	}
}

func (e *endings) set(item evidence.Item, listed bool) {
	if len(item.Fingerprint()) <= maxUncutBytes {
		return
	}
	end := ending(item)
	if e.items[end] == nil {
		e.items[end] = map[evidence.Item]bool{}
	}
	if e.items[end][item] = true; !listed {
		delete(e.items[end], item)
	}
	if len(e.items[end]) == 0 {
		delete(e.items, end)
	}
}
