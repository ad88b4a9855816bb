package wal

import (
	"bytes"
	"testing"
)

func FuzzCommit(f *testing.F) {
	f.Add(commit{9, []change{{name: "a", born: 1, length: 5, tail: []byte("tail")}, {name: "b", removed: true}}}.appendTo(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		c, ok := parseCommit(b)
		if !ok {
			return
		}
		if again := c.appendTo(nil); !bytes.Equal(again, b) {
			t.Errorf("%x is read as a commit that is written %x", b, again)
		}
		for n := range b {
			if _, ok := parseCommit(b[:n]); ok {
				t.Errorf("%d bytes of %x pass for a whole commit", n, b)
			}
		}
	})
}
