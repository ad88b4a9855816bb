package mailbox

// This file divides an mbox into its messages.

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"strconv"
)

// maxLengthBytes is the largest Content-Length that is believed. So much may be read ahead, to see if it is true.
const maxLengthBytes = 4 * MaxMessageBytes

var (
	// A time and a year tell a separator from a sentence that begins with "From". Thunderbird's may have the year first, or no date.
	separator = regexp.MustCompile(`^From (\S.* \d?\d:\d\d.* \d{4}\b|- .* \d{4} \d\d:\d\d|-? ?\r?\n)`)
	// Other programs write the date in their own way, or only the sender.
	oddSeparator = regexp.MustCompile(`^From +\S+(.*\d:\d\d.*)?\s*\n`)
	escaped      = regexp.MustCompile(`^>+From `)
)

// mbox is a file that is being read from its start.
type mbox struct {
	*bufio.Reader
	// loose is [Message.Loose] of the next message.
	loose bool
}

// next reads from one separator up to the next, and takes off the ">" that an mbox puts before a line like one.
// Dovecot puts none, and gives the body's length instead. Within that, a sender could pass off any number of messages.
func (in *mbox) next() (raw []byte, more bool, err error) {
	_, _, err = in.appendLine(nil)
	afterBlankLine, inBody, bodyLeft := false, false, 0
	for err == nil {
		if afterBlankLine && !inBody {
			inBody, bodyLeft = true, in.bodyLength(raw)
		}
		if bodyLeft <= 0 && len(raw) > 0 && in.atSeparator(afterBlankLine) {
			first, _ := in.Peek(1) // It is in the buffer.
			in.loose = !afterBlankLine || first[0] != 'F'
			return raw, true, nil
		}
		start, read := len(raw), 0
		raw, read, err = in.appendLine(raw)
		line := raw[start:]
		afterBlankLine = string(line) == "\n" || string(line) == "\r\n" // A space would continue a field.
		if bodyLeft -= read; bytes.HasPrefix(line, []byte(">")) && escaped.Match(line) {
			raw = append(raw[:start], line[1:]...)
		}
		if start == 0 && bytes.HasPrefix(raw, []byte("From ")) && !field.Match(raw) { // It has been in another mbox before.
			raw = raw[:0]
		}
	}
	if err != io.EOF {
		return nil, false, err
	}
	return raw, false, nil
}

// appendLine reads a whole line, and keeps what a message has room for.
func (in *mbox) appendLine(raw []byte) (_ []byte, read int, err error) {
	for {
		piece, err := in.ReadSlice('\n')
		raw, read = append(raw, piece[:min(len(piece), MaxMessageBytes-len(raw))]...), read+len(piece)
		if err != bufio.ErrBufferFull {
			return raw, read, err
		}
	}
}

// atSeparator wants a blank line before it, or a header after it.
func (in *mbox) atSeparator(afterBlankLine bool) bool {
	// If this fails, so does the next read.
	ahead, _ := in.Peek(startBytes)
	ahead = bytes.TrimPrefix(ahead, []byte("\ufeff")) // Each of several joined files may have had one.
	if !bytes.HasPrefix(ahead, []byte("From ")) {
		return false
	}
	end := bytes.IndexByte(ahead, '\n') + 1
	line, beforeHeader := ahead[:end], field.Match(ahead[end:])
	if separator.Match(line) {
		return afterBlankLine || beforeHeader
	}
	return beforeHeader && oddSeparator.Match(line) && !field.Match(line)
}

// bodyLength returns that of the body that comes next, by the last Content-Length of its header, or 0.
// Other programs leave a sender's own field there, so it is not believed if it can be seen to be false.
func (in *mbox) bodyLength(header []byte) (length int) {
	for line := range bytes.Lines(header) {
		if name, value, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(name, []byte("Content-Length")) {
			length, _ = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
	}
	if length <= 0 || length > maxLengthBytes {
		return 0
	}
	// With room to spare, false lengths cannot have the buffer's contents moved for every message.
	if in.Size() < (length+startBytes)*3/2 {
		in.Reader = bufio.NewReaderSize(in.Reader, (length+startBytes)*2)
	}
	ahead, _ := in.Peek(length + startBytes)
	if len(ahead) < length {
		return 0
	}
	if rest := bytes.TrimLeft(ahead[length:], "\r\n"); len(rest) > 0 && !bytes.HasPrefix(rest, []byte("From ")) {
		return 0
	}
	return length
}
