package wire

import "errors"

// Most routed messages are much like the one before them in their frame. Such a one may have likeBits in place of its kind,
// with a bit for each field that differs, and then has only those fields.
const (
	likeBits, likeMask = 0x60, 0xe0

	otherKind, otherPath, otherOrigin, otherTo, otherVia = 1, 2, 4, 8, 16
)

// A Frame is messages that are being gathered for a link. The zero value is empty.
type Frame struct {
	Bytes []byte
	last  Message // the last routed one, without its body
}

// Add is Message.AppendTo, in fewer bytes.
func (f *Frame) Add(m *Message) {
	last := &f.last
	if !m.Routed || !last.Routed || m.Period != last.Period {
		f.Bytes = m.AppendTo(f.Bytes)
	} else {
		var space [maxHeaderBytes]byte
		b := append(space[:0], likeBits)
		if m.kindByte() != last.kindByte() {
			space[0], b = space[0]|otherKind, append(b, m.kindByte())
		}
		if m.Path != last.Path {
			space[0], b = space[0]|otherPath, AppendInt(b, m.Path)
		}
		if m.Origin != last.Origin {
			space[0], b = space[0]|otherOrigin, AppendPeer(b, m.Origin)
		}
		if m.To != last.To {
			space[0], b = space[0]|otherTo, AppendPeer(b, m.To)
		}
		if m.Detoured && (!last.Detoured || m.Via != last.Via) {
			space[0], b = space[0]|otherVia, AppendPeer(b, m.Via)
		}
		f.Bytes = append(append(AppendInt(f.Bytes, len(b)+len(m.Body)), b...), m.Body...)
	}
	if m.Routed {
		*last = *m
		last.Body = nil
	}
}

// A FrameReader takes a frame apart, up to its first malformed message.
type FrameReader struct {
	// Message is the one that Next has read, which took Bytes.
	Message
	Bytes int
	Err   error

	rest Reader
	last Message // the last routed one
}

// ReadFrame returns a reader whose messages point into the frame.
func ReadFrame(frame []byte) FrameReader { return FrameReader{rest: Reader{rest: frame}} }

// Next says whether it has read another message.
func (f *FrameReader) Next() bool {
	if !f.rest.More() || f.Err != nil {
		return false
	}
	r := Reader{rest: f.rest.Sized()}
	if f.Bytes = len(r.rest); r.More() && r.rest[0]&likeMask == likeBits {
		f.readLike(&r)
	} else {
		f.readHeader(&r)
	}
	if err := f.readBody(&r); err != nil {
		f.Err = errors.Join(f.rest.Err(), err)
	}
	if f.Routed {
		f.last = f.Message
	}
	return f.Err == nil
}

func (f *FrameReader) readLike(r *Reader) {
	others := r.Byte()
	if f.Message = f.last; others&otherKind != 0 {
		f.setKind(r.Byte())
	}
	if others&otherPath != 0 {
		f.Path = r.Int()
	}
	if others&otherOrigin != 0 {
		f.Origin = r.Peer()
	}
	if others&otherTo != 0 {
		f.To = r.Peer()
	}
	if others&otherVia != 0 {
		f.Via = r.Peer()
	}
	if !f.Detoured {
		f.Via = 0
	}
	if !f.Routed || !f.last.Routed {
		r.Fail()
	}
}

// Each calls do with the messages of a frame, up to the first that is malformed.
func Each(frame []byte, do func(Message)) error {
	f := ReadFrame(frame)
	for f.Next() {
		do(f.Message)
	}
	return f.Err
}
