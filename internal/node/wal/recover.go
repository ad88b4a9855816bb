package wal

// This file finds the files beside the log at a start: the manifest says what is in them, and the ring what follows.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/samber/lo"
)

func newFiles() *files {
	return &files{byName: map[string]*shelfFile{}, manifest: manifest{files: map[string]change{}}}
}

// SetSecret replaces the random secret of a disk that has no shelves yet, so that a simulation can be repeated. It must precede OpenFiles.
func (l *Log) SetSecret(marker string) {
	if fs := l.files; fs != nil && len(fs.byName)+len(fs.manifest.segments) == 0 {
		fs.marker = marker
	}
}

// shelvesMarker returns the marker that a name has, if it is of a manifest or of a file beside the log.
func shelvesMarker(name string) string {
	if match := shelfName.FindStringSubmatch(name); match != nil {
		return match[3]
	}
	if s, _ := parseName(name); s != nil && s.format == manifestFormat {
		return s.marker
	}
	return ""
}

// loadFiles compares the folder with the manifest. If that is damaged, short or gone, it takes the files as they are.
func (l *Log) loadFiles(names []string, pieces []piece) error {
	fs, m := l.files, &l.files.manifest
	marker, _ := lo.Coalesce(lo.Map(names, func(name string, _ int) string { return shelvesMarker(name) })...)
	fs.marker, fs.position = cmp.Or(marker, rand.Text()[:markerBytes]), m.position
	commits, gap := fs.commitsIn(pieces)
	m.spoilt = m.spoilt || gap || !m.begun && slices.ContainsFunc(names, shelfName.MatchString)
	fs.damaged = fs.damaged || m.spoilt || m.warns
	for _, ch := range m.files {
		fs.setLength(ch)
	}
	sizes := map[*shelfFile]int64{}
	for _, name := range names {
		if err := l.loadFile(name, sizes); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fs.byName)) {
		if f := fs.byName[name]; sizes[f] < f.written {
			last := f.written - 1 // The next checkpoint writes that byte, and so gives the file its length again.
			f.start, f.written, f.buffer = last, last, []byte{0}
			fs.touch(f, inJournal)
			fs.damaged = true
		}
	}
	for _, c := range commits {
		if err := l.redo(c); err != nil {
			return err
		}
	}
	fs.synced = fs.position
	return nil
}

func (fs *files) setLength(ch change) *shelfFile {
	f := &shelfFile{name: ch.name, born: ch.born, written: ch.length, journaled: ch.length, start: ch.length}
	fs.byName[f.name] = f
	return f
}

func (l *Log) loadFile(name string, sizes map[*shelfFile]int64) error {
	match := shelfName.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	fs := l.files
	born, _ := strconv.ParseInt(match[2], 10, 64) // It has at most 18 digits.
	f := fs.byName[match[1]]
	known := f != nil && f.born == born
	if !known && (!fs.manifest.spoilt || f != nil && f.born > born) {
		_ = l.fs.Remove(name) // It was removed, or its checkpoint was cut short. If it stays it only takes room.
		return nil
	}
	file, err := l.fs.Open(name)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if fs.manifest.spoilt && (!known || size > f.written) {
		f = fs.setLength(change{name: match[1], born: born, length: size})
		fs.touch(f, inMemory)
		fs.position = max(fs.position, born+1)
	}
	sizes[f] = size
	return errors.Join(err, file.Close())
}

// commitsIn returns the ring's whole commits since the manifest's last. Each was one write, so only the last can be torn: a gap is damage.
func (fs *files) commitsIn(pieces []piece) (commits []commit, gap bool) {
	reached := fs.position
	own := lo.Filter(pieces, func(p piece, _ int) bool { return p.marker == fs.marker && p.synced >= reached })
	writes := lo.GroupBy(own, func(p piece) int64 { return p.synced })
	for _, from := range slices.Sorted(maps.Keys(writes)) {
		gap = gap || from != reached
		var bytes []byte
		for _, p := range writes[from] {
			if p.offset == from+int64(len(bytes)) {
				bytes = append(bytes, p.bytes...)
			}
		}
		if c, whole := parseCommit(bytes); whole {
			commits, reached = append(commits, c), c.position
		}
	}
	return commits, gap
}

// redo leaves zeros where a commit before this one is lost.
func (l *Log) redo(c commit) error {
	fs := l.files
	for _, ch := range c.changes {
		f := fs.byName[ch.name]
		if f != nil && (f.born < ch.born || f.born == ch.born && ch.removed) {
			fs.forget(f, inJournal)
			f = nil
		}
		if ch.removed || f != nil && f.born > ch.born {
			continue
		}
		if f == nil {
			f = fs.setLength(change{name: ch.name, born: ch.born})
		}
		// A file that was taken as it is may end in a checkpoint that was torn.
		if from := ch.length - int64(len(ch.tail)); from < f.written {
			if err := l.writeFile(fs.diskName(f), ch.tail[:min(f.written, ch.length)-from], from); err != nil {
				return err
			}
		}
		lacks := ch.length - f.size()
		if lacks < 0 || lacks > MaxPendingBytes {
			continue
		}
		tail := ch.tail[max(0, int64(len(ch.tail))-lacks):]
		f.buffer = append(append(f.buffer, make([]byte, lacks-int64(len(tail)))...), tail...)
		f.journaled = f.size()
		fs.touch(f, inJournal)
	}
	fs.position = max(fs.position, c.position)
	return nil
}

func (fs *files) close() (err error) {
	if fs == nil {
		return nil
	}
	for len(fs.readers) > 0 {
		fs.closeReader(fs.readers[0])
	}
	clear(fs.byName)
	for _, s := range fs.manifest.segments {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	fs.manifest.segments = nil
	return err
}
