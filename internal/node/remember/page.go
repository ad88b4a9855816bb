package remember

// A query is the name of a summary, and a size. Its page has the member's summaries from that one back, each after its length,
// until they have that size. A byte before them says whether the member has had no room for any so old.

import (
	"encoding/binary"
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxPageKiB leaves room for the summary that passes it, in what a link takes.
const maxPageKiB = 224

var errPage = errors.New("that is no page of past listings")

type query struct {
	From rules.Ref
	KiB  uint8
}

func (q query) pack() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, q) // Its size is fixed.
	return b
}

// Page answers another node's query. A page denies what it leaves out, so a store that cannot give all that it has gives none.
// One that is itself fetching does answer, or after an outage all would wait for each other: what it may yet learn, others can tell.
func (s *Store) Page(asked []byte) ([]byte, error) {
	var q query
	if size, err := binary.Decode(asked, binary.BigEndian, &q); err != nil || size != len(asked) || q.KiB > maxPageKiB {
		return nil, errPage
	}
	numbers, err := s.archive.numbers()
	if err != nil {
		return nil, err
	}
	page, from := []byte{0}, volumeOf(q.From.TimeMS)
	if s.archive.hadNoRoomFor(from) {
		page[0] = 1
	}
	end, _ := slices.BinarySearch(numbers, from+1)
	for _, number := range slices.Backward(numbers[:end]) {
		v, err := s.archive.read(number)
		if err != nil {
			return nil, err
		}
		for _, ref := range newestFirst(v.packed) {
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

type page struct {
	bytes     int
	noRoom    bool
	summaries map[rules.Ref][]byte
}

func readPage(b []byte) (page, error) {
	in := wire.NewReader(b)
	return page{len(b), in.Byte() == 1, unpack(in)}, in.Err()
}
