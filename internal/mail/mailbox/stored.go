package mailbox

// This file undoes what storing a file has done to it.

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"fmt"
	"io"
	"slices"

	"tallyfold.org/tallyfold/internal/plaintext"
)

// startBytes are enough to tell what a file is.
const startBytes = 1 << 10

// unreadForms are those in which mail is kept or exported, by how a file begins.
var unreadForms = map[string]string{
	"\x28\xb5\x2f\xfd": "compressed by zstd",
	"\xfd7zXZ\x00":     "compressed by xz",
	"\x04\x22\x4d\x18": "compressed by lz4",
	"Dovecot-LZ4":      "compressed by Dovecot's lz4",
	"CRYPTED\x03\x07":  "encrypted by Dovecot",
	"PK\x03\x04":       "a zip archive",
	"!BDN":             "an Outlook data file",
}

// unpack returns a file's text, without any blank lines before its first header.
func unpack(file io.Reader) (*bufio.Reader, error) {
	stored, err := decompressed(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	text := bufio.NewReader(plaintext.Reader(stored))
	start, err := text.Peek(startBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	if rest := bytes.TrimLeft(start, "\r\n"); isMbox(rest) || field.Match(rest) {
		_, _ = text.Discard(len(start) - len(rest)) // So much is in the buffer.
	}
	return WithLineFeeds(text)
}

// WithLineFeeds reads a file whose lines end in CR alone as if they ended in LF.
func WithLineFeeds(text *bufio.Reader) (*bufio.Reader, error) {
	start, err := text.Peek(startBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	if bytes.Count(start, []byte("\r")) > 1 && !bytes.Contains(start, []byte("\n")) {
		return bufio.NewReader(lineFeeds{text}), nil
	}
	return text, nil
}

func decompressed(file *bufio.Reader) (io.Reader, error) {
	start, err := file.Peek(startBytes)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return gzip.NewReader(file)
	case bytes.HasPrefix(start, []byte("BZh")):
		return bzip2.NewReader(file), nil
	}
	for magic, form := range unreadForms {
		if bytes.HasPrefix(start, []byte(magic)) {
			return nil, fmt.Errorf("it is %s; give a plain copy of its mail instead", form)
		}
	}
	return file, nil
}

// lineFeeds reads a file whose lines end in CR alone.
type lineFeeds struct{ io.Reader }

func (r lineFeeds) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	return copy(p, bytes.ReplaceAll(p[:n], []byte("\r"), []byte("\n"))), err
}

// foldedLengths are those at which Postfix has by default broken a line as it passes mail on. It begins the rest with a space.
var foldedLengths = []int{998, 990}

// Unfolded returns a copy of a message without such breaks.
func Unfolded(raw []byte) []byte {
	joined, breakBytes := make([]byte, 0, len(raw)), 0
	for line := range bytes.Lines(raw) {
		if breakBytes > 0 && line[0] == ' ' {
			joined = append(joined[:len(joined)-breakBytes], line[1:]...)
		} else {
			joined = append(joined, line...)
		}
		breakBytes = 0
		if length := len(bytes.TrimRight(line, "\r\n")); slices.Contains(foldedLengths, length) {
			breakBytes = len(line) - length
		}
	}
	return joined
}

// Folded returns a copy of a message with the breaks that Postfix now makes.
func Folded(raw []byte) []byte {
	folded := make([]byte, 0, len(raw))
	for line := range bytes.Lines(raw) {
		for room := foldedLengths[0]; len(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))) > room; room = foldedLengths[0] - 1 {
			folded, line = append(append(folded, line[:room]...), "\n "...), line[room:]
		}
		folded = append(folded, line...)
	}
	return folded
}
