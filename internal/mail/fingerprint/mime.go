package fingerprint

// This file takes the encodings off a message.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"strings"

	"github.com/emersion/go-message"
	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
	"golang.org/x/text/encoding/htmlindex"
)

const (
	// A message that is nested deeper, has more parts, or has more in all its headers, is taken as malformed.
	maxDepth        = 12
	maxParts        = 500
	maxFramingBytes = 256 << 10
	// maxTextBytes is how much of a message is read as words. The rest must match exactly.
	maxTextBytes = 1 << 20
)

var errTooIntricate = errors.New("too many parts or headers, or nested too deep")

// source is a message's bytes. It limits those that go to headers, which go-message
// does not do for a part's, and which take a hundred times their size in memory.
type source struct {
	raw         io.Reader
	framing     bool
	framingLeft int
}

func (s *source) Read(p []byte) (int, error) {
	n, err := s.raw.Read(p)
	if s.framing {
		s.framingLeft -= n
	}
	if s.framingLeft < 0 {
		return 0, errTooIntricate
	}
	return n, err
}

// frame has next read up to the beginning of a body.
func (s *source) frame(next func() (*message.Entity, error)) (*message.Entity, error) {
	s.framing = true
	e, err := next()
	s.framing = false
	if message.IsUnknownCharset(err) { // They all are, unless set for the whole process. We convert them ourselves.
		return e, nil
	}
	return e, err
}

func (d *digest) entity(in *source, e *message.Entity, depth int) error {
	if d.partsLeft--; d.partsLeft < 0 || depth > maxDepth {
		return errTooIntricate
	}
	parts := e.MultipartReader()
	if parts == nil {
		return d.leaf(e)
	}
	for {
		part, err := in.frame(parts.NextPart)
		if err == io.EOF { // A wrapped one means that the last boundary is missing.
			return nil
		}
		if err != nil {
			return err
		}
		if err := d.entity(in, part, depth+1); err != nil {
			return err
		}
	}
}

func (d *digest) leaf(e *message.Entity) error {
	kind, params, _ := e.Header.ContentType()
	kind = strings.ToLower(kind)
	if strings.HasPrefix(kind, "text/") || strings.HasPrefix(kind, "message/") {
		return d.text(inUTF8(e.Body, params["charset"]), strings.HasPrefix(kind, "text/html"))
	}
	size, err := d.exactly(e.Body)
	// A picture may be only the logo under an empty message.
	d.substantial = d.substantial || size >= minAttachmentBytes && !strings.HasPrefix(kind, "image/")
	return err
}

func (d *digest) exactly(r io.Reader) (size int64, err error) {
	sum := sha256.New()
	if size, err = io.Copy(sum, r); size > 0 {
		d.write(sum.Sum(nil))
	}
	return size, err
}

func (d *digest) text(r io.Reader, isHTML bool) error {
	text, err := io.ReadAll(io.LimitReader(r, d.textBytesLeft))
	if err != nil {
		return err
	}
	d.textBytesLeft -= int64(len(text))
	if isHTML {
		text = withoutMarkup(text)
	}
	d.words(string(text))
	_, err = d.exactly(r)
	return err
}

func inUTF8(r io.Reader, charset string) io.Reader {
	encoding, err := htmlindex.Get(charset)
	// Mail that says it is ASCII, and is not, is mostly UTF-8. Browsers think otherwise.
	if err != nil || strings.EqualFold(charset, "us-ascii") {
		return r
	}
	if name, _ := htmlindex.Name(encoding); name == "replacement" { // It would decode any text to one character.
		return r
	}
	return encoding.NewDecoder().Reader(r)
}

// withoutMarkup returns a page's text, with the target of each link before its label.
func withoutMarkup(page []byte) (text []byte) {
	tokens, hidden := html.NewTokenizer(bytes.NewReader(page)), false
	for {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			return text
		case html.TextToken:
			if !hidden {
				text = append(text, tokens.Text()...)
			}
		case html.StartTagToken, html.SelfClosingTagToken, html.EndTagToken:
			name, _ := tokens.TagName()
			tag := atom.Lookup(name)
			hidden = kind == html.StartTagToken && (tag == atom.Style || tag == atom.Script || tag == atom.Title)
			switch tag {
			case atom.A:
				text = append(append(append(text, ' '), target(tokens)...), ' ')
			case atom.Br, atom.P, atom.Div, atom.Td, atom.Li, atom.H1, atom.H2, atom.H3:
				text = append(text, '\n')
			}
		}
	}
}

func target(anchor *html.Tokenizer) []byte {
	for more := true; more; {
		var name, value []byte
		if name, value, more = anchor.TagAttr(); string(name) == "href" {
			return value
		}
	}
	return nil
}
