package rulestest

import (
	"errors"
	"maps"
	"slices"
)

// shelfFiles are a Log's store.Files. They only grow, so a copy of the map is a snapshot.
type shelfFiles struct{ now, synced map[string][]byte }

// OpenFiles returns the length of each file beside the log.
func (l *Log) OpenFiles() (lengths map[string]int64, secret []byte, damaged bool, err error) {
	lengths = map[string]int64{}
	for name, bytes := range l.shelves.now {
		lengths[name] = int64(len(bytes))
	}
	return lengths, []byte("rulestest"), false, nil
}

// AppendFile adds to a file, which it makes if need be.
func (l *Log) AppendFile(name string, bytes []byte) error {
	if l.Err != nil {
		return l.Err
	}
	if l.shelves.now == nil {
		l.shelves.now = map[string][]byte{}
	}
	l.shelves.now[name] = append(l.shelves.now[name], bytes...)
	return nil
}

// ReadFile reads from a file, synced or not.
func (l *Log) ReadFile(name string, offset int64, into []byte) error {
	if l.Err != nil {
		return l.Err
	}
	if int(offset)+len(into) > len(l.shelves.now[name]) {
		return errors.New("nothing is there")
	}
	copy(into, l.shelves.now[name][offset:])
	return nil
}

// RemoveFile deletes a file.
func (l *Log) RemoveFile(name string) { delete(l.shelves.now, name) }

func (f *shelfFiles) sync()  { f.synced = maps.Clone(f.now) }
func (f *shelfFiles) crash() { f.now = maps.Clone(f.synced) }

func (f *shelfFiles) rot() {
	for _, files := range []map[string][]byte{f.now, f.synced} {
		for name, bytes := range files {
			files[name] = slices.Clone(bytes)
			for i := range bytes {
				files[name][i] ^= 1
			}
		}
	}
}

func (f *shelfFiles) copied() shelfFiles {
	now := maps.Clone(f.now)
	for name, bytes := range now {
		now[name] = slices.Clone(bytes)
	}
	return shelfFiles{now: now}
}
