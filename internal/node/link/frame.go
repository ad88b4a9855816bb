package link

import "encoding/binary"

// A message is a four-byte header, which is either the signal or the length of
// the frame that follows.
const (
	headerBytes = 4

	signalHere uint32 = 0xffff_fffe // "I am using this connection"
)

// A decoder splits a stream into messages, however it is cut up.
type decoder struct {
	header [headerBytes]byte
	filled int    // bytes of header seen
	frame  []byte // grows as bytes come, since a header alone costs its sender nothing
}

// feed calls emit for each message that data completes. Only the signal has a nil frame. One that is whole in data is not copied.
func (d *decoder) feed(data []byte, emit func(header uint32, frame []byte)) error {
	for len(data) > 0 {
		n := copy(d.header[d.filled:], data)
		d.filled, data = d.filled+n, data[n:]
		if d.filled < headerBytes {
			return nil
		}
		header := binary.BigEndian.Uint32(d.header[:])
		if header != signalHere {
			if header > MaxFrameBytes {
				return errMalformed
			}
			if n = min(int(header)-len(d.frame), len(data)); n == int(header) {
				d.frame, data = data[:n:n], data[n:]
			} else {
				d.frame, data = append(d.frame, data[:n]...), data[n:]
			}
			if len(d.frame) < int(header) {
				return nil
			}
		}
		emit(header, d.frame)
		*d = decoder{}
	}
	return nil
}
