package roster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

var errTruncated = errors.New("it ends too soon")

// bufferSize bytes are read at a time. No field is longer.
const bufferSize = 64 << 10

// reader yields nothing once it has failed, so callers check only at the end.
type reader struct {
	from *bufio.Reader
	left uint64 // at most
	err  error
}

func newReader(from io.Reader, size int64) *reader {
	return &reader{from: bufio.NewReaderSize(from, int(min(size, bufferSize))), left: uint64(size)}
}

// read takes the steps in turn, up to the first that fails.
func (in *reader) read(steps ...func(*reader) error) error {
	for _, step := range steps {
		if err := step(in); in.err != nil {
			return in.err
		} else if err != nil {
			return err
		}
	}
	return nil
}

// take returns bytes that last until the next call.
func (in *reader) take(n uint64) []byte {
	if in.err == nil && n > min(in.left, bufferSize) {
		in.err = errTruncated
	}
	if in.err != nil {
		return nil
	}
	field, err := in.from.Peek(int(n))
	if in.err = err; err != nil {
		if errors.Is(err, io.EOF) {
			in.err = errTruncated
		}
		return nil
	}
	in.left -= n
	_, _ = in.from.Discard(len(field)) // They are in the buffer.
	return field
}

func (in *reader) number(size uint64) (v uint64) {
	for _, b := range in.take(size) {
		v = v<<8 | uint64(b)
	}
	return v
}

// limit fails the reader if a list has grown too long.
func (in *reader) limit(length, most int) {
	if in.err == nil && length > most {
		in.err = fmt.Errorf("a list has over %d entries", most)
	}
}

// end fails unless the stream is over.
func (in *reader) end() error {
	switch _, err := in.from.Peek(1); {
	case err == nil:
		return errors.New("bytes follow its end")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}
