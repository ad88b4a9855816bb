// Package plaintext reads text however an editor has saved it.
package plaintext

import (
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Reader takes off a byte order mark, and gives UTF-8 if that was UTF-16's. Text with no mark passes unchanged.
func Reader(saved io.Reader) io.Reader {
	return transform.NewReader(saved, unicode.BOMOverride(transform.Nop))
}

// Decode is [Reader] for a whole file. Its lines then end in LF.
func Decode(saved []byte) []byte {
	text, _ := io.ReadAll(Reader(bytes.NewReader(saved))) // What cannot be decoded becomes U+FFFD.
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
}
