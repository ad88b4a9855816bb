package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
)

// listingPieceBytes is how much of a listing is in memory at once.
const listingPieceBytes = 32 << 10

var listingPieces = sync.Pool{New: func() any { return new([listingPieceBytes]byte) }}

// A listing is an answer with many entries. They are written a piece at a time:
// an expiry is megabytes of JSON, and several times that as Go values.
type listing struct {
	rest    any // a client type whose Items is nil
	entries []list.Entry
	bars    rules.Bars
	book    *clearing.Book
}

func (s *server) listing(rest any, entries []list.Entry) listing {
	return listing{rest, entries, s.node.List().Bars(), s.local.Clearings}
}

func (l listing) write(w http.ResponseWriter) {
	const roomForOne = 320
	rest, _ := json.Marshal(l.rest) // It has only strings and numbers.
	before, after, _ := bytes.Cut(rest, []byte(`"items":null`))
	buffer := listingPieces.Get().(*[listingPieceBytes]byte)
	defer listingPieces.Put(buffer)

	w.Header().Set("Content-Type", jsonType)
	piece := append(append(buffer[:0], before...), `"items":[`...)
	for i, e := range l.entries {
		if i > 0 {
			piece = append(piece, ',')
		}
		if piece = appendEntry(piece, e, answer.StatusOf(l.bars, e), l.book.Cleared(e.Item.Fingerprint())); len(piece) > listingPieceBytes-roomForOne {
			if _, err := w.Write(piece); err != nil {
				return // The client has left.
			}
			piece = piece[:0]
		}
	}
	_, _ = w.Write(append(append(append(piece, ']'), after...), '\n'))
}

// appendEntry writes what encoding/json would make of a client.Entry.
func appendEntry(b []byte, e list.Entry, status string, cleared bool) []byte {
	b = hex.AppendEncode(append(b, `{"fingerprint":"`...), e.Item.Fingerprint())
	b = append(append(b, `","scheme":"`...), e.Item.Scheme().String()...)
	b = strconv.AppendInt(append(b, `","count":`...), int64(e.Count), 10)
	b = strconv.AppendUint(append(b, `,"counted_in":`...), e.HeldIn(), 10)
	if e.LateBy > 0 {
		b = strconv.AppendUint(append(b, `,"late_by":`...), e.LateBy, 10)
	}
	if cleared {
		b = append(b, `,"cleared":true`...)
	}
	return append(append(append(b, `,"status":"`...), status...), `"}`...)
}
