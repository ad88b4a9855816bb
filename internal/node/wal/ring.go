package wal

// This file is the ring, which makes a sync one write over space that is already there, however many files it covers.
//
// New bytes are synced in the ring, and read from memory. When the ring is full they go to their files, and it starts again.
// See journal/write-convoy.md.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
	"unsafe"

	"github.com/samber/lo"
)

// RingName is the ring's file. It ends in its format.
const RingName = "ring.v1"

// A sector is checksum, marker, synced, offset, length, bytes and zeros. Each stands alone, as a disk writes it whole or not at all.
// So a torn write leaves only good sectors, and a bad one is damage.
const (
	sectorBytes = 512

	markerAt = 4
	syncedAt = markerAt + markerBytes
	offsetAt = syncedAt + 8
	lengthAt = offsetAt + 8
	bytesAt  = lengthAt + 2
)

// longBytes is more than is worth writing twice.
const longBytes = 128 << 10

type ring struct {
	file   File // nil until the first Sync
	size   int
	at     int // of the next write. That has pages of its own, so it can tear nothing earlier.
	buffer []byte
}

// wipe opens the ring, and fills it with zeros.
func (r *ring) wipe(fs FS) (err error) {
	if r.file, err = fs.Open(RingName); err != nil {
		return err
	}
	if _, err := r.file.WriteAt(pages(r.size), 0); err != nil {
		return err
	}
	return errors.Join(r.file.Sync(), fs.SyncDir())
}

// pages returns zeros that begin at a page of memory, as a direct write needs.
func pages(size int) []byte {
	b := make([]byte, size+pageBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % pageBytes)
	return b[skip : skip+size]
}

// save makes batches durable, unless they are long or do not fit. Then it starts again, and the caller must settle every file.
func (r *ring) save(batches []batch) (saved bool, err error) {
	const room = sectorBytes - bytesAt
	size := 0
	for _, b := range batches {
		size += (len(b.bytes) + room - 1) / room * sectorBytes
	}
	if size = (size + pageBytes - 1) / pageBytes * pageBytes; size == 0 {
		return true, nil
	}
	if size > min(r.size-r.at, longBytes) {
		r.at = 0
		return false, nil
	}
	if r.buffer == nil {
		r.buffer = pages(min(r.size, longBytes))
	}
	rest := r.buffer[:size]
	clear(rest)
	for _, b := range batches {
		for at := 0; at < len(b.bytes); at, rest = at+room, rest[sectorBytes:] {
			sector := rest[:sectorBytes]
			copy(sector[markerAt:], b.marker)
			binary.BigEndian.PutUint64(sector[syncedAt:], uint64(b.synced))
			binary.BigEndian.PutUint64(sector[offsetAt:], uint64(b.synced)+uint64(at))
			binary.BigEndian.PutUint16(sector[lengthAt:], uint16(copy(sector[bytesAt:], b.bytes[at:])))
			binary.BigEndian.PutUint32(sector, crc32.Checksum(sector[markerAt:], castagnoli))
		}
	}
	if _, err := r.file.WriteAt(r.buffer[:size], int64(r.at)); err != nil {
		return false, err
	}
	r.at += size
	return true, r.file.Sync()
}

// A piece is what a sector holds: bytes of the file with a marker, of which so many had been synced before.
type piece struct {
	marker         string
	synced, offset int64
	bytes          []byte
}

// readRing returns the pieces in the order of their offsets.
func readRing(fs FS) (pieces []piece, damaged bool, err error) {
	file, err := fs.Open(RingName)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err := errors.Join(err, file.Sync(), file.Evict()); err != nil { // As for a segment's file.
		return nil, false, err
	}
	all := make([]byte, (min(size, MaxPendingBytes)+sectorBytes-1)/sectorBytes*sectorBytes)
	if _, err := (salvage{file}).ReadAt(all, 0); err != nil && err != io.EOF {
		return nil, false, err
	}
	for sector := range slices.Chunk(all, sectorBytes) {
		end := bytesAt + int(binary.BigEndian.Uint16(sector[lengthAt:]))
		if end > sectorBytes || binary.BigEndian.Uint32(sector) != crc32.Checksum(sector[markerAt:], castagnoli) {
			damaged = damaged || [sectorBytes]byte(sector) != [sectorBytes]byte{}
			continue
		}
		pieces = append(pieces, piece{
			marker: string(sector[markerAt:syncedAt]), bytes: sector[bytesAt:end],
			synced: int64(binary.BigEndian.Uint64(sector[syncedAt:])), offset: int64(binary.BigEndian.Uint64(sector[offsetAt:])),
		})
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.offset, b.offset) })
	return pieces, damaged, nil
}

// restore gives the segments their bytes from the ring. No file grows, so a full disk does not stop a start.
func (l *Log) restore() ([]piece, error) {
	pieces, damaged, err := readRing(l.fs)
	l.files.damaged = damaged
	for _, s := range l.segments {
		own := lo.Filter(pieces, func(p piece, _ int) bool { return p.marker == s.marker })
		if s.contradicts(own) {
			damaged = true
			continue
		}
		for _, p := range own {
			if damaged = damaged || p.synced > s.synced; p.offset > s.synced && !damaged {
				continue // Its write was torn.
			}
			if err := s.place(p); errors.Is(err, syscall.EIO) { // Nor does a bad page.
				damaged = true
			} else if err != nil {
				return nil, err
			}
		}
	}
	l.damaged, l.HadRing = damaged, len(pieces) > 0
	return pieces, err
}

// contradicts says whether the file has an intact record where the pieces have other bytes. Then a program that
// knew no ring has gone on from the file's end, and the two histories cannot be joined: records refer to earlier ones by their order.
func (s *segment) contradicts(pieces []piece) bool {
	var sc *scanner
	var bad error
	for _, p := range pieces {
		at, differs := s.firstDifference(p)
		if !differs {
			continue
		}
		if sc == nil {
			sc = newScanner(s)
		}
		for sc.at <= at {
			start := sc.at
			if _, bad = sc.next(); bad != nil && (bad != errDamaged || sc.findMarker(start+1) != nil) {
				return false
			}
		}
		if bad == nil {
			return true
		}
	}
	return false
}

// firstDifference compares a piece with the file, as far as that goes and can be read.
func (s *segment) firstDifference(p piece) (offset int64, differs bool) {
	filed := make([]byte, len(p.bytes))
	n, _ := s.file.ReadAt(filed, p.offset)
	for i := range n {
		if filed[i] != p.bytes[i] {
			return p.offset + int64(i), true
		}
	}
	return 0, false
}

// place writes what lies within the file too, as a power cut may have left a hole there.
func (s *segment) place(p piece) (err error) {
	within := min(max(0, s.written-p.offset), int64(len(p.bytes)))
	if within > 0 {
		_, err = s.file.WriteAt(p.bytes[:within], p.offset)
	}
	if beyond := p.bytes[within:]; len(beyond) > 0 && p.offset+within >= s.synced {
		s.pending = append(append(s.pending, make([]byte, p.offset+within-s.synced)...), beyond...)
		s.synced = s.size()
	}
	return err
}
