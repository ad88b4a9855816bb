package trace

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
)

// Writer streams a trace, and refuses whatever a Reader would.
type Writer struct {
	out    *bufio.Writer
	json   *json.Encoder
	number int
	valid  *validator
}

// NewWriter writes the header. The caller must Flush after the last line.
func NewWriter(out io.Writer, h Header) (*Writer, error) {
	valid, err := newValidator(h)
	if err != nil {
		return nil, fmt.Errorf("trace header: %w", err)
	}
	if h.Liars == nil {
		h.Liars = []int{} // Other tools expect a list, not null.
	}
	w := &Writer{out: bufio.NewWriterSize(out, 64<<10), number: 1, valid: valid}
	w.json = json.NewEncoder(w.out)
	return w, w.json.Encode(h)
}

// Write appends a line.
func (w *Writer) Write(l Line) error {
	w.number++
	if err := w.valid.check(l); err != nil {
		return fmt.Errorf("trace line %d: %w", w.number, err)
	}
	return w.json.Encode(l)
}

// Flush writes out what is buffered.
func (w *Writer) Flush() error { return w.out.Flush() }
