package main

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tallyfold.org/tallyfold/internal/core/shelf"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A keeper does what the counting plane asks of its store for each report.
type keeper interface {
	// add returns how many kept entries the item now has.
	add(epoch uint64, e shelf.Entry) int
	count(item evidence.Item) int
	sync()
}

type shelves struct {
	log   *wal.Log
	store *shelf.Store
	found []shelf.Place
}

func openShelves(dir string) keeper {
	log := must(wal.Open(wal.OS(dir), [32]byte{}))
	disk := store.New(log)
	check(disk.Replay(func(wire.Message, store.Ref) {}))
	return &shelves{log: log, store: must(shelf.Open(disk))}
}

func (s *shelves) add(epoch uint64, e shelf.Entry) int {
	_, n, ok := s.store.Append(epoch, e)
	if !ok {
		panic("refused")
	}
	return n
}

func (s *shelves) count(item evidence.Item) int {
	s.found = s.store.Find(item, s.found[:0])
	return len(s.found)
}

func (s *shelves) sync() { check(s.log.Sync()) }

// In Pebble an entry is under 'e', its epoch and a number. The index has 'i', a hash of the item, and the same, with a Bloom filter on the hash.
type lsm struct {
	db     *pebble.DB
	number uint64
}

const prefixBytes = 9

func openPebble(dir string) keeper {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "prefixed", func(key []byte) int { return min(len(key), prefixBytes) }
	options := &pebble.Options{Comparer: &comparer, CacheSize: cacheMiB << 20, Logger: quiet{pebble.DefaultLogger}}
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
	}
	return &lsm{db: must(pebble.Open(dir, options))}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func indexPrefix(item evidence.Item) []byte {
	hash := sha256.Sum256([]byte(item))
	return append([]byte{'i'}, hash[:prefixBytes-1]...)
}

func (l *lsm) add(epoch uint64, e shelf.Entry) int {
	l.number++
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), l.number)
	batch := l.db.NewBatch()
	defer batch.Close()
	check(batch.Set(append([]byte{'e'}, place...), e.Pack(nil), nil))
	if e.Kept {
		check(batch.Set(append(indexPrefix(e.Item), place...), wire.AppendPeer(nil, e.Holder), nil))
	}
	check(batch.Commit(pebble.NoSync))
	if !e.Kept { // The plane uses the count only for kept entries.
		return 0
	}
	return l.count(e.Item)
}

func (l *lsm) count(item evidence.Item) (n int) {
	rows := must(l.db.NewIter(nil))
	defer rows.Close()
	for more := rows.SeekPrefixGE(indexPrefix(item)); more && n < shelf.MaxCount; more = rows.Next() {
		n++
	}
	return n
}

func (l *lsm) sync() { check(l.db.LogData(nil, pebble.Sync)) }
