package wire_test

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

var plain = wire.Message{Kind: wire.Batch, Period: wire.Period{Version: 1, Epoch: 300}, Body: []byte{0xab, 0xcd}}

func unhex(s string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(s, " ", ""))
	if err != nil {
		panic(err)
	}
	return b
}

func TestVectors(t *testing.T) {
	for want, m := range map[string]wire.Message{
		"06 01 ac02 abcd":               plain,
		"86 01 ac02 03 07 8001 abcd":    plain.Along(3, 7, 128),
		"a6 01 ac02 03 07 8001 09 abcd": plain.Along(3, 7, 128).Through(9),
	} {
		if got := m.Encode(); !bytes.Equal(got, unhex(want)) {
			t.Errorf("%+v is written %x, want %s", m, got, want)
		}
		if got, err := wire.Decode(unhex(want)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%s is read as %+v, %v", want, got, err)
		}
	}
}

func TestMalformedMessages(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"empty":                 nil,
		"no epoch":              unhex("06 01"),
		"a padded number":       unhex("06 8100 01"),
		"a number over 64 bits": unhex("06 ffffffffffffffffff02 01"),
		"a path of 2^31":        unhex("86 01 01 8080808008 00 00"),
		"no destination":        unhex("86 01 01 03 07"),
		"too long":              append(unhex("06 01 01"), make([]byte, wire.MaxBodyBytes+1)...),
	} {
		if m, err := wire.Decode(encoded); err == nil {
			t.Errorf("%s: read as a %v", name, m.Kind)
		}
	}
}

func TestAFrameIsReadUpToItsFirstFault(t *testing.T) {
	widest := wire.Message{Kind: 31, Period: wire.Period{Version: math.MaxUint64, Epoch: math.MaxUint64}, Body: []byte{1}}
	messages := []wire.Message{plain, widest.Along(math.MaxInt32, math.MaxInt32, math.MaxInt32).Through(math.MaxInt32)}
	frame := messages[1].AppendTo(messages[0].AppendTo(nil))
	for cut, want := range [][]wire.Message{messages, messages[:1]} {
		var got []wire.Message
		err := wire.Each(frame[:len(frame)-cut], func(m wire.Message) { got = append(got, m) })
		if !reflect.DeepEqual(got, want) || (err != nil) != (cut > 0) {
			t.Errorf("with %d bytes cut off: %v, %v", cut, got, err)
		}
	}
}

func TestAddressingANeighbourEndsARoute(t *testing.T) {
	to := []roster.ID{4, 5}
	for i, m := range plain.Along(3, 7, 128).ForEach(to) {
		if m.To != to[i] || !bytes.Equal(m.Encode(), plain.Encode()) {
			t.Errorf("the copy for %d is %+v", to[i], m)
		}
	}
}

func TestEveryKindHasItsOwnName(t *testing.T) {
	var names []string
	for kind := range wire.Kinds + 1 {
		if name := kind.String(); name == "" || slices.Contains(names, name) {
			t.Errorf("kind %d is called %q", byte(kind), name)
		}
		names = append(names, kind.String())
	}
}

func TestAReaderStaysFailed(t *testing.T) {
	r := wire.NewReader(wire.AppendSized(nil, []byte("abc")))
	if r.Bytes(5) != nil || r.Byte() != 0 || r.More() || r.Err() == nil {
		t.Error("it read on after a failure")
	}
	if wire.NewReader([]byte{0}).End() == nil {
		t.Error("it ended with a byte left")
	}
}

// FuzzFrame checks that a frame has one encoding.
func FuzzFrame(f *testing.F) {
	f.Add(plain.Along(3, 7, 128).AppendTo(plain.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var again []byte
		err := wire.Each(frame, func(m wire.Message) { again = m.AppendTo(again) })
		if !bytes.HasPrefix(frame, again) || err == nil && len(again) != len(frame) {
			t.Errorf("%x is written again as %x", frame, again)
		}
	})
}
