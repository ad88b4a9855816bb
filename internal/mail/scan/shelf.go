package scan

// This file keeps on disk the mail that waits for the node, so that it outlasts this process.

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	// shelvedSuffix ends the name of a file that has one message, as the body of POST /v1/mail with no stamps.
	shelvedSuffix   = ".mail.v1"
	maxShelvedBytes = 4 << 20
	maxShelvers     = 8
	// shelfPatience is how long a slow disk may hold a message up.
	shelfPatience = time.Second
)

// shelve writes a message down, and returns the function that removes it.
func (s *Scanner) shelve(log *slog.Logger, m client.Message, at time.Time) (remove func()) {
	s.unshelved.Add(1)
	remove = func() { s.unshelved.Add(-1) }
	if s.config.StateDir == "" {
		return remove
	}
	m.AskedMS, m.Subject = at.UnixMilli(), ""
	text, _ := json.Marshal(m) // Strings and bytes always encode.
	path := filepath.Join(s.config.StateDir, fmt.Sprintf("%d-%s%s", m.AskedMS, rand.Text(), shelvedSuffix))
	s.shelvers <- struct{}{}
	defer func() { <-s.shelvers }()
	if err := disk.Write(path, text, disk.Secret); err != nil {
		log.Warn("a message waits for the node in memory alone; give --state a folder that this user can write", "error", err)
		return remove
	}
	remove()
	return removing(path)
}

func removing(path string) func() {
	return func() { _ = os.Remove(path) } // One that stays is sent again, which does no harm.
}

// Resume sends the messages that an earlier process left waiting.
func (s *Scanner) Resume(log *slog.Logger) {
	if s.config.StateDir == "" {
		return
	}
	names, err := disk.Names(s.config.StateDir, shelvedSuffix)
	if err != nil {
		log.Warn("the mail that was waiting for the node cannot be read", "error", err)
	}
	for _, name := range names {
		path := filepath.Join(s.config.StateDir, name)
		m, err := disk.Load(path, maxShelvedBytes, func(text []byte) (m client.Message, err error) {
			err = json.Unmarshal(text, &m)
			return m, err
		})
		if err != nil {
			log.Warn("a message that was waiting for the node cannot be read; delete its file", "error", err)
			continue
		}
		s.late <- struct{}{}
		waited := max(0, time.Since(time.UnixMilli(m.AskedMS)))
		go s.reportLate(log, m, time.Now().Add(-waited), removing(path))
	}
}
