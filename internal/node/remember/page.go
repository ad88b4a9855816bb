package remember

// A query is the name of a summary, and a size. Its page has the member's summaries from that one back, each after its length,
// until they have that size. Before them comes a byte, the page's word.
// A query for loose notes has a time and a hash instead. Its page is a word, the first hash that it does not cover or 0, and the notes.

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxPageKiB leaves room for the summary that passes it, in what a link takes.
const maxPageKiB = 208

// The bits of a page's word.
const (
	noRoom    = 1 << iota // the member has had none for summaries so old
	loosePage             // it has notes
	isWhole               // the member lacks no past listing
	forgot                // it has lost some, or has never had them, and is not whole yet
)

var errPage = errors.New("that is no page of past listings")

type query struct {
	From  rules.Ref
	Loose bool
	KiB   uint8
}

func (q query) pack() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, q) // Its size is fixed.
	return b
}

// Page answers another node's query. A page denies what it leaves out, so a store that cannot give all that it has gives none.
// One that is itself fetching does answer, or after an outage all would wait for each other: what it may yet learn, others can tell.
// But its word says so, and it vouches for nothing.
func (s *Store) Page(asked []byte) ([]byte, error) {
	var q query
	if size, err := binary.Decode(asked, binary.BigEndian, &q); err != nil || size != len(asked) || q.KiB > maxPageKiB {
		return nil, errPage
	}
	word, pageOf := s.word(time.Now()), s.pageOfSummaries // It may become whole after the page was read.
	if q.Loose {
		pageOf = s.pageOfLoose
	}
	page, err := pageOf(q)
	if err == nil {
		page[0] |= word
	}
	return page, err
}

func (s *Store) pageOfSummaries(q query) ([]byte, error) {
	numbers, err := s.archive.numbers()
	if err != nil {
		return nil, err
	}
	page, from := []byte{0}, volumeOf(q.From.TimeMS)
	if s.archive.hadNoRoomFor(from) {
		page[0] = noRoom
	}
	end, _ := slices.BinarySearch(numbers, from+1)
	for _, number := range slices.Backward(numbers[:end]) {
		v, err := s.archive.read(number)
		if err != nil {
			return nil, err
		}
		for _, ref := range newestFirst(wellFormed(v.packed)) {
			if ref.Compare(q.From) <= 0 {
				page = wire.AppendSized(page, v.packed[ref])
			}
			if len(page) > int(q.KiB)<<10 {
				return page, nil
			}
		}
	}
	return page, nil
}

func wellFormed(summaries map[rules.Ref][]byte) map[rules.Ref][]byte {
	maps.DeleteFunc(summaries, func(_ rules.Ref, packed []byte) bool {
		_, err := rules.ReadSummary(packed)
		return err != nil
	})
	return summaries
}

type page struct {
	bytes     int
	word      byte
	summaries map[rules.Ref][]byte
	// notes are the member's loose ones, up to the hash last.
	notes []note
	last  uint64
}

func readPage(b []byte) (page, error) {
	const header = 1 + 8
	if len(b) >= header && b[0]&loosePage != 0 && (len(b)-header)%noteBytes == 0 {
		p := page{bytes: len(b), word: b[0], last: binary.BigEndian.Uint64(b[1:]) - 1}
		for packed := range slices.Chunk(b[header:], noteBytes) {
			p.notes = append(p.notes, noteOf(packed))
		}
		return p, nil
	}
	in := wire.NewReader(b)
	return page{bytes: len(b), word: in.Byte(), summaries: wellFormed(unpack(in)), last: math.MaxUint64}, in.Err()
}
