package site

import "sync"

// maxRecent entries are sure to be kept, and at most twice as many are.
const maxRecent = 50_000

// Recent is a map that keeps only its latest entries. Its zero value is empty, and it is safe for concurrent use.
type Recent[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]V
}

// Put adds an entry, or renews one.
func (r *Recent[K, V]) Put(key K, value V) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) >= maxRecent {
		r.newer, r.older = map[K]V{}, r.newer
	}
	r.newer[key] = value
}

// Get returns the zero value if there is no such entry.
func (r *Recent[K, V]) Get(key K) (value V, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if value, found = r.newer[key]; !found {
		value, found = r.older[key]
	}
	return value, found
}
