package known

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/plaintext"
)

// FileName is where a node's folder keeps its senders.
const FileName = "senders.txt"

const (
	maxFileBytes = 64 << 20
	preamble     = "# A domain, its rule, and days on which its mail was accepted. The running node\n" +
		"# overwrites this file: change it with `tallyfold senders`.\n"
)

// File is a memory of senders that can be saved.
type File struct {
	*Senders
	path string

	saving sync.Mutex
	saved  uint64 // The changes that are on disk.
}

// Open reads the senders at path. While there is no such file, there are none.
func Open(path string) (*File, error) {
	senders, err := disk.Load(path, maxFileBytes, decode)
	if errors.Is(err, fs.ErrNotExist) {
		senders, err = New(), nil
	}
	if err != nil {
		return nil, err
	}
	return &File{Senders: senders, path: path, saved: senders.changes}, nil
}

// Save returns once every change made before it is on disk.
func (f *File) Save() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	changes := f.changes
	if changes == f.saved {
		f.mu.Unlock()
		return nil
	}
	records := maps.Clone(f.records)
	f.mu.Unlock()
	if err := f.write(records); err != nil {
		return err
	}
	f.saved = changes
	return nil
}

// ErrUnsaved is among the errors of a failed disk.
var ErrUnsaved = errors.New("saving the known senders")

// Commit is [Senders.Edit], but the edits come into force only once they are on disk.
func (f *File) Commit(edits []client.SenderEdit) error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	draft := &Senders{records: maps.Clone(f.records)}
	f.changes++ // A write may fail and yet replace the file. The next Save then puts that right.
	f.mu.Unlock()
	if err := draft.Edit(edits); err != nil {
		return err
	}
	if err := f.write(draft.records); err != nil {
		return err
	}
	return f.Edit(edits)
}

func (f *File) write(records map[string]record) error {
	if err := disk.Write(f.path, encode(records), disk.Secret); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return nil
}

func encode(records map[string]record) []byte {
	text := bytes.NewBufferString(preamble)
	for _, domain := range slices.Sorted(maps.Keys(records)) {
		r := records[domain]
		words := []string{domain, cmp.Or(r.rule, client.RuleLearn)}
		for _, d := range r.days {
			words = append(words, d.String())
		}
		text.WriteString(strings.Join(words, " ") + "\n")
	}
	return text.Bytes()
}

func decode(text []byte) (*Senders, error) {
	s := New()
	for i, line := range strings.Split(string(plaintext.Decode(text)), "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || words[0][0] == '#' {
			continue
		}
		if len(words) < 2 {
			return nil, fmt.Errorf("line %d has no rule; mend or remove it", i+1)
		}
		if err := s.Edit([]client.SenderEdit{{Domain: words[0], Rule: words[1], Days: words[2:]}}); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return s, nil
}
