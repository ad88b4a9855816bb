package rulestest

import (
	"errors"
	"maps"
	"slices"
)

// Log is a store.Log in memory. The zero value is empty.
type Log struct {
	// Err, while set, is what Append and Read return.
	Err error

	files   map[uint64]*file
	oldest  uint64
	shelves shelfFiles
}

type file struct {
	bytes  []byte
	ends   []int // of each record
	synced int   // how many records would survive a crash
}

func (f *file) start(record int) int {
	if record == 0 {
		return 0
	}
	return f.ends[record-1]
}

// Replay shows every record, oldest epoch first.
func (l *Log) Replay(each func(epoch uint64, offset int64, record []byte)) (damaged bool, err error) {
	for _, epoch := range slices.Sorted(maps.Keys(l.files)) {
		f := l.files[epoch]
		for i, end := range f.ends {
			each(epoch, int64(f.start(i)), slices.Clone(f.bytes[f.start(i):end]))
		}
	}
	return false, nil
}

// Append adds a record to an epoch's file.
func (l *Log) Append(epoch uint64, record []byte) (offset int64, err error) {
	if l.Err != nil {
		return 0, l.Err
	}
	if epoch < l.oldest {
		return 0, errors.New("the epoch has been dropped")
	}
	if l.files == nil {
		l.files = map[uint64]*file{}
	}
	if l.files[epoch] == nil {
		l.files[epoch] = &file{}
	}
	f := l.files[epoch]
	f.bytes = append(f.bytes, record...)
	f.ends = append(f.ends, len(f.bytes))
	return int64(len(f.bytes) - len(record)), nil
}

// Read reads from an epoch's file, synced or not.
func (l *Log) Read(epoch uint64, offset int64, into []byte) error {
	if l.Err != nil {
		return l.Err
	}
	f := l.files[epoch]
	if f == nil || int(offset)+len(into) > len(f.bytes) {
		return errors.New("nothing is there")
	}
	copy(into, f.bytes[offset:])
	return nil
}

// Drop deletes the files of the epochs before one.
func (l *Log) Drop(before uint64) error {
	l.oldest = max(l.oldest, before)
	maps.DeleteFunc(l.files, func(epoch uint64, _ *file) bool { return epoch < before })
	return nil
}

// Sync makes every record so far survive a crash.
func (l *Log) Sync() {
	l.shelves.sync()
	for _, f := range l.files {
		f.synced = len(f.ends)
	}
}

// Crash loses the records that were not synced.
func (l *Log) Crash() {
	l.shelves.crash()
	for _, f := range l.files {
		f.bytes, f.ends = f.bytes[:f.start(f.synced)], f.ends[:f.synced]
	}
}

// Rot changes every byte on the disk.
func (l *Log) Rot() {
	l.shelves.rot()
	for _, f := range l.files {
		for i := range f.bytes {
			f.bytes[i] ^= 1
		}
	}
}

// Snapshot returns a backup: a synced copy of all that has been appended.
func (l *Log) Snapshot() *Log {
	backup := &Log{shelves: l.shelves.copied()}
	Must(l.Replay(func(epoch uint64, _ int64, record []byte) { Must(backup.Append(epoch, record)) }))
	backup.Sync()
	return backup
}
