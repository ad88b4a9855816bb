// Package wire is the schema of peers' messages and log records, and their framing.
//
// Decoded messages point into their input: copy what must outlive it.
package wire

//go:generate go tool -modfile=../../tools/go.mod buf generate

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxMessageBytes bounds one message.
const MaxMessageBytes = 2 << 20

// Kind is any one of the things that a Message can be.
type Kind = isMessage_Kind

// RecordKind is any one of the things that a Record can be.
type RecordKind = isRecord_Kind

// Encode returns a message's bytes.
func Encode(k Kind) []byte { return must((&Message{Kind: k}).MarshalVT()) }

// EncodeRecord returns a record's bytes.
func EncodeRecord(k RecordKind) []byte { return must((&Record{Kind: k}).MarshalVT()) }

func must(b []byte, err error) []byte {
	if err != nil {
		panic(err) // Only invalid UTF-8 can fail, and the schema has no strings.
	}
	return b
}

// Decode is the inverse of Encode. A message from a later version has a nil Kind.
func Decode(b []byte) (Kind, error) {
	if len(b) > MaxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", len(b), MaxMessageBytes)
	}
	var m Message
	if err := m.UnmarshalVTUnsafe(b); err != nil {
		return nil, fmt.Errorf("decoding a message: %w", err)
	}
	dropUnknown(m.Kind)
	return m.Kind, nil
}

// dropUnknown strips the messages that are logged or passed on as they came.
// No signature covers an unknown field, so a liar could pad them to the limit.
func dropUnknown(k Kind) {
	switch m := k.(type) {
	case *Message_Beacon:
		m.Beacon.unknownFields = nil
	case *Message_Notice:
		m.Notice.unknownFields = nil
	case *Message_Receipts:
		m.Receipts.unknownFields = nil
	}
}

// DecodeRecord is the inverse of EncodeRecord.
func DecodeRecord(b []byte) (RecordKind, error) {
	var r Record
	if err := r.UnmarshalVTUnsafe(b); err != nil {
		return nil, fmt.Errorf("decoding a record: %w", err)
	}
	return r.Kind, nil
}

// Append adds an encoded message to a frame.
func Append(frame, message []byte) []byte {
	return append(binary.AppendUvarint(frame, uint64(len(message))), message...)
}

// Each calls do with the messages of a frame, decoded and as they came, until one fails.
func Each(frame []byte, do func(k Kind, encoded []byte) error) error {
	for r := NewReader(frame); r.More(); {
		encoded := r.Sized()
		if r.Err() != nil {
			return r.Err()
		}
		k, err := Decode(encoded)
		if err == nil {
			err = do(k, encoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errShort = errors.New("packed bytes are cut short, or hold a number out of range")

// Reader takes apart the lists that messages pack into bytes. After a failure
// it returns zeros, so a caller checks Err once for each element.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// More says whether there is more to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Left returns the number of bytes not yet read.
func (r *Reader) Left() int { return len(r.rest) }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Uint32 reads a varint.
func (r *Reader) Uint32() uint32 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v>>32 != 0 {
		r.rest, r.err = nil, errShort
		return 0
	}
	r.rest = r.rest[n:]
	return uint32(v)
}

// Bytes reads n bytes.
func (r *Reader) Bytes(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.rest, r.err = nil, errShort
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Sized reads what Append wrote.
func (r *Reader) Sized() []byte { return r.Bytes(int(r.Uint32())) }

// AppendUint32 writes what Reader.Uint32 reads.
func AppendUint32(b []byte, v uint32) []byte { return binary.AppendUvarint(b, uint64(v)) }
