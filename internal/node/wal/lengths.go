package wal

import "math"

// Shelves stands among the epochs of Lengths for all that was ever synced in the files beside the log.
const Shelves = math.MaxUint64

// Lengths returns how many bytes of each epoch's file are synced.
func (l *Log) Lengths() map[uint64]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	lengths := map[uint64]int64{}
	for _, s := range l.segments {
		lengths[s.epoch] = s.synced
	}
	if l.files.synced > 0 {
		lengths[Shelves] = l.files.synced
	}
	return lengths
}
