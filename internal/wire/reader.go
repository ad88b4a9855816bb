package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// ErrMalformed is the error of a Reader.
var ErrMalformed = errors.New("a message is cut short, too long, or holds a number out of range")

// Reader takes a body apart. After a failure it returns zeros, so a caller checks Err once.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// More says whether there is more to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Fail makes the reader fail, for a caller that has read what cannot be.
func (r *Reader) Fail() { r.rest, r.err = nil, ErrMalformed }

// End is Err for a body that should have been read to its end.
func (r *Reader) End() error {
	if r.More() {
		r.Fail()
	}
	return r.err
}

// Uint64 reads a varint. Only the shortest form is taken, so a value has one encoding.
func (r *Reader) Uint64() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = r.rest[1:]
		return uint64(rest[0])
	}
	v, n := binary.Uvarint(r.rest)
	padded := n > 1 && r.rest[n-1] == 0
	if n <= 0 || padded {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads a varint below 2^31.
func (r *Reader) Int() int {
	v := r.Uint64()
	if v > math.MaxInt32 {
		r.Fail()
		return 0
	}
	return int(v)
}

// Peer reads a peer's id.
func (r *Reader) Peer() roster.ID { return roster.ID(r.Int()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Bytes(1); b != nil {
		return b[0]
	}
	return 0
}

// Bytes reads n bytes.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill reads as many bytes as into holds.
func (r *Reader) Fill(into []byte) { copy(into, r.Bytes(len(into))) }

// Sized reads what AppendSized wrote.
func (r *Reader) Sized() []byte { return r.Bytes(r.Int()) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Bytes(len(r.rest)) }

// AppendInt writes a number that is not negative as a varint.
func AppendInt(b []byte, v int) []byte { return binary.AppendUvarint(b, uint64(v)) }

// AppendPeer writes a peer's id as a varint.
func AppendPeer(b []byte, id roster.ID) []byte { return binary.AppendUvarint(b, uint64(id)) }

// AppendSized writes bytes after their length.
func AppendSized(b, bytes []byte) []byte { return append(AppendInt(b, len(bytes)), bytes...) }
