package remember

// A node that has missed listings asks members for their notes, a page at a time.
// A query is a time and a hash. Its page is the last hash that it covers, and then in order the notes of that time or later.

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

const (
	// pageBlocks are read for one page, however many notes they give.
	pageBlocks = 64
	pageNotes  = pageBlocks * blockNotes
)

var (
	errPage       = errors.New("that is no page of past listings")
	errIncomplete = errors.New("some past listings cannot be given now")
)

func query(since uint32, from uint64) []byte { return note{from, since}.appendTo(nil) }

// Page answers another node's query. A page denies what it leaves out, so a store that cannot give all that it has gives none.
// One that is itself fetching does answer, or after an outage all would wait for each other: what it may yet learn, others can tell.
func (s *Store) Page(query []byte) ([]byte, error) {
	if len(query) != noteBytes {
		return nil, errPage
	}
	asked := noteOf(query)
	last, found := uint64(math.MaxUint64), map[uint64]uint32{}
	s.mu.RLock()
	incomplete := !s.loaded || s.closed || s.unlisted || len(s.held) > 0 || len(s.pending) >= maxPending || s.unreadSince(time.Unix(int64(asked.at), 0))
	for hash, at := range s.pending {
		if hash >= asked.hash && at >= asked.at && !incomplete {
			found[hash] = at
		}
	}
	generations := slices.DeleteFunc(slices.Clone(s.generations), func(g *generation) bool { return g.file == nil || g.newest < asked.at })
	s.mu.RUnlock()
	if incomplete {
		return nil, errIncomplete
	}
	for _, g := range generations {
		first, exact := slices.BinarySearch(g.firsts, asked.hash)
		if !exact {
			first = max(0, first-1)
		}
		end := first + pageBlocks/len(generations)
		if end < len(g.firsts) {
			last = min(last, g.firsts[end]-1)
		}
		blocks := make([]byte, (min(end*blockNotes, g.notes)-first*blockNotes)*noteBytes)
		if err := g.read(blocks, first); err != nil {
			return nil, err
		}
		for b := range slices.Chunk(blocks, noteBytes) {
			if n := noteOf(b); n.hash >= asked.hash && n.at >= asked.at {
				found[n.hash] = max(found[n.hash], n.at)
			}
		}
	}
	notes := sortedNotes(found)
	if len(notes) > pageNotes {
		last = min(last, notes[pageNotes].hash-1)
	}
	page := binary.BigEndian.AppendUint64(nil, last)
	for _, n := range notes {
		if n.hash <= last {
			page = n.appendTo(page)
		}
	}
	return page, nil
}

// readPage refuses notes that are out of order, so that nobody gives one twice.
func readPage(page []byte, from uint64) (notes []note, last uint64, err error) {
	if len(page) < 8 || (len(page)-8)%noteBytes != 0 || binary.BigEndian.Uint64(page) < from {
		return nil, 0, errPage
	}
	last = binary.BigEndian.Uint64(page)
	for b := range slices.Chunk(page[8:], noteBytes) {
		n := noteOf(b)
		if n.hash < from || n.hash > last || len(notes) > 0 && n.hash <= notes[len(notes)-1].hash {
			return nil, 0, errPage
		}
		notes = append(notes, n)
	}
	return notes, last, nil
}
