package remember

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	noteBytes = 8 + 4
	// blockNotes are read to find one.
	blockNotes    = 256
	checksumBytes = crc32.Size
	fileSuffix    = ".listed"
)

// note says when the item with a hash was last listed, in seconds since 1970.
type note struct {
	hash uint64
	at   uint32
}

func (n note) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, n.hash), n.at)
}

func noteOf(b []byte) note { return note{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:])} }

func sortedNotes(pending map[uint64]uint32) []note {
	notes := make([]note, 0, len(pending))
	for hash, at := range pending {
		notes = append(notes, note{hash, at})
	}
	slices.SortFunc(notes, func(a, b note) int { return cmp.Compare(a.hash, b.hash) })
	return notes
}

// generation is a file of notes in order of hash, followed by their checksum. It is replaced, never changed.
type generation struct {
	number uint64
	file   *os.File // Nil until it is first written.
	notes  int
	// firsts has the first hash of each block.
	firsts []uint64
}

func openGeneration(path string) (*generation, error) {
	digits, ours := strings.CutSuffix(filepath.Base(path), fileSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || !ours {
		return nil, fmt.Errorf("%s was left half written", path)
	}
	file, size, err := disk.Open(path, DefaultBudgetBytes)
	if err != nil {
		return nil, err
	}
	g := &generation{number: number, file: file, notes: int(size / noteBytes)}
	read := 0
	err = g.each(func(n note) {
		if read%blockNotes == 0 {
			g.firsts = append(g.firsts, n.hash)
		}
		read++
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return g, nil
}

// each visits the notes in order. Only its result says whether they were sound.
func (g *generation) each(visit func(note)) error {
	if g.file == nil {
		return nil
	}
	in := io.NewSectionReader(g.file, 0, int64(g.notes*noteBytes+checksumBytes))
	block, sum := make([]byte, blockNotes*noteBytes), crc32.NewIEEE()
	for left := g.notes; left > 0; left -= blockNotes {
		block = block[:min(left, blockNotes)*noteBytes]
		if _, err := io.ReadFull(in, block); err != nil {
			return fmt.Errorf("reading %s: %w", g.file.Name(), err)
		}
		sum.Write(block)
		for b := range slices.Chunk(block, noteBytes) {
			visit(noteOf(b))
		}
	}
	if rest, err := io.ReadAll(in); err != nil || !slices.Equal(rest, sum.Sum(nil)) {
		return fmt.Errorf("%s is damaged", g.file.Name())
	}
	return nil
}

type blockBuffer [blockNotes * noteBytes]byte

// buffers spare a lookup an allocation for each generation.
var buffers = sync.Pool{New: func() any { return new(blockBuffer) }}

// find returns 0 if the hash has no note, or the disk fails.
func (g *generation) find(hash uint64) (at uint32) {
	i, exact := slices.BinarySearch(g.firsts, hash)
	if !exact {
		i--
	}
	if i < 0 {
		return 0
	}
	buffer := buffers.Get().(*blockBuffer)
	defer buffers.Put(buffer)
	block := buffer[:min(g.notes-i*blockNotes, blockNotes)*noteBytes]
	if _, err := g.file.ReadAt(block, int64(i*len(buffer))); err != nil {
		return 0
	}
	for b := range slices.Chunk(block, noteBytes) {
		if n := noteOf(b); n.hash == hash {
			return n.at
		}
	}
	return 0
}

// merge writes a file with the generation's notes and these, which are sorted, in place of its own.
func (g *generation) merge(dir string, notes []note) (*generation, error) {
	path := filepath.Join(dir, fmt.Sprintf("%020d%s", g.number, fileSuffix))
	err := disk.Stream(path, merger{g, notes}, disk.Secret)
	if errors.Is(err, errUnsound) { // It would fail every flush from now on, so it is forgotten.
		err = disk.Stream(path, merger{&generation{}, notes}, disk.Secret)
	}
	if err != nil {
		return nil, err
	}
	return openGeneration(path)
}

var errUnsound = errors.New("the generation cannot be read")

// merger streams two sorted runs of notes as one, so that a generation is never in memory.
type merger struct {
	old   *generation
	fresh []note
}

func (m merger) WriteTo(w io.Writer) (written int64, err error) {
	sum := crc32.NewIEEE()
	out := bufio.NewWriterSize(io.MultiWriter(w, sum), 64<<10)
	put := func(n note) {
		size, _ := out.Write(n.appendTo(out.AvailableBuffer())) // Flush returns the error.
		written += int64(size)
	}
	fresh := m.fresh
	err = m.old.each(func(old note) {
		for ; len(fresh) > 0 && fresh[0].hash <= old.hash; fresh = fresh[1:] {
			if fresh[0].hash == old.hash {
				old.at = max(old.at, fresh[0].at)
			} else {
				put(fresh[0])
			}
		}
		put(old)
	})
	if err != nil {
		return written, errors.Join(errUnsound, err)
	}
	for _, n := range fresh {
		put(n)
	}
	if err := out.Flush(); err != nil {
		return written, err
	}
	size, err := w.Write(sum.Sum(nil))
	return written + int64(size), err
}
