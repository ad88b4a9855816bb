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
func Decode(b []byte) (Kind, error) { return decodeInto(nil, b) }

// decodeInto uses an empty message of the right kind, if it is given one.
func decodeInto(empty Kind, b []byte) (Kind, error) {
	if len(b) > MaxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", len(b), MaxMessageBytes)
	}
	m := Message{Kind: empty}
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

// Decoder reads frames. The commonest kinds of message are decoded into the same
// memory each time, so a parcel, a pulse or an offer is good only until the next.
type Decoder struct {
	parcel Message_Parcel
	pulse  Message_Pulse
	offer  Message_Offer
	bodies struct {
		parcel Parcel
		pulse  Pulse
		offer  Offer
	}
}

// The first bytes of those kinds: a field's number, and the type of one that has a length.
const pulseTag, parcelTag, offerTag = 1<<3 | 2, 2<<3 | 2, 5<<3 | 2

func (d *Decoder) empty(encoded []byte) Kind {
	switch b := &d.bodies; {
	case len(encoded) == 0:
	case encoded[0] == parcelTag:
		b.parcel, d.parcel.Parcel = Parcel{}, &b.parcel
		return &d.parcel
	case encoded[0] == pulseTag:
		b.pulse, d.pulse.Pulse = Pulse{}, &b.pulse
		return &d.pulse
	case encoded[0] == offerTag:
		b.offer, d.offer.Offer = Offer{}, &b.offer
		return &d.offer
	}
	return nil
}

// Each calls do with the messages of a frame, decoded and as they came, until one fails.
func Each(frame []byte, do func(k Kind, encoded []byte) error) error { return each(frame, Decode, do) }

// Each is the package's Each, for a caller that keeps none of the commonest messages.
func (d *Decoder) Each(frame []byte, do func(k Kind, encoded []byte) error) error {
	return each(frame, d.Decode, do)
}

// Decode is the package's Decode, for such a caller.
func (d *Decoder) Decode(b []byte) (Kind, error) { return decodeInto(d.empty(b), b) }

func each(frame []byte, decode func([]byte) (Kind, error), do func(k Kind, encoded []byte) error) error {
	for r := NewReader(frame); r.More(); {
		encoded := r.Sized()
		if r.Err() != nil {
			return r.Err()
		}
		k, err := decode(encoded)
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
