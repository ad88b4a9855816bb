package roster

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
)

const (
	// shelvedBytes are the records of some 55,000 members. Fewer stay in memory.
	shelvedBytes  = 8 << 20
	maxMemberSize = minMemberSize + MaxAddress
	// readAhead bytes of a file are read at a time, by whoever goes through it in order.
	readAhead = 16 << 10
)

// records are members' encodings, end to end. They never change once they are closed.
//
// Many are kept in a file that has no name, and goes when the last version that uses it is collected.
// They would be most of a node's memory, and it needs the keys of few members at a time.
type records struct {
	// shelf is the folder for that file. If it is empty, any number stay in memory.
	shelf string
	size  int
	text  strings.Builder
	file  *os.File
	out   *bufio.Writer
	last  atomic.Pointer[excerpt]
}

type excerpt struct {
	at   int
	text string
}

// Shelf returns a base for Read that has no members. If a version that is read on it is large, its members are
// kept in a file in dir, and so are those of its successors. A failure to read that file back is a panic.
func Shelf(dir string) *Roster { return &Roster{shared: &records{shelf: dir}} }

// anew returns empty records on the same shelf, for about so many bytes.
func (old *records) anew(bytes int) (s *records, err error) {
	if s = (&records{shelf: old.shelf}); s.shelf == "" || bytes < shelvedBytes {
		s.text.Grow(bytes)
		return s, nil
	}
	if s.file, err = os.CreateTemp(s.shelf, ".members-*"); err != nil {
		return nil, err
	}
	s.out = bufio.NewWriterSize(s.file, chunkSize)
	return s, os.Remove(s.file.Name())
}

func (s *records) add(record []byte) (offset uint32) {
	if s.file == nil {
		s.text.Write(record)
	} else {
		_, _ = s.out.Write(record) // close returns the error.
	}
	s.size += len(record)
	return uint32(s.size - len(record))
}

func (s *records) close() error {
	if s.file == nil {
		return nil
	}
	return s.out.Flush()
}

// from returns text that begins with the record at an offset.
func (s *records) from(at int) string {
	if s.file == nil {
		return s.text.String()[at:]
	}
	return s.fromFile(at)
}

// fromFile is apart since its frame is large, and would have each call to the API grow its stack.
func (s *records) fromFile(at int) string {
	length := 2 * maxMemberSize
	if e := s.last.Load(); e != nil && at >= e.at && at < e.at+len(e.text) {
		if min(at+maxMemberSize, s.size) <= e.at+len(e.text) {
			return e.text[at-e.at:]
		}
		length = readAhead
	}
	var space [readAhead]byte
	b := space[:min(length, s.size-at)]
	if _, err := s.file.ReadAt(b, int64(at)); err != nil {
		panic(fmt.Errorf("the disk has lost the roster's members: %w", err))
	}
	e := &excerpt{at, string(b)}
	s.last.Store(e)
	return e.text
}
