package dkim

import (
	"bytes"
	"crypto/sha256"
	"io"
	"mime"
	"net/mail"
	"strings"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

const (
	// maxHeaderBytes is above what mail servers let through. A longer header is taken as unsigned.
	maxHeaderBytes = 1 << 20
	// minBodyBytes keeps out a "thanks", which a large domain's users all send with the same hash.
	minBodyBytes = 64
	crlf         = "\r\n"
)

// addressParser does not fail on a name in a charset that Go lacks, since names are not read.
var addressParser = mail.AddressParser{WordDecoder: &mime.WordDecoder{
	CharsetReader: func(_ string, text io.Reader) (io.Reader, error) { return text, nil },
}}

type message struct {
	fields []field
	body   []byte
}

// field is a header field. Its name is in lower case; its text is as it came, with CRLF between lines but not after the last.
type field struct{ name, text string }

func (f field) value() string {
	_, value, _ := strings.Cut(f.text, ":")
	return value
}

func (f field) canonical(relaxed bool) string {
	if relaxed {
		return f.name + ":" + relax(f.value())
	}
	return f.text
}

func split(raw []byte) (m message) {
	var header strings.Builder
	var starts []int
	read := 0
	for line := range bytes.Lines(raw) {
		if read += len(line); read > maxHeaderBytes {
			return message{}
		}
		if line = unended(line); len(line) == 0 {
			break
		}
		if !blank(rune(line[0])) {
			starts = append(starts, header.Len())
		}
		header.Write(line)
		header.WriteString(crlf)
	}
	ends := append(starts, header.Len())[1:]
	for i, start := range starts {
		text := header.String()[start : ends[i]-len(crlf)]
		name, _, _ := strings.Cut(text, ":")
		m.fields = append(m.fields, field{excerpt.Lower(strings.TrimRightFunc(name, blank)), text})
	}
	m.body = raw[read:]
	return m
}

func (m message) signatures() (fields []field) {
	for _, f := range m.fields {
		if f.name == excerpt.FieldName && len(fields) < maxSignatures {
			fields = append(fields, f)
		}
	}
	return fields
}

// hasBody says whether the body is the one that was signed, and long enough to count.
func (m message) hasBody(s signature) bool {
	hash, length, emptyLines := sha256.New(), 0, 0
	var canonical []byte
	for line := range bytes.Lines(m.body) {
		if line = unended(line); s.relaxedBody {
			canonical = squeeze(canonical[:0], line)
			line = canonical
		}
		if len(line) == 0 {
			emptyLines++
			continue
		}
		for ; emptyLines > 0; emptyLines-- {
			hash.Write([]byte(crlf))
		}
		hash.Write(line)
		hash.Write([]byte(crlf))
		length += len(line)
	}
	return length >= minBodyBytes && bytes.Equal(hash.Sum(nil), s.bodyHash)
}

func unended(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}

func blank(c rune) bool { return c == ' ' || c == '\t' }

// squeeze appends a line with one space for each run of blanks, and none at its end.
func squeeze(b, line []byte) []byte {
	gap := false
	for _, c := range line {
		if blank(rune(c)) {
			gap = true
			continue
		}
		if gap {
			b, gap = append(b, ' '), false
		}
		b = append(b, c)
	}
	return b
}

// relax returns a field's value in the relaxed canonical form.
func relax(value string) string {
	return strings.TrimPrefix(string(squeeze(nil, []byte(strings.ReplaceAll(value, crlf, "")))), " ")
}
