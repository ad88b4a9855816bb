package props

import (
	"errors"
	"slices"
	"sort"
	"unique"
)

// Log is a peer.Log in memory. All logs share one copy of each record, since
// a committee keeps the same bundles, and everyone the same editions.
type Log struct {
	records []record
	synced  int
}

type record struct {
	epoch  uint64
	offset int64
	bytes  unique.Handle[string]
}

var errNoRecord = errors.New("no record is there")

// Append adds a record. Offsets run on from one epoch to another.
func (l *Log) Append(epoch uint64, bytes []byte) (int64, error) {
	offset := int64(1)
	if n := len(l.records); n > 0 {
		offset = l.records[n-1].offset + int64(len(l.records[n-1].bytes.Value()))
	}
	l.records = append(l.records, record{epoch, offset, unique.Make(string(bytes))})
	return offset, nil
}

// Read copies a part of one record.
func (l *Log) Read(_ uint64, offset int64, into []byte) error {
	i := sort.Search(len(l.records), func(i int) bool { return l.records[i].offset > offset }) - 1
	if i < 0 {
		return errNoRecord
	}
	bytes, start := l.records[i].bytes.Value(), int(offset-l.records[i].offset)
	if start+len(into) > len(bytes) {
		return errNoRecord
	}
	copy(into, bytes[start:])
	return nil
}

// Sync makes every record so far outlast a crash.
func (l *Log) Sync() { l.synced = len(l.records) }

// Replay loses what was not synced, and shows the rest, epoch by epoch.
func (l *Log) Replay(each func(epoch uint64, offset int64, record []byte)) (damaged bool, err error) {
	l.records = l.records[:l.synced]
	byEpoch := func(a, b record) int { return int(a.epoch) - int(b.epoch) }
	for _, r := range slices.SortedStableFunc(slices.Values(l.records), byEpoch) {
		each(r.epoch, r.offset, []byte(r.bytes.Value()))
	}
	return false, nil
}

// Drop keeps everything: a simulation has few epochs.
func (l *Log) Drop(uint64) error { return nil }

// Sink is a log that takes records and keeps none.
type Sink struct{}

// Append does nothing.
func (Sink) Append(uint64, []byte) (int64, error) { return 1, nil }

// Read always fails.
func (Sink) Read(uint64, int64, []byte) error { return errNoRecord }

// Drop has nothing to remove.
func (Sink) Drop(uint64) error { return nil }
