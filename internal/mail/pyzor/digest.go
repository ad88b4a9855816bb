package pyzor

// This file works out the digest that a Pyzor client would send, so that a message can be cleared on this port too.

import (
	"bufio"
	"bytes"
	"crypto/sha1"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/emersion/go-message/textproto"
	"golang.org/x/net/html"
)

const (
	// A word of longWord characters is left out, and then so is a line of under leastLine.
	longWord, leastLine = 10, 8
	// Of more than wholeLines, runLines are hashed from each of two places.
	wholeLines, runLines = 4, 3
	maxDepth             = 20
)

// Digest returns a message's. Where its MIME or HTML is broken, clients may differ from it, as they do from each other.
func Digest(raw []byte) []byte {
	var lines []string
	eachText(raw, maxDepth, func(text string) {
		for line := range strings.FieldsFuncSeq(text, endsLine) {
			if line = essence(line); utf8.RuneCountInString(line) >= leastLine {
				lines = append(lines, line)
			}
		}
	})
	if n := len(lines); n > wholeLines {
		run := func(from int) string { return strings.Join(lines[from:min(n, from+runLines)], "") }
		lines = []string{run(n / 5), run(3 * n / 5)}
	}
	sum := sha1.Sum([]byte(strings.Join(lines, "")))
	return sum[:]
}

func endsLine(r rune) bool { return strings.ContainsRune("\n\r\v\f\x1c\x1d\x1e\u0085\u2028\u2029", r) }

var addressOrLink = regexp.MustCompile(`^.+@.+|[a-zA-Z]+:.+`)

// essence is a line without spaces, long words, addresses and links.
func essence(line string) string {
	var kept strings.Builder
	for word := range strings.FieldsSeq(line) {
		if utf8.RuneCountInString(word) < longWord {
			kept.WriteString(addressOrLink.ReplaceAllString(word, ""))
		}
	}
	return kept.String()
}

// eachText gives each text part decoded, and any other as it was sent.
func eachText(raw []byte, depth int, take func(string)) {
	in := bufio.NewReader(bytes.NewReader(raw))
	header, _ := textproto.ReadHeader(in) // What follows a broken header is the body.
	eachTextOf(header, in, depth, take)
}

func eachTextOf(header textproto.Header, body io.Reader, depth int, take func(string)) {
	kind, params := parseType(header.Get("Content-Type"))
	switch {
	case depth == 0:
	case strings.HasPrefix(kind, "multipart/") && params["boundary"] != "":
		parts := textproto.NewMultipartReader(body, params["boundary"])
		for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
			eachTextOf(part.Header, part, depth-1, take)
		}
	case kind == "message/delivery-status": // Python takes each of its blocks for a header with no body.
	case strings.HasPrefix(kind, "message/"):
		eachText(readable(body), depth-1, take)
	case kind == "text/html":
		take(withoutMarkup(decoded(header, body, params["charset"])))
	case strings.HasPrefix(kind, "text/") || !strings.Contains(kind, "/"):
		take(decoded(header, body, params["charset"]))
	default:
		take(string(readable(body)))
	}
}

// readable returns all that comes before any error.
func readable(r io.Reader) []byte {
	data, _ := io.ReadAll(r)
	return data
}

func withoutMarkup(page string) string {
	var pieces []string
	tokens, hidden := html.NewTokenizer(strings.NewReader(page)), false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		if kind != html.TextToken {
			name, _ := tokens.TagName()
			if hidden = kind == html.StartTagToken && (string(name) == "script" || string(name) == "style"); !hidden {
				tokens.NextIsNotRawText()
			}
		} else if piece := strings.TrimSpace(string(tokens.Text())); piece != "" && !hidden {
			pieces = append(pieces, piece)
		}
	}
	return strings.Join(pieces, " ")
}
