package wal

import (
	"errors"
	"maps"
	"slices"
)

// A manifest is the log of checkpoints. Its files are segments, numbered as if by epoch.
type manifest struct {
	segments []*segment // the last is written to
	// files and position are what those say. They hold still between checkpoints.
	files    map[string]change
	position int64

	begun  bool // it has a commit
	warns  bool // it ends in an empty record, which stands for damage that no checkpoint has followed
	spoilt bool // it is not to be trusted, and the next checkpoint replaces it
}

const (
	// A manifest is written anew when it is longer than manifestFileBytes for each file, and manifestSlackBytes.
	manifestFileBytes, manifestSlackBytes = 128, 16 << 10
	// manifestChanges fit in a record.
	manifestChanges = 1 << 16
)

func (l *Log) loadManifest(s *segment) (err error) {
	m := &l.files.manifest
	if s.file, err = l.fs.Open(s.name()); err != nil {
		return err
	}
	m.segments = append(m.segments, s)
	s.written, err = s.file.Size()
	if err := errors.Join(err, s.file.Sync(), s.file.Evict()); err != nil { // See trustOnlyTheDisk.
		return err
	}
	s.synced = s.written
	damaged, err := s.replay(func(_ uint64, _ int64, record []byte) {
		m.warns = len(record) == 0
		if c, ok := parseCommit(record); ok {
			m.apply(c)
		} else if !m.warns {
			m.spoilt = true
		}
	})
	m.spoilt = m.spoilt || damaged
	return err
}

func (m *manifest) apply(c commit) {
	m.position, m.begun = c.position, true
	for _, ch := range c.changes {
		if !ch.removed {
			m.files[ch.name] = ch
		} else if m.files[ch.name].born == ch.born {
			delete(m.files, ch.name)
		}
	}
}

// prepareManifest comes before a checkpoint writes to any other file. A first commit lets the next start tell
// such files from those of a lost manifest. A warning outlasts the signs of damage, which those writes remove.
func (l *Log) prepareManifest() error {
	m := &l.files.manifest
	if len(m.segments) == 0 {
		if err := l.beginManifest(0); err != nil {
			return err
		}
	}
	if !m.begun && !m.spoilt {
		if err := m.add(commit{}); err != nil {
			return err
		}
	}
	if l.files.damaged {
		return m.write(nil)
	}
	return nil
}

func (l *Log) beginManifest(number uint64) error {
	s := &segment{network: l.network, epoch: number, marker: l.files.marker, format: manifestFormat}
	l.files.manifest.segments = append(l.files.manifest.segments, s)
	return l.create(s)
}

func (m *manifest) add(c commit) error {
	if err := m.write(c.appendTo(nil)); err != nil {
		return err
	}
	m.apply(c)
	return nil
}

func (m *manifest) write(record []byte) error {
	s := m.segments[len(m.segments)-1]
	s.append(record)
	if err := s.writeOut(s.pending); err != nil {
		return err
	}
	s.written, s.pending = s.size(), nil
	return nil
}

// compactManifest copies what it says to a new segment, if that is due. A start reads them all in order, so half a copy does no harm.
func (l *Log) compactManifest() error {
	m := &l.files.manifest
	older := m.segments
	last := older[len(older)-1]
	if !m.spoilt && last.written < int64(manifestFileBytes*len(m.files)+manifestSlackBytes) {
		return nil
	}
	if err := l.beginManifest(last.epoch + 1); err != nil {
		return err
	}
	var changes []change
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		changes = append(changes, m.files[name])
	}
	for from := 0; from <= len(changes); from += manifestChanges {
		if err := m.add(commit{m.position, changes[from:min(len(changes), from+manifestChanges)]}); err != nil {
			return err
		}
	}
	for _, s := range older { // In order, since an earlier one without a later would bring files back.
		m.segments = m.segments[1:]
		if err := errors.Join(s.file.Close(), l.fs.Remove(s.name()), l.fs.SyncDir()); err != nil {
			return err
		}
	}
	m.spoilt = false
	return nil
}
