package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
)

// format is that of the records and of what they hold. It is in a file's name, unless it is below 3.
// Format 4 only has more kinds of record than oldestFormat. A program that would skip those, or the ring, refuses its names.
const format, oldestFormat = 4, 3

// manifestFormat marks the shelves' manifest, so that a program which knows no shelves refuses the folder.
const manifestFormat = 5

// A record is marker, length, payload checksum, header checksum, payload.
const (
	markerBytes = 12
	headerBytes = markerBytes + 4 + 4 + 4
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	ringName    = regexp.MustCompile(`^ring\.v[0-9]+$`)
	segmentName = regexp.MustCompile(`^([0-9]{20})-([A-Z2-7]{12})(?:\.v([0-9]{1,4}))?\.log$`)
)

// A segment is one epoch's file and what is on its way there.
type segment struct {
	network [32]byte
	epoch   uint64
	format  int
	// marker starts every record, so that replay can find the next one after
	// damage. It is random and never leaves this disk, so no payload can pose
	// as a record; and it is kept in the file's name, out of damage's way.
	marker  string
	file    File          // nil until the first Sync
	written int64         // bytes durable in file
	pending []byte        // the bytes after those
	synced  int64         // bytes durable there or in the ring
	summed  [24 + 32]byte // room for headerSum
}

func newSegment(network [32]byte, epoch uint64) *segment {
	return &segment{network: network, epoch: epoch, format: format, marker: rand.Text()[:markerBytes]}
}

// parseName returns the segment that a file holds, or nil if it is no log's. It refuses a format that cannot be read.
func parseName(name string) (*segment, error) {
	if name != RingName && ringName.MatchString(name) {
		return nil, errors.New("a newer tallyfold wrote it; install that one again")
	}
	match := segmentName.FindStringSubmatch(name)
	if match == nil {
		return nil, nil
	}
	epoch, err := strconv.ParseUint(match[1], 10, 64)
	if err != nil {
		return nil, nil
	}
	const cure = "move the .log files out of data/, and the node will catch up; only mail that it had not yet reported is lost"
	written, _ := strconv.Atoi(match[3])
	switch {
	case written < oldestFormat:
		return nil, errors.New("an older tallyfold wrote it, in a format that this one cannot read; " + cure)
	case written > manifestFormat:
		return nil, errors.New("a newer tallyfold wrote it; install that one again, or else " + cure)
	}
	return &segment{epoch: epoch, format: max(written, format), marker: match[2]}, nil
}

func (s *segment) name() string { return fmt.Sprintf("%020d-%s.v%d.log", s.epoch, s.marker, s.format) }

func (s *segment) size() int64 { return s.written + int64(len(s.pending)) }

// append buffers a record and returns the offset of its payload.
func (s *segment) append(payload []byte) int64 {
	at, length, sum := s.size(), uint32(len(payload)), crc32.Checksum(payload, castagnoli)
	if more := headerBytes + len(payload); more > cap(s.pending)-len(s.pending) {
		s.pending = slices.Grow(s.pending, more+min(len(s.pending), keptBufferBytes/8)) // Go's own steps are small, and each leaves garbage.
	}
	s.pending = append(s.pending, s.marker...)
	s.pending = binary.BigEndian.AppendUint32(s.pending, length)
	s.pending = binary.BigEndian.AppendUint32(s.pending, sum)
	s.pending = binary.BigEndian.AppendUint32(s.pending, s.headerSum(at, length, sum))
	s.pending = append(s.pending, payload...)
	return at + headerBytes
}

// parseHeader checks the header that was found at offset at.
func (s *segment) parseHeader(at int64, header []byte) (length, sum uint32, ok bool) {
	fields := header[markerBytes:headerBytes]
	length, sum = binary.BigEndian.Uint32(fields), binary.BigEndian.Uint32(fields[4:])
	ok = string(header[:markerBytes]) == s.marker && length <= MaxRecordBytes &&
		binary.BigEndian.Uint32(fields[8:]) == s.headerSum(at, length, sum)
	return length, sum, ok
}

// headerSum covers the record's place too, which catches a misdirected write, and a file of another network.
func (s *segment) headerSum(at int64, length, sum uint32) uint32 {
	b := &s.summed
	binary.BigEndian.PutUint64(b[0:], s.epoch)
	binary.BigEndian.PutUint64(b[8:], uint64(at))
	binary.BigEndian.PutUint32(b[16:], length)
	binary.BigEndian.PutUint32(b[20:], sum)
	copy(b[24:], s.network[:])
	return crc32.Checksum(b[:], castagnoli)
}

// ReadAt is read, for a scanner.
func (s *segment) ReadAt(into []byte, offset int64) (int, error) {
	if err := s.read(offset, into); err != nil {
		return 0, err
	}
	return len(into), nil
}

// read fills into from the file, the buffer or both.
func (s *segment) read(offset int64, into []byte) error {
	if offset < 0 || offset > s.size()-int64(len(into)) {
		return fmt.Errorf("%d bytes at %d are outside its %d", len(into), offset, s.size())
	}
	if n := min(int64(len(into)), s.written-offset); n > 0 {
		if _, err := s.file.ReadAt(into[:n], offset); err != nil {
			return err
		}
		offset, into = offset+n, into[n:]
	}
	if len(into) > 0 {
		copy(into, s.pending[offset-s.written:])
	}
	return nil
}
