package allow

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// FileName is where a node's folder keeps its list.
const FileName = "allow.txt"

const (
	maxFileBytes = 4 << 20
	// checkEvery is how long an edit may go unnoticed.
	checkEvery = time.Second
)

// File follows a list as it is edited. It looks at the disk
// only when asked for the list, and is safe for concurrent use.
type File struct {
	path string
	log  *slog.Logger
	last atomic.Pointer[reading]
	// adding keeps two additions from losing one another.
	adding sync.Mutex
}

type reading struct {
	list    List
	version version
	at      time.Time
}

// version tells one state of the file from the next. It is zero while there is no file.
type version struct{ size, modifiedNanos int64 }

// Open reads the list at path. While there is no such file, the list is empty.
func Open(path string, log *slog.Logger) (*File, error) {
	f := &File{path: path, log: log}
	first := reading{version: f.version(), at: time.Now()}
	var err error
	if first.list, err = f.read(); err != nil {
		return nil, err
	}
	f.last.Store(&first)
	return f, nil
}

// List returns the list as last written. After a bad edit that is the one
// before, since an empty list would have wanted mail refused.
func (f *File) List() List {
	last := f.last.Load()
	if time.Since(last.at) < checkEvery {
		return last.list
	}
	// One caller goes to the disk. The others do not wait for it.
	turn := &reading{last.list, last.version, time.Now()}
	if !f.last.CompareAndSwap(last, turn) {
		return last.list
	}
	next := reading{last.list, f.version(), turn.at}
	if next.version == last.version {
		return last.list
	}
	if list, err := f.read(); err != nil {
		f.log.Error("keeping the old allow list", "error", err)
	} else {
		next.list = list
		f.log.Info("read the allow list", "entries", list.Len())
	}
	f.last.CompareAndSwap(turn, &next)
	return next.list
}

// CheckEntry says what keeps a line from being one entry of a list.
func CheckEntry(line string) error {
	list, err := Parse([]byte(line))
	if err == nil && (list.Len() != 1 || strings.Contains(line, "\n")) {
		return fmt.Errorf("%.80q is not one entry on one line", line)
	}
	return err
}

// Add appends an entry to the file. When it returns, the entry is on disk and in force.
func (f *File) Add(line string) error {
	if err := CheckEntry(line); err != nil {
		return err
	}
	f.adding.Lock()
	defer f.adding.Unlock()
	text, err := disk.Read(f.path, int64(maxFileBytes-len(line)-2))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
	}
	text = append(text, line+"\n"...)
	list, err := Parse(text)
	if err != nil {
		return fmt.Errorf("mend %s first: %w", f.path, err)
	}
	// The file is replaced, not appended to: it may be root's, in the node's folder.
	if err := disk.Write(f.path, text, disk.Public); err != nil {
		return err
	}
	f.last.Store(&reading{list, f.version(), time.Now()})
	return nil
}

func (f *File) version() version {
	info, err := os.Stat(f.path)
	if err != nil {
		return version{}
	}
	return version{info.Size(), info.ModTime().UnixNano()}
}

func (f *File) read() (List, error) {
	list, err := disk.Load(f.path, maxFileBytes, Parse)
	if errors.Is(err, fs.ErrNotExist) {
		return List{}, nil
	}
	return list, err
}
