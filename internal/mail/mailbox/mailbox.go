// Package mailbox reads stored mail: an mbox file, a Maildir, a folder of such, or one message.
//
// It holds one message in memory at a time, so a mailbox may be of any size.
package mailbox

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
)

// MaxMessageBytes is how much of a message is kept. The rest is skipped.
const MaxMessageBytes = 32 << 20

// Message is one stored message.
type Message struct {
	// Name is its file. From the second message of an mbox on, its number follows a "#".
	Name string
	// Raw is its header and body.
	Raw []byte
}

// Walk calls visit with each message at or under path, and stops at the first error.
// It passes over files that are not mail, such as a mail server's indexes.
func Walk(path string, visit func(Message) error) error {
	return walkFiles(path, func(name string) error {
		f, err := os.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		in := bufio.NewReader(f)
		if start, _ := in.Peek(maxFieldNameBytes); !firstLine.Match(start) {
			return nil
		}
		return split(&mbox{Reader: in, file: f}, name, visit)
	})
}

// Bytes returns the size of the files that Walk opens, by which to show progress.
func Bytes(path string) (total int64, err error) {
	err = walkFiles(path, func(name string) error {
		info, err := os.Stat(name)
		if err == nil {
			total += info.Size()
		}
		return err
	})
	return total, err
}

func walkFiles(path string, visit func(name string) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return visit(path)
	}
	// The separator makes WalkDir follow path if it is a symbolic link.
	return filepath.WalkDir(path+string(filepath.Separator), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && isMaildirSpool(name):
			return fs.SkipDir
		case entry.Type().IsRegular():
			return visit(name)
		}
		return nil
	})
}

// isMaildirSpool says whether a folder is where a Maildir keeps messages that are still being written.
func isMaildirSpool(folder string) bool {
	if filepath.Base(folder) != "tmp" {
		return false
	}
	_, err := os.Stat(filepath.Join(folder, "..", "cur"))
	return err == nil
}

const maxFieldNameBytes = 100

var (
	firstLine = regexp.MustCompile(`^(From |(\x{feff})?[A-Za-z][\w-]* ?:)`)
	// A separator has a time of day, which tells it from a sentence that begins with "From". Thunderbird's may have the year first, or no date.
	separator = regexp.MustCompile(`^From (\S.* \d?\d:\d\d.* \d{4}\b|- .* \d{4} \d\d:\d\d|-? ?\r?\n)`)
	escaped   = regexp.MustCompile(`^>+From `)
)

// Split calls visit with each message of an mbox. Anything else is taken as one message.
func Split(r io.Reader, name string, visit func(Message) error) error {
	return split(&mbox{Reader: bufio.NewReader(r)}, name, visit)
}

// mbox is a file that is being read from its start. It has no file if that cannot be looked ahead in.
type mbox struct {
	*bufio.Reader
	file io.ReaderAt
	read int64
}

func split(in *mbox, name string, visit func(Message) error) error {
	if start, _ := in.Peek(len("From ")); string(start) != "From " {
		raw, err := io.ReadAll(io.LimitReader(in, MaxMessageBytes))
		if err != nil {
			return err
		}
		return visit(Message{name, raw})
	}
	for number := 1; ; number++ {
		raw, more, err := in.next()
		if err != nil {
			return err
		}
		m := Message{name, raw}
		if number > 1 {
			m.Name = fmt.Sprintf("%s#%d", name, number)
		}
		if err := visit(m); err != nil || !more {
			return err
		}
	}
}

// next reads up to the next separator, and takes off the ">" that an mbox puts before a line like one.
// Dovecot puts none, and gives the body's length instead. Within that, a sender could pass off any number of messages.
func (in *mbox) next() (raw []byte, more bool, err error) {
	atLineStart, afterBlankLine, inBody := true, false, false
	for bodyEnd := int64(0); ; {
		if afterBlankLine && !inBody {
			inBody, bodyEnd = true, in.bodyEnd(raw)
		}
		pastBody := in.read >= bodyEnd
		piece, err := in.ReadSlice('\n') // A long line comes in several pieces.
		in.read += int64(len(piece))
		switch {
		case !atLineStart:
		case len(raw) == 0 && bytes.HasPrefix(piece, []byte("From ")):
			piece = nil // The file's first line.
		case afterBlankLine && pastBody && separator.Match(piece):
			return raw, true, nil
		case escaped.Match(piece):
			piece = piece[1:]
		}
		raw = append(raw, piece[:min(len(piece), MaxMessageBytes-len(raw))]...)
		afterBlankLine = atLineStart && (string(piece) == "\n" || string(piece) == "\r\n") // A space would continue a field.
		atLineStart = err == nil
		switch err {
		case nil, bufio.ErrBufferFull:
		case io.EOF:
			return raw, false, nil
		default:
			return nil, false, err
		}
	}
}

// bodyEnd returns where the body that comes next ends, by the last Content-Length of its header, or 0.
// Other programs leave a sender's own field there, so it is not believed if it can be seen to be false.
func (in *mbox) bodyEnd(header []byte) int64 {
	var length int64
	for line := range bytes.Lines(header) {
		if name, value, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(name, []byte("Content-Length")) {
			length, _ = strconv.ParseInt(string(bytes.TrimSpace(value)), 10, 48)
		}
	}
	if length <= 0 {
		return 0
	}
	end, ahead := in.read+length, make([]byte, 1<<10)
	if in.file == nil {
		return end
	}
	n, err := in.file.ReadAt(ahead, end-1)
	if err != nil && err != io.EOF { // It is a pipe.
		return end
	}
	if n == 0 {
		return 0
	}
	if rest := bytes.TrimLeft(ahead[1:n], "\r\n"); len(rest) > 0 && !bytes.HasPrefix(rest, []byte("From ")) {
		return 0
	}
	return end
}
