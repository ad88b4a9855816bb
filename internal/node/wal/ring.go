package wal

// This file is the ring, which makes a sync one write over space that is already there, however many files it covers.
//
// New bytes go to their files, but only as far as the kernel's cache. It is a copy of them in the ring that is synced.
// The files are synced when the ring is full, and it then starts again. See journal/write-convoy.md.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
	"unsafe"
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

type ring struct {
	file   File // nil until the first Sync
	size   int
	at     int // of the next write. That has pages of its own, so it can tear nothing earlier.
	buffer []byte
}

// wipe opens the ring, and fills it with zeros. A file that was cut at the start will now get other bytes where the ring had some.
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

// save makes the segments' batches durable, unless they are long or do not fit.
func (r *ring) save(segments []*segment) (saved bool, err error) {
	const room = sectorBytes - bytesAt
	size := 0
	for _, s := range segments {
		size += (len(s.batch) + room - 1) / room * sectorBytes
	}
	if size = (size + pageBytes - 1) / pageBytes * pageBytes; size > min(r.size-r.at, keptBufferBytes) {
		return false, nil
	}
	if r.buffer == nil {
		r.buffer = pages(min(r.size, keptBufferBytes))
	}
	rest := r.buffer[:size]
	clear(rest)
	for _, s := range segments {
		for at := 0; at < len(s.batch); at, rest = at+room, rest[sectorBytes:] {
			sector := rest[:sectorBytes]
			copy(sector[markerAt:], s.marker)
			binary.BigEndian.PutUint64(sector[syncedAt:], uint64(s.synced))
			binary.BigEndian.PutUint64(sector[offsetAt:], uint64(s.synced)+uint64(at))
			binary.BigEndian.PutUint16(sector[lengthAt:], uint16(copy(sector[bytesAt:], s.batch[at:])))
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
	all := make([]byte, fs.RingBytes())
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

// restore writes the ring's bytes into their files, which a power cut may have left without them.
func (l *Log) restore() error {
	pieces, damaged, err := readRing(l.fs)
	for _, s := range l.segments {
		for _, p := range pieces {
			if p.marker != s.marker {
				continue
			}
			if damaged = damaged || p.synced > s.synced; p.offset > s.synced && !damaged {
				continue // Its write was torn.
			}
			if _, err := s.file.WriteAt(p.bytes, p.offset); errors.Is(err, syscall.EIO) { // A bad page must not stop a start.
				damaged = true
				continue
			} else if err != nil {
				return err
			}
			s.synced = max(s.synced, p.offset+int64(len(p.bytes)))
		}
	}
	l.damaged = damaged
	return err
}
