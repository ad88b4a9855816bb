package fingerprint

// This file takes the encodings off a text part.

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"io"
	"mime"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jhillyerd/enmime/v2"
	"golang.org/x/net/html/charset"
)

// decoder guesses no character set: relays must agree, and it would break a tie at random.
var decoder = enmime.NewParser(enmime.DisableCharacterDetection(true))

// charsetNames are those that mail programs write, for sets that the library knows by another name.
var charsetNames = map[string]string{
	"cp949": "euc-kr", "ms949": "euc-kr", "cp950": "big5", "ms950": "big5", "ms932": "cp932", "ms936": "gbk",
	"cp874": "windows-874", "unicode-1-1-utf-7": "utf-7",
	// It would decode any text in these to one character, though they are ASCII up to their first escape.
	"iso-2022-kr": "utf-8", "iso-2022-cn": "utf-8",
}

// decoded returns a text part's contents in UTF-8, as far as the limit on work allows.
func (b *body) decoded(p part) []byte {
	text := b.affordable(p.contents, encodedByteSteps)
	switch encoding := strings.ToLower(field(p.header, "Content-Transfer-Encoding")); {
	case strings.Contains(encoding, "base64"): // Whatever quotes or comments it has.
		text = fromBase64(text)
	case strings.Contains(encoding, "quoted-printable"):
		text = b.fromQuotedPrintable(text)
	}
	if name := charsetOf(p, text); name != "utf-8" {
		text = b.convert(mime.FormatMediaType(p.kind, map[string]string{"charset": name}), text)
	}
	return b.affordable(text, textByteSteps)
}

// affordable returns a text, or its start if all would take over three quarters of the work that is left.
func (b *body) affordable(text []byte, byteSteps int) []byte {
	if most := b.work.left() * 3 / 4 / byteSteps; len(text) > most {
		text, b.unread = text[:most], true
	}
	b.work.spend(len(text) * byteSteps)
	return text
}

// convert has the library decode a text. One in an unknown character set comes back as it was.
func (b *body) convert(contentType string, text []byte) []byte {
	header := strings.NewReader("Content-Type: " + contentType + "\n\n")
	converted, err := decoder.ReadParts(io.MultiReader(header, bytes.NewReader(text)))
	if err != nil {
		b.unread = true
		return text
	}
	return converted.Content
}

// charsetOf returns the name of a text's character set. Its bytes are believed before its label, where they leave no doubt.
func charsetOf(p part, text []byte) string {
	label := strings.ToLower(strings.Trim(p.params["charset"], "' "))
	switch {
	case utf8.RuneCount(text) < len(text) && utf8.Valid(text):
		return "utf-8"
	case bytes.Contains(text, []byte("\x1b$B")):
		return "iso-2022-jp"
	case label != "" && label != "utf-16" && !strings.Contains(label, "ascii"):
		return cmp.Or(charsetNames[label], label)
	case utf8.Valid(text):
		return "utf-8"
	}
	_, name, _ := charset.DetermineEncoding(text, "") // By a byte order mark or <meta>, or else as a browser would.
	return name
}

func (b *body) fromQuotedPrintable(encoded []byte) []byte {
	lines, raw := make([]byte, 0, len(encoded)+1), 0
	for line := range bytes.Lines(encoded) { // The library misses a soft break that a relay has padded (RFC 2045, section 6.7).
		lines = append(append(lines, bytes.TrimRightFunc(line, isPadding)...), '\n')
	}
	for _, c := range lines {
		if c > '~' || c < ' ' && c != '\n' {
			raw++
		}
	}
	if !b.afford(raw * rawByteSteps) {
		return nil
	}
	return b.convert("application/octet-stream\nContent-Transfer-Encoding: quoted-printable", lines)
}

func isPadding(r rune) bool { return r == ' ' || r == '\t' || r == '\r' || r == '\n' }

// fromBase64 drops other characters, as mail readers do (RFC 2045, section 6.8), and begins anew after padding.
// The library does not, and would garble all but the first of several pieces.
func fromBase64(encoded []byte) (text []byte) {
	encoded = slices.DeleteFunc(bytes.Clone(encoded), func(c byte) bool { return !inBase64(c) })
	for piece := range bytes.SplitSeq(encoded, []byte("=")) {
		text, _ = base64.RawStdEncoding.AppendDecode(text, piece) // Only a last character, less than a byte, can be left.
	}
	return text
}

func inBase64(c byte) bool { return isASCIILetter(c) || isDigit(c) || c == '+' || c == '/' || c == '=' }

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
