package fingerprint

// This file keeps MIME's own words out of the text of a malformed message. All mail has the same ones,
// so keys that were made of them would join unrelated letters.

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

const (
	// likeliestType is that of a malformed message, since most plain text reads the same as HTML.
	likeliestType = "text/html"
	// maxPreambleBytes has room for what mail programs put before the first part. More is a letter.
	maxPreambleBytes = 512
	// maxDelimiterBytes is that of RFC 2046.
	maxDelimiterBytes = 72
	// maxSearchBytes are searched for a boundary that the header does not name.
	maxSearchBytes = 4 << 10
)

// asMeant returns a message as its body shows it to have been meant.
func (b *body) asMeant(p part) part {
	if !strings.HasPrefix(p.kind, "text/") || p.isAttachment(false) {
		return p
	}
	start := p.contents[:min(len(p.contents), maxSearchBytes)]
	switch at, boundary := framingIn(start, p.kind == "text/html"); {
	case at > maxPreambleBytes || at == len(start):
	case boundary != "" && isStockPreamble(start[:at]): // It has parts, and does not say so.
		p.kind, p.params = "multipart/mixed", map[string]string{"boundary": boundary}
	case len(bytes.TrimSpace(start[:at])) == 0 && restOfHeader.Match(start[at:]): // A blank line has cut its header in two.
		return b.parse(p.contents[at:])
	}
	return p
}

// hasMarkup looks for what a browser takes for a tag or a comment, but for an address or a link in angle brackets, which hides nothing.
func hasMarkup(line []byte) bool {
	for closed := 0; ; { // So many bytes are known to have no space, and to end in ">".
		at := bytes.IndexByte(line, '<') + 1
		if at == 0 || at == len(line) {
			return false
		}
		line, closed = line[at:], closed-at
		if line[0] == '!' || line[0] == '?' || line[0] == '/' {
			return true
		}
		if !isASCIILetter(line[0]) {
			continue
		}
		name := slices.IndexFunc(line, func(c byte) bool { return !isASCIILetter(c) && (c < '0' || c > '9') })
		if name < 0 || line[name] == '/' || line[name] == '>' {
			return true
		}
		if closed <= 0 {
			if closed = bytes.IndexAny(line, "> \t\r\n\f") + 1; closed == 0 || line[closed-1] != '>' {
				return true
			}
		}
	}
}

func isASCIILetter(c byte) bool { return 'A' <= c && c <= 'Z' || 'a' <= c && c <= 'z' }

// Anything but these may be a person's note above pasted source, which must not have the keys of what it quotes.
var (
	// stockPreamble is all that the usual mail programs put before the first part, with single spaces.
	stockPreamble = regexp.MustCompile(`(?i)^(This is a (multi-?part )?(message in MIME format|MIME([ -][a-z]+ed)? message)\.*|` +
		`This message is in MIME format\. Since your mail reader does not understand this format, some or all of this message may not be legible\.)?$`)
	// restOfHeader is the start of a header that a blank line has cut. A note can begin like any other field, as with "FYI:" or "To:".
	restOfHeader = regexp.MustCompile(`(?i)^(MIME-Version|Content-[a-z-]+):`)
)

func isStockPreamble(text []byte) bool {
	return len(text) <= maxPreambleBytes && stockPreamble.Match(bytes.Join(bytes.Fields(text), []byte(" ")))
}

var contentFields = []string{"Content-Type", "Content-Transfer-Encoding", "Content-Disposition"}

// contentField returns which of contentFields a line begins, or "".
func contentField(line []byte) string {
	for _, name := range contentFields {
		if n := len(name); len(line) > n && line[n] == ':' && bytes.EqualFold(line[:n], []byte(name)) {
			return name
		}
	}
	return ""
}

// framingIn returns where the first header of a part begins, with its delimiter if it has one, or else the text's length.
// In HTML it must precede the markup, or a sender could put one in a comment, and hide the rest from us alone.
func framingIn(text []byte, html bool) (at int, boundary string) {
	end := 0
	for line := range bytes.Lines(text) {
		start := end
		end += len(line)
		switch line = bytes.TrimSpace(line); {
		case len(line) == 0:
			at, boundary = end, ""
		case isRuled(line):
			at, boundary = start, ""
		case isDelimiter(line):
			at, boundary = start, string(line[2:])
		case contentField(line) != "" && boundary == "":
			return at, ruledBoundary(text, at)
		case contentField(line) != "":
			return at, boundary
		case html && hasMarkup(line):
			return len(text), ""
		}
	}
	return len(text), ""
}

// ruledBoundary returns the boundary of a delimiter that looks like a ruled line, if a stock notice or a closing delimiter gives it away.
func ruledBoundary(text []byte, at int) string {
	line, _, _ := bytes.Cut(text[at:], []byte("\n"))
	if line = bytes.TrimSpace(line); !isDelimiter(line) {
		return ""
	}
	announced := len(bytes.TrimSpace(text[:at])) > 0 && isStockPreamble(text[:at])
	if announced || len(line) <= maxDelimiterBytes && bytes.Contains(text[at:], []byte(string(line)+"--")) {
		return string(line[2:])
	}
	return ""
}

// beforeFraming cuts a text at the first header within it. If there are parts, and a preamble is all the rest, that goes too.
func beforeFraming(text []byte, html bool) (_ []byte, hasParts bool) {
	at, boundary := framingIn(text, html)
	if boundary != "" && at <= maxPreambleBytes {
		return nil, true
	}
	return text[:at], false
}

// isRuled is true of a line such as "--- Forwarded message ---", above which is a letter and no preamble.
// Only a boundary has "=_", and some of those have a space. Others end in dashes, as "--Next_Part(...)--" does.
func isRuled(line []byte) bool {
	dashes := bytes.HasPrefix(line, []byte("--")) && bytes.HasSuffix(line, []byte("--")) && !bytes.ContainsRune(line, '_')
	heading := bytes.HasPrefix(line, []byte("---")) && bytes.ContainsRune(line, ' ')
	return bytes.HasPrefix(line, []byte("_____")) || (dashes || heading) && !bytes.Contains(line, []byte("=_"))
}

// isDelimiter is false for a line of dashes alone.
func isDelimiter(line []byte) bool {
	return len(line) > 2 && line[0] == '-' && line[1] == '-' && line[2] != ' ' && len(bytes.Trim(line, "- \t\r\n")) > 0
}

func hasDelimiter(text []byte) bool {
	for line := range bytes.Lines(text) {
		if isDelimiter(bytes.TrimSpace(line)) {
			return true
		}
	}
	return false
}

// shownBoundary returns the boundary before the first header of a part, or "".
func shownBoundary(contents []byte) string {
	_, shown := framingIn(contents[:min(len(contents), maxSearchBytes)], false)
	return shown
}
