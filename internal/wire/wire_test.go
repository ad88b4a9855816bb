package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/wire"
)

// padding is a field that no version has.
var padding = wire.Append([]byte{0xfa, 0x07}, make([]byte, 1000))

// Whatever a liar adds to a true message would otherwise go on every peer's disk and links.
func TestWhatIsKeptLosesItsPadding(t *testing.T) {
	for _, k := range []wire.Kind{
		&wire.Message_Notice{Notice: &wire.Notice{Epoch: 1}},
		&wire.Message_Beacon{Beacon: &wire.Beacon{Epoch: 1}},
		&wire.Message_Receipts{Receipts: &wire.Receipts{Epoch: 1}},
	} {
		plain := wire.Encode(k)
		padded := wire.Append(plain[:1:1], slices.Concat(plain[2:], padding))
		if got, err := wire.Decode(padded); err != nil || !bytes.Equal(wire.Encode(got), plain) {
			t.Errorf("%T: %d bytes became %d, error %v", k, len(plain), len(wire.Encode(got)), err)
		}
	}
}

func TestLimitsAndLaterVersions(t *testing.T) {
	if _, err := wire.Decode(wire.Encode(&wire.Message_Tips{Tips: make([]byte, wire.MaxMessageBytes)})); err == nil {
		t.Error("a message over the limit was decoded")
	}
	if k, err := wire.Decode(padding); k != nil || err != nil {
		t.Errorf("a message of an unknown kind gave %v, %v", k, err)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(wire.Append(wire.Append(nil, padding), wire.Encode(&wire.Message_Pulse{Pulse: &wire.Pulse{SentMs: 1}})))
	f.Add(wire.Append(nil, wire.Encode(&wire.Message_Probe{Probe: &wire.Roots{Roots: []uint64{1, 2}}})))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, frame []byte) {
		_ = wire.Each(frame, func(k wire.Kind, _ []byte) error {
			once := wire.Encode(k)
			if again, err := wire.Decode(once); err != nil || !bytes.Equal(wire.Encode(again), once) {
				t.Fatalf("%x does not survive a second decoding: %v", once, err)
			}
			return nil
		})
	})
}

func FuzzRecord(f *testing.F) {
	f.Add(wire.EncodeRecord(&wire.Record_AnsweredEpoch{AnsweredEpoch: 7}))
	f.Add(wire.EncodeRecord(&wire.Record_Edition{Edition: &wire.Notice{Body: []byte("entries")}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		if k, err := wire.DecodeRecord(record); err == nil {
			once := wire.EncodeRecord(k)
			if again, err := wire.DecodeRecord(once); err != nil || !bytes.Equal(wire.EncodeRecord(again), once) {
				t.Fatalf("%x does not survive a second decoding: %v", once, err)
			}
		}
	})
}
