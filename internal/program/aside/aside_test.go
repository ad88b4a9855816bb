package aside

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAStalledReaderGetsTheFirstLinesInOrderAndIsToldOfTheRest(t *testing.T) {
	const sent = 3 * maxWaitingBytes / 1000
	reader, pipe := io.Pipe()
	var w *Writer
	w = New(pipe, func(lines int) { fmt.Fprintln(w, "lost", lines) })
	for i := range sent {
		fmt.Fprintf(w, "%0999d\n", i)
	}
	w.Flush(time.Millisecond)
	go func() {
		w.Flush(time.Minute)
		pipe.Close()
	}()
	text, _ := io.ReadAll(reader)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	kept, last := lines[:len(lines)-1], lines[len(lines)-1]
	if len(kept) < sent/3 || last != fmt.Sprint("lost ", sent-len(kept)) {
		t.Fatalf("%d of %d lines came, and then %.40q", len(kept), sent, last)
	}
	for i, line := range kept[:sent/3] {
		if line != fmt.Sprintf("%0999d", i) {
			t.Fatalf("line %d is %s", i, strings.TrimLeft(line, "0"))
		}
	}
}
