package shelf

// This file is the values that are replaced and not added to: each shelf's summary, and the state.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// slackBytes is how much longer than twice its values the labels' file may grow, before a new one begins.
	slackBytes = 256 << 10
	// copiesEach is how many summaries move to that with each value that is set.
	copiesEach = 4
)

type labels struct {
	files     []*file  // the last is written to
	uncopied  []*shelf // whose summaries may be only in the others
	state     []byte
	liveBytes int
}

// Summary returns what SetSummary was last given for a shelf. The caller must not change it.
func (s *Store) Summary(epoch uint64) []byte {
	if sh := s.shelf(epoch); sh != nil {
		return sh.summary
	}
	return nil
}

// SetSummary keeps up to MaxLabelBytes with a shelf, and leaves its End as it is. It asks for no sync, and goes with the next.
// It does nothing where Append would fail. A start that finds damage forgets every summary, since it may cover what is lost.
func (s *Store) SetSummary(epoch uint64, b []byte) {
	if sh := s.begin(epoch); sh != nil && !bytes.Equal(b, sh.summary) {
		s.setLabel(&sh.summary, summaryKind, sh.serial, b)
	}
}

// State returns what SetState was last given, or nil if the disk is empty or has lost it. The caller must not change it.
func (s *Store) State() []byte { return s.labels.state }

// SetState keeps up to MaxLabelBytes for ever, and moves the Disk's mark.
func (s *Store) SetState(b []byte) bool {
	ok := s.setLabel(&s.labels.state, stateKind, 0, b)
	if ok {
		s.disk.MoveMark()
	}
	return ok
}

func (s *Store) setLabel(label *[]byte, k kind, serial uint64, b []byte) bool {
	l := &s.labels
	if len(b) > MaxLabelBytes || l.needFile() && !s.beginLabels() || !s.writeLabel(l.last(), k, serial, b) {
		return false
	}
	l.set(label, b)
	s.copyLabels()
	return true
}

func (l *labels) last() *file { return l.files[len(l.files)-1] }

func (l *labels) needFile() bool {
	return len(l.files) == 0 || len(l.uncopied) == 0 && l.last().end > Offset(2*l.liveBytes+slackBytes)
}

func (l *labels) set(label *[]byte, b []byte) {
	l.liveBytes += len(b) - len(*label)
	*label = append([]byte(nil), b...)
}

func (s *Store) writeLabel(f *file, k kind, serial uint64, b []byte) bool {
	record := append(binary.AppendUvarint(beginRecord(s.writing[:0], k), serial), b...)
	return s.write(f, record)
}

// beginLabels makes a new file, which begins with the state.
func (s *Store) beginLabels() bool {
	l, f := &s.labels, s.newFile(labelsFile, 0)
	if !s.writeLabel(&f, stateKind, 0, l.state) {
		return false
	}
	l.files, l.uncopied = append(l.files, &f), slices.Clone(s.shelves)
	return true
}

// copyLabels moves a few summaries to the last file. The others go once it has them all.
func (s *Store) copyLabels() {
	l := &s.labels
	for copied := 0; len(l.uncopied) > 0; l.uncopied = l.uncopied[1:] {
		sh := l.uncopied[0]
		if sh.removed || sh.summary == nil {
			continue
		}
		if copied++; copied > copiesEach || !s.writeLabel(l.last(), summaryKind, sh.serial, sh.summary) {
			return
		}
	}
	for ; len(l.files) > 1; l.files = l.files[1:] {
		s.remove(l.files[0])
	}
}

// loadLabels takes the last of each value. It forgets a state that damage follows, as that may have been a later one.
func (s *Store) loadLabels(bySerial map[uint64]*shelf) {
	l := &s.labels
	for _, f := range l.files {
		var next Offset
		for raw := range s.records(f, 0) {
			if raw.at != next {
				l.set(&l.state, nil)
			}
			next = raw.next
			r := wire.NewReader(raw.body)
			serial := r.Uint64()
			s.reserve(serial)
			if sh := bySerial[serial]; raw.kind == summaryKind && sh != nil {
				l.set(&sh.summary, r.Rest())
			} else if raw.kind == stateKind {
				l.set(&l.state, r.Rest())
			}
		}
		if next != f.end {
			l.set(&l.state, nil)
		}
	}
	if len(l.files) > 1 {
		l.uncopied = slices.Clone(s.shelves)
	}
}

// forgetSummaries leaves the damaged files behind, unless the disk takes nothing.
func (s *Store) forgetSummaries() {
	for _, sh := range s.shelves {
		s.labels.set(&sh.summary, nil)
	}
	if s.beginLabels() {
		s.copyLabels()
	}
}
