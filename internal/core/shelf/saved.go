package shelf

// This file is the index on the disk, which spares a start the reading of the shelves. It can always be made again from them.

import (
	"encoding/binary"
	"iter"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxLagBytes is how much of the shelves a start may have to read.
	maxLagBytes = 1 << 20
	// indexFileBytes is the length at which the next file begins. A file goes with the last of the shelves that it covers.
	indexFileBytes = 1 << 20
	// blockRows fit in a record.
	blockRows = 2048
	// savedRowBytes are a key, a holder and an offset.
	savedRowBytes = 5 + 4 + 5
)

type savedRow struct {
	key    key
	at     Offset
	holder roster.ID
}

type savedIndex struct {
	files []*rowsFile
	lag   int64 // bytes of shelves that those do not cover
}

type rowsFile struct {
	file
	newest uint64 // of the epochs that it covers
}

// A block has the rows of all kept entries in a stretch of the shelf with some serial number.
type block struct {
	serial   uint64
	from, to Offset
	packed   []byte
}

func appendBlock(b []byte, sh *shelf, to Offset, rows []savedRow) []byte {
	b = binary.AppendUvarint(beginRecord(b, rowsKind), sh.serial)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(sh.indexed)), uint64(to))
	for _, r := range rows {
		b = append40(binary.BigEndian.AppendUint32(append40(b, uint64(r.key)), uint32(r.holder)), uint64(r.at))
	}
	return b
}

func append40(b []byte, n uint64) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(n>>32)), uint32(n))
}

func read40(b []byte) uint64 { return uint64(b[0])<<32 | uint64(binary.BigEndian.Uint32(b[1:])) }

func (raw rawRecord) block() (block, bool) {
	r := wire.NewReader(raw.body)
	b := block{r.Uint64(), Offset(r.Uint64()), Offset(r.Uint64()), r.Rest()}
	return b, raw.kind == rowsKind && r.Err() == nil && len(b.packed)%savedRowBytes == 0
}

func (b block) rows() iter.Seq[savedRow] {
	return func(yield func(savedRow) bool) {
		for p := b.packed; len(p) > 0; p = p[savedRowBytes:] {
			r := savedRow{key(read40(p)), Offset(read40(p[9:])), roster.ID(binary.BigEndian.Uint32(p[5:]))}
			if r.at >= b.from && r.at < b.to && !yield(r) {
				return
			}
		}
	}
}

// keep indexes an entry that the index's files lack.
func (s *Store) keep(sh *shelf, r savedRow) {
	s.index.add(sh, r)
	s.index.tend()
	sh.unsaved = append(sh.unsaved, r)
}

func (s *Store) saveIndexIfDue() {
	if s.saved.lag < maxLagBytes {
		return
	}
	for _, sh := range s.shelves {
		for sh.indexed < sh.end {
			if !s.saveBlock(sh) {
				return
			}
		}
		sh.unsaved = nil
	}
}

func (s *Store) saveBlock(sh *shelf) bool {
	rows, to := sh.unsaved, sh.end
	if len(rows) > blockRows {
		rows, to = rows[:blockRows], rows[blockRows].at
	}
	if n := len(s.saved.files); n == 0 || s.saved.files[n-1].end >= indexFileBytes {
		s.saved.files = append(s.saved.files, &rowsFile{file: s.newFile(indexFile, 0)})
	}
	f := s.saved.files[len(s.saved.files)-1]
	if !s.write(&f.file, appendBlock(s.writing[:0], sh, to, rows)) {
		return false
	}
	f.newest = max(f.newest, sh.epoch)
	s.saved.lag -= int64(to - sh.indexed)
	sh.indexed, sh.unsaved = to, sh.unsaved[len(rows):]
	return true
}

// dropIndexFiles removes those that cover no shelf, or are damaged.
func (s *Store) dropIndexFiles() {
	s.saved.files = slices.DeleteFunc(s.saved.files, func(f *rowsFile) bool {
		if f.newest < s.floor || f.spoilt {
			s.remove(&f.file)
		}
		return f.removed
	})
}

// blocks yields those that cover the shelves from their starts, with no gap and nothing twice.
func (s *Store) blocks(bySerial map[uint64]*shelf) iter.Seq2[*shelf, block] {
	return func(yield func(*shelf, block) bool) {
		for _, sh := range s.shelves {
			sh.indexed = 0
		}
		for _, f := range s.saved.files {
			for raw := range s.records(&f.file, 0) {
				b, ok := raw.block()
				s.reserve(b.serial)
				sh := bySerial[b.serial]
				if !ok || sh == nil || b.from != sh.indexed || b.to < b.from || b.to > sh.end {
					continue
				}
				sh.indexed, f.newest = b.to, max(f.newest, sh.epoch)
				if !yield(sh, b) {
					return
				}
			}
		}
	}
}

// loadIndex reads the index's files twice, so that each bucket is made once, at its size. Then it reads what they do not cover.
func (s *Store) loadIndex(bySerial map[uint64]*shelf) {
	var bytes Offset
	for _, f := range s.saved.files {
		bytes += f.end
	}
	s.index = newIndex(int(bytes / savedRowBytes))
	sizes := make([]int32, len(s.index.buckets))
	for _, b := range s.blocks(bySerial) {
		for r := range b.rows() {
			sizes[s.index.bucket(r.key)]++
		}
	}
	for i, size := range sizes {
		s.index.buckets[i] = withRoom(nil, int(size))
	}
	s.dropIndexFiles()
	for sh, b := range s.blocks(bySerial) {
		for r := range b.rows() {
			s.index.add(sh, r)
		}
	}
	for _, sh := range s.shelves {
		s.saved.lag += int64(sh.end - sh.indexed)
		for r := range s.Scan(sh.epoch, sh.indexed) {
			if r.Entry.Kept {
				s.keep(sh, savedRow{s.key(r.Entry.Item), r.At, r.Entry.Holder})
			}
		}
	}
}
