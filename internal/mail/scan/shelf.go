package scan

// This file keeps on disk the mail that waits for the node, so that it outlasts this process.

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	// shelvedSuffix ends the name of a file that has one message, as the body of POST /v1/mail with no stamps.
	shelvedSuffix   = ".mail.v1"
	maxShelvedBytes = 4 << 20
	maxShelvers     = 8
	// maxShelved is ten hours of a relay's mail at 50,000 messages an hour. Each has its place in memory too.
	maxShelved = 1 << 19
	blockBytes = 4096
	// shelfPatience is how long a slow disk may hold a message up.
	shelfPatience = time.Second
)

// shelf is a folder of messages. It takes no more of its disk than it leaves free, since the mail server's queue may be there too.
type shelf struct {
	dir string
	// writers has a token for each message that is being written.
	writers       chan struct{}
	files, blocks atomic.Int64
}

// shelved is a file on a shelf. Its name begins with its message's date.
type shelved struct {
	name   string
	blocks int64
}

func newShelved(name string, size int64) shelved { return shelved{name, 1 + size/blockBytes} }

func (f shelved) date() time.Time {
	digits, _, _ := strings.Cut(f.name, "-")
	ms, _ := strconv.ParseInt(digits, 10, 64) // Any other name is too old to send.
	return time.UnixMilli(ms)
}

func (s *shelf) count(f shelved, times int64) {
	s.files.Add(times)
	s.blocks.Add(times * f.blocks)
}

// open returns the files that are there, oldest first.
func (s *shelf) open() (files []shelved, err error) {
	if s.dir == "" {
		return nil, nil
	}
	names, err := disk.Names(s.dir, shelvedSuffix)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(s.dir, name)); err == nil {
			f := newShelved(name, info.Size())
			s.count(f, 1)
			files = append(files, f)
		}
	}
	return files, err
}

func (s *shelf) put(m client.Message, at time.Time) (shelved, error) {
	m.AskedMS, m.Subject = at.UnixMilli(), ""
	text, _ := json.Marshal(m) // Strings and bytes always encode.
	f := newShelved(fmt.Sprintf("%d-%s%s", m.AskedMS, rand.Text(), shelvedSuffix), int64(len(text)))
	s.writers <- struct{}{}
	defer func() { <-s.writers }()
	var free syscall.Statfs_t
	if s.dir == "" || syscall.Statfs(s.dir, &free) == nil && !s.fits(free) { // The first write makes the folder.
		return f, fmt.Errorf("there is no room beside the %d that are on disk", s.files.Load())
	}
	err := disk.Write(filepath.Join(s.dir, f.name), text, disk.Secret)
	if err == nil {
		s.count(f, 1)
	}
	return f, err
}

// fits says whether there is room for one more. Some file systems have no count of files.
func (s *shelf) fits(free syscall.Statfs_t) bool {
	files := uint64(s.files.Load())
	return files < maxShelved && (free.Files == 0 || files < free.Ffree) && uint64(s.blocks.Load())*blockBytes < free.Bavail*uint64(free.Bsize)
}

func (s *shelf) read(f shelved) (*client.Message, error) {
	return disk.Load(filepath.Join(s.dir, f.name), maxShelvedBytes, func(text []byte) (*client.Message, error) {
		m := new(client.Message)
		return m, json.Unmarshal(text, m)
	})
}

func (s *shelf) remove(f shelved) {
	_ = os.Remove(filepath.Join(s.dir, f.name)) // One that stays is sent again, which does no harm.
	s.count(f, -1)
}
