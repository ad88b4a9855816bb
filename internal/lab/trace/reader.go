package trace

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// maxLineBytes leaves room for one line that names each of MaxNodes peers.
const maxLineBytes = 16 << 20

// Reader streams a trace. Its errors give the line's number.
type Reader struct {
	Header Header

	lines  *bufio.Scanner
	number int
	valid  *validator
}

// NewReader reads and validates the header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{lines: bufio.NewScanner(in)}
	r.lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	text, err := r.scan()
	if err == io.EOF {
		return nil, errors.New("the trace is empty; `tallylab trace steady` prints one")
	} else if err != nil {
		return nil, err
	}
	// Unknown keys pass here, so that an older lab can play a newer one's trace.
	if err := json.Unmarshal(text, &r.Header); err != nil {
		return nil, r.here(err)
	}
	if r.valid, err = newValidator(r.Header); err != nil {
		return nil, r.here(err)
	}
	return r, nil
}

// Next returns the next line, with fingerprints in lower case, or io.EOF
// after the last. The caller may keep the line's slices.
func (r *Reader) Next() (Line, error) {
	text, err := r.scan()
	if err != nil {
		return Line{}, err
	}
	line, err := decodeLine(text)
	if err == nil {
		err = r.valid.check(line)
	}
	if err != nil {
		return Line{}, r.here(err)
	}
	line.Deliver, line.Item = strings.ToLower(line.Deliver), strings.ToLower(line.Item)
	return line, nil
}

// scan returns the next line that is not blank.
func (r *Reader) scan() ([]byte, error) {
	for r.number++; r.lines.Scan(); r.number++ {
		if text := bytes.TrimSpace(r.lines.Bytes()); len(text) > 0 {
			return text, nil
		}
	}
	if err := r.lines.Err(); err != nil {
		return nil, r.here(err)
	}
	return nil, io.EOF
}

func (r *Reader) here(err error) error { return fmt.Errorf("trace line %d: %w", r.number, err) }

func decodeLine(text []byte) (Line, error) {
	var wire struct {
		Line
		T *float64 `json:"t"` // Shadows Line.T, to tell a missing time from zero.
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	if err := d.Decode(&wire); err != nil {
		return Line{}, err
	}
	if d.InputOffset() != int64(len(text)) {
		return Line{}, errors.New("there is text after the object; put each event on its own line")
	}
	if wire.T == nil {
		return Line{}, errors.New(`"t" is missing`)
	}
	wire.Line.T = *wire.T
	return wire.Line, nil
}
