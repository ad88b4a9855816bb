package wire_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

var plain = wire.Message{Kind: wire.Level, Period: wire.Period{Version: 1, Epoch: 300}, Body: []byte{0xab, 0xcd}}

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

func messagesOf(frame []byte) (messages []wire.Message, err error) {
	err = wire.Each(frame, func(m wire.Message) { messages = append(messages, m) })
	return messages, err
}

func TestAFrameLeavesOutWhatTheLastRoutedMessageHad(t *testing.T) {
	first := plain.Along(3, 700, 800)
	later := first
	later.Epoch++
	var frame wire.Frame
	var want []wire.Message
	for _, c := range []struct {
		m           wire.Message
		headerBytes int // 0 for all
	}{
		{first, 0}, {first, 1}, {plain, 0}, {first.Along(3, 700, 900), 3}, {first.Along(4, 5, 900), 3},
		{first.Through(0), 8}, {first.Through(0), 1}, {first.Through(600), 3}, {first, 2}, {later, 0},
	} {
		before := len(frame.Bytes)
		frame.Add(&c.m)
		want = append(want, c.m)
		if got := len(frame.Bytes) - before - 1 - len(c.m.Body); got != cmp.Or(c.headerBytes, len(c.m.Encode())-len(c.m.Body)) {
			t.Errorf("the header of %+v takes %d bytes", c.m, got)
		}
	}
	if got, err := messagesOf(frame.Bytes); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it is read as %+v, %v", got, err)
	}
	for name, frame := range map[string][]byte{
		"like no message":   append(plain.AppendTo(nil), 1, 0x60),
		"not routed itself": append(first.AppendTo(nil), 2, 0x61, byte(wire.Vote)),
		"cut short":         append(first.AppendTo(nil), 1, 0x68),
	} {
		if got, err := messagesOf(frame); err == nil || len(got) != 1 {
			t.Errorf("one that is %s gives %+v, %v", name, got, err)
		}
	}
}

// FuzzFrame checks that a message has one whole encoding, and that a frame's messages outlast being written in either way.
func FuzzFrame(f *testing.F) {
	f.Add(append(plain.Along(3, 7, 128).AppendTo(plain.AppendTo(nil)), 3, 0x71, 0xa2, 9))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := wire.Decode(frame); err == nil && !bytes.Equal(m.Encode(), frame) {
			t.Errorf("%x is written again as %x", frame, m.Encode())
		}
		want, _ := messagesOf(frame)
		var whole, brief wire.Frame
		for _, m := range want {
			whole.Bytes = m.AppendTo(whole.Bytes)
			brief.Add(&m)
		}
		for _, again := range [][]byte{whole.Bytes, brief.Bytes} {
			if got, err := messagesOf(again); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%x is written again as %x: %v", frame, again, err)
			}
		}
	})
}
