package trace

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"
)

const (
	header = `{"nodes": 6, "epoch": 20, "epochs": 4, "popular": 0.5, "rare": 0.2, "liars": [4, 5]}` + "\n"
	item   = `"000102030405060708090A0B0C0D0E0F"`
	sample = header + `{"t": 1.25, "deliver": ` + item + `, "to": [1, 4]}

{"t": 3, "attack": "frame", "item": ` + item + `, "by": [4]}
{"t": 3, "attack": "flood", "count": 10000, "shared": true, "by": [4]}
{"t": 3, "attack": "eclipse", "victims": [1], "by": [4]}
{"t": 3, "attack": "silent", "by": []}
{"t": 9, "fault": "kill", "peers": [1]}
{"t": 9, "fault": "partition", "sides": [[0, 1], [2, 3]]}
{"t": 30, "fault": "heal"}`
)

func readAll(text string) (Header, []Line, error) {
	r, err := NewReader(strings.NewReader(text))
	if err != nil {
		return Header{}, nil, err
	}
	var lines []Line
	for {
		line, err := r.Next()
		if err == io.EOF {
			return r.Header, lines, nil
		} else if err != nil {
			return r.Header, lines, err
		}
		lines = append(lines, line)
	}
}

func TestReadsEveryKindOfLine(t *testing.T) {
	h, lines, err := readAll(sample)
	if err != nil || len(lines) != 8 || h.Length().Seconds() != 80 {
		t.Fatalf("got %+v, %d lines, %v", h, len(lines), err)
	}
	want := Line{T: 1.25, Deliver: "000102030405060708090a0b0c0d0e0f", To: []int{1, 4}}
	if !reflect.DeepEqual(lines[0], want) {
		t.Fatalf("first line = %+v, want %+v", lines[0], want)
	}
}

func TestRefusals(t *testing.T) {
	for _, tc := range []struct{ text, want string }{
		{"", "empty"},
		{`{"nodes": 0}`, `line 1: "nodes"`},
		{strings.Replace(header, "0.2", "0.6", 1), "rare < popular"},
		{strings.Replace(header, "4, 5", "4, 4", 1), "peer 4 twice"},
		{header + "\n" + `{"t": 1`, "line 3"},
		{header + `{"fault": "heal"}`, `"t" is missing`},
		{header + `{"t": 2, "fault": "heal"}` + "\n" + `{"t": 1, "fault": "heal"}`, `line 3: "t" is 1`},
		{header + `{"t": 1, "fault": "heal"} {}`, "text after"},
		{header + `{"t": 1, "fualt": "heal"}`, "unknown field"},
		{header + `{"t": 1, "fault": "heal", "attack": "silent"}`, "exactly one"},
		{header + `{"t": 1, "deliver": "abcd", "to": [1]}`, "16 to 64 bytes"},
		{header + `{"t": 1, "deliver": ` + item + `}`, `"to" is missing`},
		{header + `{"t": 1, "deliver": ` + item + `, "to": [6]}`, "from 0 to 5"},
		{header + `{"t": 1, "deliver": ` + item + `, "to": [1], "scheme": "claim"}`, "one of stamp"},
		{strings.Replace(header, "{", `{"sizes": {"hopes": 2}, `, 1), "one of committee_size"},
		{strings.Replace(header, "{", `{"sizes": {"hops": 0}, `, 1), `"hops" is 0`},
		{header + `{"t": 1, "attack": "sulk", "by": [4]}`, "one of frame"},
		{header + `{"t": 1, "attack": "silent", "by": [3]}`, "not among"},
		{header + `{"t": 1, "attack": "bury", "by": [4]}`, `"item"`},
		{header + `{"t": 1, "attack": "flood", "by": [4]}`, `"count"`},
		{header + `{"t": 1, "attack": "eclipse", "by": [4]}`, `"victims"`},
		{header + `{"t": 1, "fault": "kill"}`, `"peers"`},
		{header + `{"t": 1, "fault": "kill", "peers": [1], "limits": {"cores": 1}}`, `takes "limits"`},
		{header + `{"t": 1, "fault": "limit", "peers": [1], "limits": {"speed": -1}}`, "the value -1"},
		{header + `{"t": 1, "fault": "partition", "sides": [[1]]}`, "two or more"},
		{header + `{"t": 1, "fault": "partition", "sides": [[1], [1]]}`, "twice"},
		{header + `{"t": 1, "fault": "kill", "peers": [1], "leave": [1]}`, `takes "join" and "leave"`},
		{header + `{"t": 1, "fault": "roster", "join": [7]}`, "which is 6"},
		{header + `{"t": 1, "fault": "roster", "join": [6], "leave": [6]}`, "from 0 to 5"},
		{header + strings.Repeat(`{"t": 1, "fault": "roster", "leave": [1]}`+"\n", 2), "already left"},
		{header + `{"t": 1, "fault": "roster", "leave": [0, 1, 2, 3, 4, 5]}`, "no peer is left"},
		{header + strings.Repeat(" ", maxLineBytes+1), "line 2"},
	} {
		if _, _, err := readAll(tc.text); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%.200s\ngot %v, want an error with %q", tc.text, err, tc.want)
		}
	}
}

// FuzzReader checks that whatever is read can be written, and reads back the same.
func FuzzReader(f *testing.F) {
	f.Add(sample)
	f.Fuzz(func(t *testing.T, text string) {
		h, lines, _ := readAll(text)
		if len(lines) == 0 {
			return
		}
		var out bytes.Buffer
		w, err := NewWriter(&out, h)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range lines {
			if err := w.Write(line); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		if _, again, err := readAll(out.String()); err != nil || !reflect.DeepEqual(again, lines) {
			t.Fatalf("read back %+v, %v; want %+v", again, err, lines)
		}
	})
}
