package shelf

// This file names, writes and reads the store's files.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// The sorts of file.
const (
	shelfFile  = "reports"
	indexFile  = "index"
	labelsFile = "labels"
)

type file struct {
	name string
	// serial tells a file from every other that the store has, or that its other files speak of.
	serial  uint64
	seed    uint32
	end     Offset
	removed bool
	// spoilt says that damage has been found in it, and unreadable that the last read gave an error.
	spoilt, unreadable bool
}

func (s *Store) newFile(sort string, epoch uint64) file {
	s.serial++
	return s.file(fileName{sort, epoch, s.serial - 1})
}

// fileName has the epoch 0 unless it is a shelf's.
type fileName struct {
	sort          string
	epoch, serial uint64
}

func (n fileName) String() string { return fmt.Sprintf("%s-%d-%d", n.sort, n.epoch, n.serial) }

func (s *Store) file(n fileName) file {
	name := n.String()
	hash := sha256.Sum256(append(s.secret[:], name...))
	return file{name: name, serial: n.serial, seed: binary.BigEndian.Uint32(hash[:])}
}

// write seals a record and appends it. Its room is used for the next.
func (s *Store) write(f *file, record []byte) bool {
	s.writing = record
	f.seal(record)
	if s.files.AppendFile(f.name, record) != nil {
		return false
	}
	f.end += Offset(len(record))
	s.bytes += int64(len(record))
	return true
}

func (s *Store) remove(f *file) {
	s.files.RemoveFile(f.name)
	s.bytes -= int64(f.end)
	f.removed = true
}

func (s *Store) spoil(f *file) { s.damaged, f.spoilt = true, true }

// A scan reads little at first, since most stop early, and then more and more.
const leastAhead, mostAhead = 2 << 10, 64 << 10

// A cursor reads records through a buffer.
type cursor struct {
	store  *Store
	file   *file
	buffer []byte
	start  Offset // of the buffer
	ahead  int    // how much more than it needs the next read takes
}

// bytes returns nil if the file does not have them.
func (c *cursor) bytes(at Offset, n int) []byte {
	if at+Offset(n) > c.file.end {
		return nil
	}
	if at < c.start || at+Offset(n) > c.start+Offset(len(c.buffer)) {
		size := int(min(Offset(n+c.ahead), c.file.end-at))
		c.start, c.buffer, c.ahead = at, slices.Grow(c.buffer[:0], size)[:size], min(2*c.ahead, mostAhead)
		c.file.unreadable = c.store.files.ReadFile(c.file.name, int64(at), c.buffer) != nil
		if c.file.unreadable {
			c.buffer = c.buffer[:0]
			return nil
		}
	}
	from := int(at - c.start)
	return c.buffer[from : from+n : from+n]
}

func (c *cursor) recordAt(at Offset) (rawRecord, bool) {
	header := c.bytes(at, headerBytes)
	if header == nil || header[kindAt] == 0 || kind(header[kindAt]) > stateKind {
		return rawRecord{}, false
	}
	record := c.bytes(at, headerBytes+int(binary.BigEndian.Uint16(header[lengthAt:])))
	if record == nil || binary.BigEndian.Uint32(record) != c.file.sum(at, record) {
		return rawRecord{}, false
	}
	return rawRecord{at, at + Offset(len(record)), kind(record[kindAt]), record[headerBytes:]}, true
}

// records yields a file's intact records. After damage it tries every offset, until a checksum fits.
func (s *Store) records(f *file, from Offset) iter.Seq[rawRecord] {
	return func(yield func(rawRecord) bool) {
		c := cursor{store: s, file: f, ahead: leastAhead}
		if last := len(s.spare) - 1; last >= 0 {
			c.buffer, s.spare = s.spare[last], s.spare[:last]
		}
		defer func() { s.spare = append(s.spare, c.buffer[:0]) }()
		f.unreadable = false
		for at := max(from, 0); at < f.end && !f.removed; {
			raw, ok := c.recordAt(at)
			if !ok {
				s.spoil(f)
				if f.unreadable {
					return
				}
				at++
				continue
			}
			if !yield(raw) {
				return
			}
			at = raw.next
		}
	}
}
