package wal

// Lengths returns how many bytes of each epoch's file are synced.
func (l *Log) Lengths() map[uint64]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	lengths := map[uint64]int64{}
	for _, s := range l.segments {
		lengths[s.epoch] = s.synced
	}
	return lengths
}
