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
	// stashedSuffix ends the name of a file that has one message, as the body of POST /v1/mail with no stamps.
	stashedSuffix   = ".mail.v1"
	maxStashedBytes = 4 << 20
	maxStashers     = 8
	// maxStashed is ten hours of a relay's mail at 50,000 messages an hour. Each has its place in memory too.
	maxStashed = 1 << 19
	blockBytes = 4096
	// stashPatience is how long a slow disk may hold a message up.
	stashPatience = time.Second
)

// stash is a folder of messages. It takes no more of its disk than it leaves free, since the mail server's queue may be there too.
type stash struct {
	dir string
	// writers has a token for each message that is being written.
	writers       chan struct{}
	files, blocks atomic.Int64
}

// stashed is a file in the stash. Its name begins with its message's date.
type stashed struct {
	name   string
	blocks int64
}

func newStashed(name string, size int64) stashed { return stashed{name, 1 + size/blockBytes} }

func (f stashed) date() time.Time {
	digits, _, _ := strings.Cut(f.name, "-")
	ms, _ := strconv.ParseInt(digits, 10, 64) // Any other name is too old to send.
	return time.UnixMilli(ms)
}

func (s *stash) count(f stashed, times int64) {
	s.files.Add(times)
	s.blocks.Add(times * f.blocks)
}

// open returns the files that are there, oldest first.
func (s *stash) open() (files []stashed, err error) {
	if s.dir == "" {
		return nil, nil
	}
	names, err := disk.Names(s.dir, stashedSuffix)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(s.dir, name)); err == nil {
			f := newStashed(name, info.Size())
			s.count(f, 1)
			files = append(files, f)
		}
	}
	return files, err
}

func (s *stash) put(m client.Message, at time.Time) (stashed, error) {
	m.AskedMS, m.Subject = at.UnixMilli(), ""
	text, _ := json.Marshal(m) // Strings and bytes always encode.
	f := newStashed(fmt.Sprintf("%d-%s%s", m.AskedMS, rand.Text(), stashedSuffix), int64(len(text)))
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
func (s *stash) fits(free syscall.Statfs_t) bool {
	files := uint64(s.files.Load())
	return files < maxStashed && (free.Files == 0 || files < free.Ffree) && uint64(s.blocks.Load())*blockBytes < free.Bavail*uint64(free.Bsize)
}

func (s *stash) read(f stashed) (*client.Message, error) {
	return disk.Load(filepath.Join(s.dir, f.name), maxStashedBytes, func(text []byte) (*client.Message, error) {
		m := new(client.Message)
		return m, json.Unmarshal(text, m)
	})
}

func (s *stash) remove(f stashed) {
	_ = os.Remove(filepath.Join(s.dir, f.name)) // One that stays is sent again, which does no harm.
	s.count(f, -1)
}
