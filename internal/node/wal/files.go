package wal

// This file is the append-only files beside the log, in which package shelf keeps reports. They are a store.Files.
//
// A sync writes what is new in all of them as one commit in the ring. When that is full, a checkpoint
// writes it to the files, and then their lengths to the manifest. So a crash leaves them all as at one moment.

import (
	"fmt"
	"io"
	"regexp"
	"slices"
)

const (
	// openFiles is how many are kept open for reading.
	openFiles = 16
	// recentBytes of a file that is being written to stay in memory: the seconds in which seals and wants name a report.
	recentBytes = 512 << 10
)

var (
	plainName = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)
	shelfName = regexp.MustCompile(`^([a-z0-9-]{1,64})\.([0-9]{1,18})\.([A-Z2-7]{12})\.shelf$`)
)

// files is guarded by the log's mu, but for what only a holder of its disk lock uses.
type files struct {
	marker string // in every file's name. It is the secret
	byName map[string]*shelfFile
	// position counts every byte appended and every file made or removed, since the disk was empty.
	position, synced int64
	changed          []*shelfFile // since the last checkpoint
	recent           []*shelfFile // by that
	readers          []*shelfFile // those that are open, the latest last
	damaged          bool

	manifest manifest
	commit   []byte // room for the next
}

type shelfFile struct {
	name string
	born int64 // the position at its making, so that no name on the disk is used twice
	// Of its bytes, written are in the file, and journaled there or in the ring. The buffer has those from start on.
	written, journaled, start int64
	buffer                    []byte
	removed                   bool
	reader                    File // or nil
	// stage says how far its last change has got.
	stage stage
}

type stage int

const (
	inManifest stage = iota
	inJournal
	inMemory
)

func (f *shelfFile) size() int64 { return f.start + int64(len(f.buffer)) }

func (fs *files) diskName(f *shelfFile) string {
	return fmt.Sprintf("%s.%d.%s.shelf", f.name, f.born, fs.marker)
}

func (fs *files) touch(f *shelfFile, to stage) {
	if f.stage == inManifest {
		fs.changed = append(fs.changed, f)
	}
	f.stage = to
}

// OpenFiles returns the length of each file, the disk's secret, and whether Open found anything of them lost.
// Damage is reported until a Sync has succeeded.
func (l *Log) OpenFiles() (lengths map[string]int64, secret []byte, damaged bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lengths = make(map[string]int64, len(l.files.byName))
	for name, f := range l.files.byName {
		lengths[name] = f.size()
	}
	return lengths, append(l.network[:len(l.network):len(l.network)], l.files.marker...), l.files.damaged, l.failed
}

// AppendFile buffers a copy of bytes for a file, which it makes if need be. It does no I/O.
func (l *Log) AppendFile(name string, bytes []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	fs := l.files
	if l.failed != nil {
		return l.failed
	}
	if fs.position-fs.synced+int64(len(bytes)) > MaxPendingBytes {
		return ErrBacklog
	}
	f := fs.byName[name]
	if f == nil {
		if !plainName.MatchString(name) {
			return fmt.Errorf("wal: %q cannot name a file", name)
		}
		f = &shelfFile{name: name, born: fs.position}
		fs.byName[name] = f
		fs.position++
	}
	f.buffer = append(f.buffer, bytes...)
	fs.position += int64(len(bytes))
	fs.touch(f, inMemory)
	return nil
}

// RemoveFile forgets a file. The next checkpoint deletes it.
func (l *Log) RemoveFile(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.files.byName[name]; f != nil {
		l.files.position++
		l.files.forget(f, inMemory)
	}
}

func (fs *files) forget(f *shelfFile, to stage) {
	delete(fs.byName, f.name)
	fs.closeReader(f)
	f.removed = true
	fs.touch(f, to)
}

// ReadFile fills into with bytes that were appended, synced or not. It checks nothing, and gives zeros for what the file has lost.
func (l *Log) ReadFile(name string, offset int64, into []byte) error {
	return l.readFile(name, offset, into, func(f File) io.ReaderAt { return f })
}

// SalvageFile is ReadFile that gives bad bytes for a page that the disk will not read.
func (l *Log) SalvageFile(name string, offset int64, into []byte) error {
	return l.readFile(name, offset, into, func(f File) io.ReaderAt { return salvage{f} })
}

func (l *Log) readFile(name string, offset int64, into []byte, through func(File) io.ReaderAt) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.files.byName[name]
	if f == nil || offset < 0 || offset > f.size()-int64(len(into)) {
		return fmt.Errorf("wal: %s has no %d bytes at %d", name, len(into), offset)
	}
	filed := into[:min(int64(len(into)), max(0, f.start-offset))]
	copy(into[len(filed):], f.buffer[max(0, offset-f.start):])
	if len(filed) == 0 {
		return nil
	}
	file, err := l.reader(f)
	if err != nil {
		return fmt.Errorf("wal: open %s: %w", name, err)
	}
	n, err := through(file).ReadAt(filed, offset)
	if err != nil && err != io.EOF {
		return fmt.Errorf("wal: read %s: %w", name, err)
	}
	clear(filed[n:])
	return nil
}

func (l *Log) reader(f *shelfFile) (_ File, err error) {
	fs := l.files
	if f.reader != nil {
		return f.reader, nil
	}
	if len(fs.readers) == openFiles {
		fs.closeReader(fs.readers[0])
	}
	if f.reader, err = l.fs.Open(fs.diskName(f)); err == nil {
		fs.readers = append(fs.readers, f)
	}
	return f.reader, err
}

func (fs *files) closeReader(f *shelfFile) {
	if i := slices.Index(fs.readers, f); i >= 0 {
		_ = f.reader.Close() // Nothing was written through it.
		f.reader, fs.readers = nil, slices.Delete(fs.readers, i, i+1)
	}
}

// trim lets go of the bytes that are in the file, but for the last so many.
func (f *shelfFile) trim(keep int64) {
	start := f.written - keep
	if start <= f.start {
		return
	}
	kept, room := f.buffer[start-f.start:], f.buffer[:0]
	if len(kept) == 0 || cap(room) > 4*recentBytes { // Only a file that is still growing needs its room again.
		room = nil
	}
	f.start, f.buffer = start, append(room, kept...)
}
