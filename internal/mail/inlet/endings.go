package inlet

import (
	"math"
	"sync"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// maxUncutBytes of a fingerprint fit in one label of a DNS name.
const maxUncutBytes = 31

// endings has the listed items that need several labels, by their last bytes.
type endings struct {
	mu     sync.Mutex
	cursor uint64
	items  map[evidence.Item]map[evidence.Item]bool
}

func ending(item evidence.Item) evidence.Item { return item[len(item)-evidence.MinFingerprintBytes:] }

// EndsAnother says whether an item's name in the DNS may be above that of a longer one that is listed.
func (in *Inlet) EndsAnother(item evidence.Item) bool {
	e := &in.endings
	e.mu.Lock()
	defer e.mu.Unlock()
	changes, next, ok := in.node.List().Changes(e.cursor, math.MaxInt)
	if e.cursor = next; !ok || e.items == nil {
		e.items, changes = map[evidence.Item]map[evidence.Item]bool{}, in.node.List().Page("", math.MaxInt)
	}
	for _, change := range changes {
		if len(change.Item.Fingerprint()) > maxUncutBytes {
			e.set(change.Item, change.Count > 0)
		}
	}
	for other := range e.items[ending(item)] {
		if len(other) > len(item) {
			return true
		}
	}
	return false
}

func (e *endings) set(item evidence.Item, listed bool) {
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
