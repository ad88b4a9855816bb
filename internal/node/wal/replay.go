package wal

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"syscall"

	"github.com/samber/lo/parallel"
)

const scanBufferBytes = 64 << 10

// Replay calls visit for every intact record, by epoch and then in the order
// of appending. visit may keep the record, and may call Read. Replay must be
// called once, before Append; all that it visits is durable when it returns.
//
// A record that the end of its file cuts short was never synced, and is removed.
// Any other bad or unreadable bytes may have been a synced record: Replay skips them and
// reports damage, at this start and at each later one until their epoch is dropped.
func (l *Log) Replay(visit func(epoch uint64, offset int64, record []byte)) (damaged bool, err error) {
	l.disk.Lock()
	defer l.disk.Unlock()
	if l.failed != errNotReplayed {
		return false, errors.New("wal: Replay must be called once, first")
	}
	if err := l.trustOnlyTheDisk(); err != nil {
		return false, l.fail(err)
	}
	damaged = l.damaged
	for _, s := range l.segments {
		bad, err := s.replay(visit)
		if err != nil {
			return false, l.fail(fmt.Errorf("replay %s: %w", s.name(), err))
		}
		damaged = damaged || bad
	}
	if err := l.fs.SyncDir(); err != nil {
		return false, l.fail(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failed = nil
	return damaged, nil
}

// trustOnlyTheDisk syncs and evicts the files, all at once, as a window has dozens and clients are waiting.
//
// A killed process leaves writes in the kernel that it never synced. And after a failed sync,
// in any earlier process, the kernel shows bytes that it will never write, and syncs succeed.
func (l *Log) trustOnlyTheDisk() error {
	return errors.Join(parallel.Map(l.segments, func(s *segment, _ int) error { return errors.Join(s.file.Sync(), s.file.Evict()) })...)
}

func (s *segment) replay(visit func(uint64, int64, []byte)) (damaged bool, err error) {
	for sc := newScanner(s); sc.at < s.synced; {
		start := sc.at
		record, err := sc.next()
		switch err {
		case nil:
			visit(s.epoch, start+headerBytes, record)
		case errTorn:
			s.written = min(s.written, start)
			s.pending, s.synced = s.pending[:start-s.written], start
			err = errors.Join(s.file.Truncate(s.written), s.file.Sync())
		case errDamaged:
			damaged = true
			err = sc.findMarker(start + 1)
		}
		if err != nil {
			return false, err
		}
	}
	return damaged, nil
}

var (
	errTorn    = errors.New("torn record")
	errDamaged = errors.New("damaged record")
)

// A scanner walks through a segment's file in bounded memory.
type scanner struct {
	*segment
	in *bufio.Reader
	at int64
}

func newScanner(s *segment) *scanner {
	sc := &scanner{segment: s, in: bufio.NewReaderSize(nil, scanBufferBytes)}
	sc.seek(0)
	return sc
}

func (sc *scanner) seek(at int64) {
	sc.at = at
	sc.in.Reset(io.NewSectionReader(salvage{sc.segment}, at, sc.synced-at))
}

func (sc *scanner) next() ([]byte, error) {
	left := sc.synced - sc.at - headerBytes
	if left < 0 {
		return nil, errTorn
	}
	var header [headerBytes]byte
	if _, err := io.ReadFull(sc.in, header[:]); err != nil {
		return nil, err
	}
	length, sum, ok := sc.parseHeader(sc.at, header[:])
	switch {
	case !ok && header == [headerBytes]byte{}:
		return nil, sc.judgeZeros()
	case !ok:
		return nil, errDamaged
	case int64(length) > left:
		return nil, sc.judgeTear()
	}
	record := make([]byte, length)
	if _, err := io.ReadFull(sc.in, record); err != nil {
		return nil, err
	}
	if crc32.Checksum(record, castagnoli) != sum {
		return nil, errDamaged
	}
	sc.at += headerBytes + int64(length)
	return record, nil
}

// judgeZeros tells a hole from the zeros that some file systems leave when a
// crash saves a file's new length but not its new data.
func (sc *scanner) judgeZeros() error {
	for {
		switch b, err := sc.in.ReadByte(); {
		case err == io.EOF:
			return errTorn
		case err != nil:
			return err
		case b != 0:
			return errDamaged
		}
	}
}

// judgeTear keeps a record that was cut short if others follow it, as they do if it once could not be read.
func (sc *scanner) judgeTear() error {
	if err := sc.findMarker(sc.at + headerBytes); err != nil {
		return err
	}
	if sc.at < sc.synced {
		return errDamaged
	}
	return errTorn
}

// findMarker moves to the first marker at or after from, or else to the end.
func (sc *scanner) findMarker(from int64) error {
	for {
		sc.seek(from)
		window, err := sc.in.Peek(scanBufferBytes)
		switch i := bytes.Index(window, []byte(sc.marker)); {
		case i >= 0:
			sc.seek(from + int64(i))
			return nil
		case err == io.EOF:
			sc.seek(sc.synced)
			return nil
		case err != nil:
			return err
		}
		from += scanBufferBytes - markerBytes // A marker may straddle two windows.
	}
}

const (
	pageBytes = 4096
	// pageTries lets a fault that passes cost no record.
	pageTries = 3
)

// salvage reads a file in which a page that the disk will not give has bad bytes. They are not zeros, which might be cut off.
type salvage struct{ io.ReaderAt }

func (f salvage) ReadAt(into []byte, at int64) (n int, err error) {
	if n, err = f.ReaderAt.ReadAt(into, at); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n = 0; n < len(into); {
		from := at + int64(n)
		page := into[n:min(len(into), n+pageBytes-int(from%pageBytes))]
		if err := f.readPage(page, from); err != nil {
			return n, err
		}
		n += len(page)
	}
	return n, nil
}

func (f salvage) readPage(page []byte, at int64) error {
	for range pageTries {
		if _, err := f.ReaderAt.ReadAt(page, at); !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	copy(page, bytes.Repeat([]byte{0xff}, len(page)))
	return nil
}
