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
	"slices"
	"strings"
)

// MaxMessageBytes is how much of a message is kept. The rest is skipped.
const MaxMessageBytes = 32 << 20

// Message is one stored message.
type Message struct {
	// Name is its file. From the second message of an mbox on, its number follows a "#".
	Name string
	// Raw is its header and body.
	Raw []byte
	// Folders are the names under which it is filed, from that of the mailbox that was walked.
	Folders []string
	// Loose says that its separator in an mbox follows no blank line, or has a byte order mark. Some writers do not
	// escape such a line, so the message may be a part of the one before. Last says that it ends its file.
	Loose, Last bool
	// tended says that a mail program keeps flags in that mbox, and does not just add to it.
	inMbox, tended bool
}

// DeletedField is a pattern for the field, as "name: value", by which an mbox says that a message has been deleted or moved.
const DeletedField = `X-Mozilla-Status:\s*[0-9a-f]{3}[89a-f]\b|X-Status:\s*[AFT]*D[AFT]*\s*$`

// Deleted says whether its mailbox has flagged the message for removal. A sender can write such fields too,
// so they count only where a mail program puts them.
func (m Message) Deleted() bool {
	if !m.inMbox {
		return trashFlag.MatchString(m.Name)
	}
	h := readHeader(m.Raw)
	says := func(name string) bool { return deletedField.MatchString(name + ":" + h.Get(name)) }
	for fields := h.Fields(); fields.Next() && fields.Key() != "Received"; {
		if fields.Key() == "X-Mozilla-Status" && says(fields.Key()) {
			return true
		}
	}
	return trashFlag.MatchString(m.Name) || m.tended && says("X-Status")
}

// Labels returns the message's folders, and those that Gmail's export names in its header.
func (m Message) Labels() []string {
	h := readHeader(m.Raw)
	return slices.Concat(m.Folders, strings.Split(decoded(h.Get("X-Gmail-Labels")), ","))
}

var (
	deletedField = regexp.MustCompile(`(?i)` + DeletedField)
	trashFlag    = regexp.MustCompile(`[:;!]2,[A-S]*T[A-Za-z]*$`)
	field        = regexp.MustCompile(`^[A-Za-z][\w.-]* ?:`)
	// index is a file that a mail program keeps beside a mailbox, and that a shell's * would name too.
	index = regexp.MustCompile(`^(\.|dovecot|courier|maildir|subscriptions$)|\.(msf|dat|lock)$`)
)

// Walk calls visit with each message at or under path, and stops at the first error. Files may be compressed by gzip
// or bzip2. It passes over those that are not mail, such as a mail server's indexes, but fails if one should have been.
func Walk(path string, visit func(Message) error) error {
	return walkFiles(path, func(name string) error {
		f, err := os.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		in, err := unpack(f)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		switch start, _ := in.Peek(startBytes); {
		case isMbox(start) || field.Match(start):
			return split(in, Message{Name: name, Folders: folders(path, name)}, visit)
		case len(start) > 0 && (name == path || inMaildir(name)) && !index.MatchString(filepath.Base(name)):
			return fmt.Errorf("%s is not mail: its first line, %.30q, is neither a header's nor an mbox's \"From \"", name, start)
		}
		return nil
	})
}

// IsMessage says that a text begins with a header.
func IsMessage(raw []byte) bool { return field.Match(raw[:min(len(raw), startBytes)]) }

func isMbox(start []byte) bool { return bytes.HasPrefix(start, []byte("From ")) && !field.Match(start) }

func inMaildir(name string) bool {
	folder := filepath.Base(filepath.Dir(name))
	return folder == "cur" || folder == "new"
}

// folders leaves out those above root, which are not the mail program's. A Maildir joins its folders' names with dots.
func folders(root, name string) []string {
	below, _ := filepath.Rel(root, name) // It was found there.
	root, _ = filepath.Abs(root)
	name = filepath.Join(root, below)
	filed := filepath.Join(filepath.Base(root), below)
	if inMaildir(name) {
		filed = filepath.Join(filepath.Dir(filed), filepath.Base(filepath.Dir(filepath.Dir(name))))
	}
	return strings.FieldsFunc(filed, func(r rune) bool { return r == '.' || r == filepath.Separator })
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
		case entry.Type().IsRegular() || linksToFileOutside(name, path):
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

// linksToFileOutside is true of the messages in a search's folder of results. A file inside root is read by its own name.
func linksToFileOutside(name, root string) bool {
	resolved := func(path string) string {
		path, _ = filepath.Abs(path)
		path, _ = filepath.EvalSymlinks(path)
		return path
	}
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular() && !strings.HasPrefix(resolved(name), resolved(root)+string(filepath.Separator))
}

// Split calls visit with each message of an mbox. Anything else is taken as one message.
func Split(r io.Reader, name string, visit func(Message) error) error {
	in, err := unpack(r)
	if err != nil {
		return fmt.Errorf("reading the message: %w", err)
	}
	return split(in, Message{Name: name}, visit)
}

func split(in *bufio.Reader, m Message, visit func(Message) error) (err error) {
	box := &mbox{Reader: in}
	next := box.next
	start, _ := in.Peek(startBytes)
	if m.inMbox = isMbox(start); !m.inMbox {
		next = func() (raw []byte, more bool, err error) {
			raw, err = io.ReadAll(io.LimitReader(in, MaxMessageBytes))
			return raw, false, err
		}
	}
	for file, number, more := m.Name, 1, true; more; number++ {
		if number > 1 {
			m.Name = fmt.Sprintf("%s#%d", file, number)
		}
		m.Loose = box.loose
		if m.Raw, more, err = next(); err != nil {
			return fmt.Errorf("reading message %d of %q: %w", number, file, err)
		}
		if m.Last = !more; number == 1 && m.inMbox {
			h := readHeader(m.Raw)
			m.tended = h.Has("X-IMAP") || h.Has("X-IMAPbase") || h.Has("Status")
		}
		if err := visit(m); err != nil {
			return err
		}
	}
	return nil
}
