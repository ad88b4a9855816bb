// Package pleas keeps a node's book of clearings on disk, and signs its operator's requests.
//
// Those are in plea.v1, beside the keys, and are there before they are acknowledged. A copy of each
// voice's plea is in data/pleas/ a moment later; neighbours give again whatever is lost there.
package pleas

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// FileName is that of a member's or an authority's own plea, in its folder.
const FileName = "plea" + extension

const extension = ".v1"

// saveEvery is the least time between two passes, and the wait after one that has failed.
const saveEvery = time.Second

// Node is what a store asks of the node that it is in.
type Node interface {
	// Signer returns false for a follower.
	Signer() (clearing.Signer, bool)
	// Current returns the time, or an error if the node is stale.
	Current() (time.Time, error)
}

// A Store is safe for concurrent use.
type Store struct {
	dir     string
	network *sig.Network
	book    *clearing.Book
	node    Node
	log     *slog.Logger
	changed chan struct{}

	signing sync.Mutex
	own     *clearing.Plea // as it is in its file, or nil

	saving sync.Mutex
	saved  map[string]clearing.Edition // by path
	// incomplete says that some copies have been lost, and are not yet back.
	incomplete bool
}

// Open fills a book from a node's folder.
func Open(dir string, network *sig.Network, book *clearing.Book, node Node, log *slog.Logger) *Store {
	s := &Store{dir: dir, network: network, book: book, node: node, log: log, changed: make(chan struct{}, 1), saved: map[string]clearing.Edition{}}
	var err error
	if s.own, err = ReadOwn(dir, network); err != nil {
		log.Warn("this member's requests to clear could not be read", "error", err)
	}
	copies, _ := os.ReadDir(s.copiesDir()) // There may be none yet.
	for _, file := range copies {
		path := filepath.Join(s.copiesDir(), file.Name())
		s.saved[path] = clearing.Edition{}
		if p, err := read(path, network); err != nil {
			log.Warn("a copy of a plea is damaged, and will be fetched again", "error", err)
			s.incomplete = true
		} else if book.Put(p) == nil {
			s.saved[path] = p.Edition
		}
	}
	if s.own != nil {
		_ = book.Put(s.own) // It may be old, or need signing again. Keep sees to that.
	}
	return s
}

func read(path string, network *sig.Network) (*clearing.Plea, error) {
	return disk.Load(path, clearing.MaxPleaBytes, func(encoded []byte) (*clearing.Plea, error) { return clearing.Read(network, encoded) })
}

// ReadOwn returns the plea of a folder's owner, or nil.
func ReadOwn(dir string, network *sig.Network) (*clearing.Plea, error) {
	p, err := read(filepath.Join(dir, FileName), network)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; move that file away, and the network's copy of your requests will take its place", err)
	}
	return p, nil
}

// WriteOwn returns once that is on disk.
func WriteOwn(dir string, p *clearing.Plea) error {
	return disk.Write(filepath.Join(dir, FileName), p.Bytes(), disk.Public)
}

func (s *Store) copiesDir() string { return filepath.Join(home.DataDir(s.dir), "pleas") }

func (s *Store) incompleteMark() string { return s.copiesDir() + "-incomplete" }

// Intact takes whether the node knows its folder for old or wiped, and says whether the copies are all that it ever had.
// A loss is noted on disk until the node has caught up, or a second start would hide it. It must be called before Keep.
func (s *Store) Intact(lost bool) bool {
	_, unmarked := os.Stat(s.incompleteMark())
	if s.incomplete = s.incomplete || lost || unmarked == nil; s.incomplete {
		_ = disk.Write(s.incompleteMark(), nil, disk.Public) // A full disk must not stop a start.
	}
	return !s.incomplete
}

func (s *Store) noteComplete() error {
	if !s.incomplete {
		return nil
	}
	if _, err := s.node.Current(); err != nil {
		return ErrStale
	}
	err := s.saveCopies()
	if s.incomplete = err != nil; !s.incomplete {
		_ = os.Remove(s.incompleteMark()) // If it stays, the next start only takes more care.
	}
	return err
}

// Submit takes a plea that was signed elsewhere, and returns once it is on disk.
func (s *Store) Submit(encoded []byte) error {
	p, err := clearing.Read(s.network, encoded)
	if _, member := s.node.Signer(); !member {
		err = ErrFollower
	}
	if err == nil {
		err = s.book.Put(p)
	}
	if err != nil {
		return err
	}
	return s.saveCopies()
}

// Changed says that the book has. It never waits.
func (s *Store) Changed() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// Keep has the folder follow the book, and the node's own plea follow its key, until ctx is done.
func (s *Store) Keep(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
		err := errors.Join(s.renew(), s.saveCopies(), s.noteComplete())
		if err != nil {
			s.Changed()
		}
		was := failing
		if failing = err != nil && !errors.Is(err, ErrStale); failing && !was {
			s.log.Warn("could not keep the clearings up to date on disk; trying again", "error", err)
		}
		select {
		case <-time.After(saveEvery):
		case <-ctx.Done():
		}
	}
}

func (s *Store) saveCopies() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	all, _ := s.book.Since(0)
	wanted := map[string]bool{}
	for _, p := range all {
		path := filepath.Join(s.copiesDir(), strings.ReplaceAll(p.Signer.String(), " ", "-")+extension)
		if wanted[path] = true; s.saved[path] == p.Edition {
			continue
		}
		if err := disk.Write(path, p.Bytes(), disk.Public); err != nil {
			return fmt.Errorf("%w: %w", ErrDisk, err)
		}
		s.saved[path] = p.Edition
	}
	for path := range s.saved {
		if !wanted[path] {
			_ = os.Remove(path) // If it stays, the next start refuses it.
			delete(s.saved, path)
		}
	}
	return nil
}
