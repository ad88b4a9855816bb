// Package spool keeps the latest lines that it was given, in numbered files within a budget and an age.
//
// Promise: Append never waits for the disk, and Read gives only whole lines. Nothing is synced, so a crash loses the last ones.
package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/chime"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	flushEvery = time.Second
	// A part is begun when the last has so many bytes, or is so old.
	partBytes = 256 << 10
	partAge   = 6 * time.Hour
	// For so long after a start, parts are aged by the newest that was there, since the clock may not be right yet.
	clockPatience = time.Hour
	// maxPendingBytes wait in memory. While the disk fails to take them, further lines are dropped.
	maxPendingBytes = 4 << 20
)

// Spool is safe for concurrent use. A nil one keeps nothing.
type Spool struct {
	dir         string
	budgetBytes int64
	maxAge      time.Duration

	mu      sync.Mutex // It is never held while the disk is used.
	pending []byte

	writing sync.Mutex
	open    Part // Its number is 0 until a part is begun, so that nothing follows a line that a crash has cut short.
	begun   time.Time
	// started is when the parts were first listed, and newest when the last of those was written.
	started, newest time.Time
}

// Part is one file. It only grows.
type Part struct {
	Number  uint64
	Bytes   int64
	written time.Time
	// unwritten follows those bytes, and the disk has failed to take it.
	unwritten string
}

// New returns the spool in dir, which is made when it is needed.
func New(dir string, budgetBytes int64, maxAge time.Duration) *Spool {
	return &Spool{dir: dir, budgetBytes: budgetBytes, maxAge: maxAge}
}

// Append adds a line, which must have no line end.
func (s *Spool) Append(line []byte) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pending)+len(line) < maxPendingBytes {
		s.pending = append(append(s.pending, line...), '\n')
	}
}

// Run writes what is appended, until ctx is done.
func (s *Spool) Run(ctx context.Context, log *slog.Logger) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-chime.Next(flushEvery):
		case <-ctx.Done():
		}
		s.writing.Lock()
		err := s.flush()
		s.writing.Unlock()
		if err != nil && !failing {
			log.Warn("what `tallyfold watch`, `why` or `export` would tell is not being kept; free some space", "error", err)
		}
		failing = err != nil
	}
}

// Parts returns those from a number on, oldest first. They have all that was appended, even if the disk is full.
func (s *Spool) Parts(from uint64) ([]Part, error) {
	if s == nil {
		return nil, nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	failed := s.flush()
	parts, err := s.list()
	if failed != nil {
		parts = s.withPending(parts)
	}
	return slices.DeleteFunc(parts, func(p Part) bool { return p.Number < from }), err
}

// withPending gives the lines that wait to the part that will get them.
func (s *Spool) withPending(parts []Part) []Part {
	if last := lo.LastOrEmpty(parts); last.Number == 0 || last.Number != s.open.Number {
		parts = append(parts, Part{Number: max(last.Number+1, s.open.Number)})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	parts[len(parts)-1].unwritten = string(s.pending)
	return parts
}

// Read returns a part's lines, with their ends. One that has been deleted meanwhile has none.
func (s *Spool) Read(p Part) ([]byte, error) {
	lines, err := disk.Read(s.path(p), partBytes+maxPendingBytes)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if p.unwritten != "" { // The file may have got those lines since.
		return append(wholeLines(lines[:min(int64(len(lines)), p.Bytes)]), p.unwritten...), err
	}
	return wholeLines(lines), err
}

func wholeLines(text []byte) []byte { return text[:bytes.LastIndexByte(text, '\n')+1] }

func (s *Spool) path(p Part) string { return filepath.Join(s.dir, fmt.Sprintf("%020d", p.Number)) }

func (s *Spool) list() (parts []Part, err error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		number, foreign := strconv.ParseUint(entry.Name(), 10, 64)
		if info, gone := entry.Info(); foreign == nil && gone == nil {
			parts = append(parts, Part{Number: number, Bytes: info.Size(), written: info.ModTime()})
		}
	}
	return parts, err
}

// flush needs the lock for writing.
func (s *Spool) flush() error {
	if s.open.Number == 0 || s.open.Bytes >= partBytes || time.Since(s.begun) >= partAge {
		if err := s.begin(); err != nil {
			return err
		}
	}
	s.mu.Lock()
	lines := s.pending
	s.mu.Unlock()
	if len(lines) == 0 {
		return nil
	}
	written, err := s.write(lines)
	done := len(wholeLines(lines[:written]))
	if s.open.Bytes += int64(written); done < written {
		s.open.Number = 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending = append([]byte(nil), s.pending[done:]...)
	return err
}

func (s *Spool) write(lines []byte) (written int, err error) {
	if err := disk.MakeSecretDir(s.dir); err != nil {
		return 0, err
	}
	file, err := disk.OpenOrMake(s.path(s.open), os.O_WRONLY|os.O_APPEND)
	if err != nil {
		return 0, err
	}
	written, err = file.Write(lines)
	return written, errors.Join(err, file.Close())
}

// begin deletes the parts that are too old, or leave no room for the next.
func (s *Spool) begin() error {
	parts, err := s.list()
	now := s.today(parts)
	last, room := s.open.Number, s.budgetBytes-partBytes
	for _, p := range slices.Backward(parts) {
		if last, room = max(last, p.Number), room-p.Bytes; room < 0 || now.Sub(p.written) > s.maxAge {
			err = errors.Join(err, os.Remove(s.path(p)))
		}
	}
	if err == nil {
		s.open, s.begun = Part{Number: last + 1}, time.Now()
	}
	return err
}

// today returns the time by which parts are aged.
func (s *Spool) today(parts []Part) time.Time {
	now := time.Now()
	if s.started.IsZero() && len(parts) > 0 {
		s.started, s.newest = now, parts[len(parts)-1].written
	}
	if now.Sub(s.started) < clockPatience && s.newest.Before(now) {
		return s.newest
	}
	return now
}
