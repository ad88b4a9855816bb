package link

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func encode(header uint32, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, header), frame...)
}

// FuzzDecoder checks that the messages are the stream's own, however it is cut up.
func FuzzDecoder(f *testing.F) {
	f.Add(slices.Concat(encode(2, []byte("hi")), encode(signalHere, nil), encode(0, nil)), uint8(0))
	f.Add(encode(MaxFrameBytes, []byte("and no more")), uint8(2))
	f.Add(encode(MaxFrameBytes+1, nil), uint8(9))
	f.Fuzz(func(t *testing.T, stream []byte, cut uint8) {
		var d decoder
		var again []byte
		var err error
		for piece := range slices.Chunk(stream, int(cut)+1) {
			err = d.feed(piece, func(header uint32, frame []byte) {
				if (frame == nil) != (header >= signalHere) || frame != nil && len(frame) != int(header) {
					t.Fatalf("header %d came with frame %q", header, frame)
				}
				again = append(again, encode(header, frame)...)
			})
			if err != nil {
				break
			}
		}
		again = slices.Concat(again, d.header[:d.filled], d.frame)
		if !bytes.HasPrefix(stream, again) || err == nil && len(again) != len(stream) {
			t.Fatalf("decoded %q from %q, err %v", again, stream, err)
		}
		if cap(d.frame) > 2*len(stream)+8 {
			t.Fatalf("%d bytes made the decoder hold %d", len(stream), cap(d.frame))
		}
	})
}
