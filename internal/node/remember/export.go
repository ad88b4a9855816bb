package remember

// Notes have only hashes, and other lists want fingerprints. So a store also spools the name of each item that it notes.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
)

const (
	namesFolder = "names.v1"
	// namesBudgetBytes holds 780,000. An item takes one for each epoch in which it is counted.
	namesBudgetBytes = 32 << 20
	// exportBlocks are read for one page of hashes.
	exportBlocks = 256
)

// ErrNotWhole is the error of Hashes while the store may lack some.
var ErrNotWhole = errors.New("some past listings have yet to be fetched, or cannot be read")

// Hashes returns, ascending, the next hashes of what is remembered. next is 0 after the last.
func (s *Store) Hashes(from uint64, now time.Time) (hashes []uint64, next uint64, err error) {
	keep := func(n note) {
		if n.hash >= from && now.Sub(time.Unix(int64(n.at), 0)) <= MaxAge {
			hashes = append(hashes, n.hash)
		}
	}
	lacks := s.lacksAny(now)
	s.mu.RLock()
	lacks = lacks || !s.loaded || s.closed || s.unlisted || s.overflowed || s.unreadSince(now.Add(-MaxAge))
	for hash, at := range s.pending {
		keep(note{hash, at})
	}
	generations := slices.DeleteFunc(slices.Clone(s.generations), func(g *generation) bool { return g.file == nil })
	s.mu.RUnlock()
	if lacks {
		return nil, 0, ErrNotWhole
	}
	last, err := scan(generations, from, exportBlocks, keep)
	if err != nil { // A flush may have replaced a file.
		return nil, 0, errors.Join(ErrNotWhole, err)
	}
	hashes = slices.DeleteFunc(hashes, func(hash uint64) bool { return hash > last })
	slices.Sort(hashes)
	return slices.Compact(hashes), last + 1, nil
}

func (s *Store) lacksAny(now time.Time) bool {
	possibly := s.lacks(0, now)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return possibly || len(s.gaps.rumours) > 0 && now.Sub(s.gaps.foundAt) <= MaxAge
}

// Names returns the next of the names that were noted, as they were given. It lacks those of notes that came with only a hash.
func (s *Store) Names(from uint64) (popular, reported []evidence.Item, next uint64, err error) {
	parts, err := s.names.Parts(from)
	if len(parts) == 0 {
		return nil, nil, 0, err
	}
	if len(parts) > 1 {
		next = parts[1].Number
	}
	lines, err := s.names.Read(parts[0])
	for line := range bytes.Lines(lines) {
		name, _ := hex.AppendDecode(nil, line[:len(line)-1]) // A damaged one has no note.
		name, isReported := bytes.CutPrefix(name, []byte(AsReported("")))
		switch {
		case len(name) <= evidence.MinFingerprintBytes:
		case isReported:
			reported = append(reported, evidence.Item(name))
		default:
			popular = append(popular, evidence.Item(name))
		}
	}
	return popular, reported, next, err
}

// FetchedNames counts those that have come from other nodes since the start. Each is among the Names before its note is found.
func (s *Store) FetchedNames() uint64 { return s.fetchedNames.Load() }

// KeepNames writes them, until ctx is done.
func (s *Store) KeepNames(ctx context.Context, log *slog.Logger) { s.names.Run(ctx, log) }

// name spools an item's, once between two flushes, and returns the bytes that this took.
func (s *Store) name(item evidence.Item, hash uint64) (size int) {
	s.mu.RLock()
	_, named := s.pending[hash]
	s.mu.RUnlock()
	if named {
		return 0
	}
	line := hex.AppendEncode(nil, []byte(item))
	s.names.Append(line)
	return len(line) + 1
}
