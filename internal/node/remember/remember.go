// Package remember keeps a node's past listings on disk, within a fixed budget.
//
// A campaign lasts for weeks, and a listing for minutes. So the node notes when each item was last
// counted. Notes gather in memory, and are merged from time to time into the newest of a few sorted
// files, the generations. When the budget is used up, the oldest generation is deleted.
//
// Promise: Recall names only an item that was listed (but for a collision of 64-bit hashes), and never
// says that it was listed later than it was. A crash, a damaged file or a full disk makes it forget, and no more.
package remember

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	// MaxAge is how long a listing is remembered, if the budget lasts that long.
	MaxAge = 7 * 24 * time.Hour
	// DefaultBudgetBytes holds 21 million listings.
	DefaultBudgetBytes = 256 << 20

	// shares are the equal parts of the budget: one for each generation, and one for the file that is being written.
	shares = 16
	// maxPending notes wait in memory. While the disk fails to take them, further ones are dropped.
	maxPending = 1 << 17
)

// Store is safe for concurrent use, but for Load, Flush and Close, which one goroutine calls in turn.
type Store struct {
	dir string
	// generationNotes is how many fit in one file.
	generationNotes int

	mu          sync.RWMutex
	pending     map[uint64]uint32
	generations []*generation // Oldest first.
}

// New returns a store that will keep its files in dir. It recalls what is in them once it is loaded.
func New(dir string, budgetBytes int) *Store {
	return &Store{dir: dir, generationNotes: (budgetBytes/shares - checksumBytes) / noteBytes, pending: map[uint64]uint32{}}
}

func hashOf(item evidence.Item) uint64 {
	sum := sha256.Sum256([]byte(item))
	return binary.BigEndian.Uint64(sum[:])
}

// Note records that an item was listed at a time.
func (s *Store) Note(item evidence.Item, at time.Time) {
	hash := hashOf(item)
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, present := s.pending[hash]; present || len(s.pending) < maxPending {
		s.pending[hash] = max(old, uint32(max(at.Unix(), 0)))
	}
}

// Recall returns how long ago an item was last listed.
func (s *Store) Recall(item evidence.Item, now time.Time) (age time.Duration, ok bool) {
	at := s.latest(item)
	if age = now.Sub(at); age > MaxAge {
		return 0, false
	}
	return max(age, 0), true
}

// Keep moves an item's note to the newest generation, which is deleted last. Its age stays.
func (s *Store) Keep(item evidence.Item) { s.Note(item, s.latest(item)) }

// latest returns the start of 1970 for an item that has no note.
func (s *Store) latest(item evidence.Item) time.Time {
	hash := hashOf(item)
	s.mu.RLock()
	defer s.mu.RUnlock()
	at := s.pending[hash]
	for _, g := range s.generations {
		at = max(at, g.find(hash))
	}
	return time.Unix(int64(at), 0)
}

// Load reads the files. It deletes those that are damaged or half written, and says so.
func (s *Store) Load() (damage error) {
	entries, _ := os.ReadDir(s.dir) // The first flush makes the folder, or says why it cannot.
	for _, entry := range entries { // In order of name, and so of age.
		path := filepath.Join(s.dir, entry.Name())
		g, err := openGeneration(path)
		if err != nil {
			damage = errors.Join(damage, err, os.Remove(path))
			continue
		}
		s.mu.Lock()
		s.generations = append(s.generations, g)
		s.mu.Unlock()
	}
	return damage
}

// Flush puts the pending notes on disk.
func (s *Store) Flush() error {
	s.mu.RLock()
	notes := sortedNotes(s.pending)
	s.mu.RUnlock()
	for batch := range slices.Chunk(notes, s.generationNotes) {
		if err := s.write(batch); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range notes {
		if s.pending[n.hash] == n.at {
			delete(s.pending, n.hash)
		}
	}
	left := make(map[uint64]uint32, len(s.pending)) // A map never shrinks.
	maps.Copy(left, s.pending)
	s.pending = left
	return nil
}

// write merges sorted notes into the newest generation or, if they might not fit, begins another.
func (s *Store) write(notes []note) error {
	newest := &generation{}
	if len(s.generations) > 0 {
		newest = s.generations[len(s.generations)-1]
	}
	if newest.file == nil || newest.notes+len(notes) > s.generationNotes {
		if err := s.makeRoom(); err != nil {
			return err
		}
		newest = &generation{number: newest.number + 1}
	}
	merged, err := newest.merge(s.dir, notes)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if newest.file != nil {
		s.generations = s.generations[:len(s.generations)-1]
		newest.file.Close()
	}
	s.generations = append(s.generations, merged)
	return nil
}

// makeRoom leaves a share for one more generation, and one for rewriting it.
func (s *Store) makeRoom() error {
	for len(s.generations) > shares-2 {
		oldest := s.generations[0]
		if err := os.Remove(oldest.file.Name()); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.mu.Lock()
		s.generations = s.generations[1:]
		s.mu.Unlock()
		oldest.file.Close()
	}
	return nil
}

// Close lets go of the files. It does not flush.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.generations {
		g.file.Close()
	}
	s.generations = nil
}
