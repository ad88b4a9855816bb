// Package pleas keeps a node's book of clearings on disk, and signs its operator's requests.
//
// Those are in plea.v1, beside the keys. A copy of each voice's plea is in data/pleas/.
//
// Invariant: a plea counts only once it is on this disk, and is confirmed only once it is on most of the neighbours' too.
package pleas

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// SpreadWithin is how long a client waits for its plea to reach most of the neighbours.
const SpreadWithin = 15 * time.Second

// FileName is that of a member's or an authority's own plea, in its folder.
const FileName = "plea" + extension

const extension = ".v1"

// retryAfter is the wait after a pass that has failed.
const retryAfter = time.Second

// writers is how many copies are saved at once, so that they share the disk's syncs.
const writers = 16

// Node is what a store asks of the node that it is in.
type Node interface {
	// Signer returns false for a follower.
	Signer() (clearing.Signer, bool)
	// Current returns the time, or an error if the node may lack a plea that was confirmed.
	Current() (time.Time, error)
	// Spread waits a while for most of the neighbours to have a plea on disk, and says whether they do.
	Spread(*clearing.Plea) bool
}

// A Store is safe for concurrent use.
type Store struct {
	// Lost says that copies were missing at the start.
	Lost bool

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
	// rebooted says that the copies may be those of a snapshot.
	rebooted bool
}

// Open fills a book from a node's folder.
func Open(dir string, network *sig.Network, book *clearing.Book, node Node, log *slog.Logger) *Store {
	s := &Store{dir: dir, network: network, book: book, node: node, log: log, changed: make(chan struct{}, 1), saved: map[string]clearing.Edition{}}
	book.AwaitDisk()
	var err error
	if s.own, err = ReadOwn(dir, network); err != nil {
		log.Warn("this member's requests to clear could not be read", "error", err)
	}
	copies, _ := os.ReadDir(s.copiesDir()) // There may be none yet.
	for _, file := range copies {
		if !disk.IsOfKind(file.Name(), extension) && !disk.IsPartial(file.Name()) {
			continue
		}
		path := filepath.Join(s.copiesDir(), file.Name())
		s.saved[path] = clearing.Edition{}
		if p, err := read(path, network); err != nil {
			log.Warn("a copy of a plea is damaged, and will be fetched again", "error", err)
			s.incomplete = true
		} else {
			book.Restore(p)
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
	s.incomplete = lasting(s.incompleteMark(), s.incomplete || lost)
	s.Lost = s.incomplete
	return !s.incomplete
}

// Rebooted takes whether this start follows a reboot, and says whether any has since the node last caught up. It must be called before Keep.
func (s *Store) Rebooted(just bool) bool {
	s.rebooted = lasting(s.rebootedMark(), just)
	return s.rebooted
}

func (s *Store) rebootedMark() string { return s.copiesDir() + "-rebooted" }

// lasting says whether there is a doubt, or an earlier start has left its mark. It leaves that for the next.
func lasting(mark string, doubt bool) bool {
	if doubt {
		_ = disk.Write(mark, nil, disk.Public) // A full disk must not stop a start.
	}
	_, unmarked := os.Stat(mark)
	return doubt || unmarked == nil
}

func (s *Store) noteComplete() error {
	if !s.incomplete && !s.rebooted {
		return nil
	}
	if _, err := s.node.Current(); err != nil {
		return ErrStale
	}
	if err := s.saveCopies(); err != nil {
		return err
	}
	s.incomplete, s.rebooted = false, false
	_, _ = os.Remove(s.incompleteMark()), os.Remove(s.rebootedMark()) // If one stays, the next start only takes more care.
	return nil
}

// Latest returns the plea on which a signer may build, or nil.
func (s *Store) Latest(signer clearing.Signer) (*clearing.Plea, error) {
	if _, err := s.node.Current(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStale, err)
	}
	return s.book.Plea(signer), nil
}

// Submit takes a plea that was signed elsewhere, and returns once it is safe.
func (s *Store) Submit(encoded []byte) error {
	p, err := clearing.Read(s.network, encoded)
	if _, member := s.node.Signer(); !member {
		err = ErrFollower
	}
	if err == nil {
		err = s.add(p)
	}
	if err != nil {
		return err
	}
	return s.confirm(p)
}

func (s *Store) add(p *clearing.Plea) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := s.book.Admits(p); err != nil {
		return err
	}
	if err := s.write(p); err != nil {
		return err
	}
	return s.book.Put(p)
}

// confirm waits for a plea to be safe. That of a member who is not drawn goes nowhere until it is.
func (s *Store) confirm(p *clearing.Plea) error {
	if s.book.Voices().Hears(p.Signer) && !s.node.Spread(p) {
		return ErrNotSpread
	}
	return nil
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
	var retry <-chan time.Time
	for failing := false; ctx.Err() == nil; {
		changed := s.changed
		if failing {
			changed = nil
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
		err := errors.Join(s.saveCopies(), s.renew(), s.noteComplete())
		if retry = nil; err != nil {
			retry = time.After(retryAfter)
		}
		was := failing
		if failing = errors.Is(err, ErrDisk) || err != nil && !errors.Is(err, ErrStale); failing && !was {
			s.log.Warn("could not keep the clearings up to date on disk; trying again", "error", err)
		}
	}
}

func (s *Store) pathOf(p *clearing.Plea) string {
	return filepath.Join(s.copiesDir(), strings.ReplaceAll(p.Signer.String(), " ", "-")+extension)
}

// write saves the copies of some pleas, unless they are there.
func (s *Store) write(pleas ...*clearing.Plea) error {
	var writing errgroup.Group
	writing.SetLimit(writers)
	for _, p := range pleas {
		if path := s.pathOf(p); s.saved[path] != p.Edition {
			writing.Go(func() error { return disk.Write(path, p.Bytes(), disk.Public) })
		}
	}
	if err := writing.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	for _, p := range pleas {
		s.saved[s.pathOf(p)] = p.Edition
	}
	return nil
}

func (s *Store) saveCopies() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	for fetched := range slices.Chunk(s.book.Unsaved(), writers) {
		if err := s.write(fetched...); err != nil {
			return err
		}
		for _, p := range fetched {
			s.book.Restore(p)
		}
	}
	kept, wanted := s.book.Kept(), map[string]bool{}
	if err := s.write(kept...); err != nil {
		return err
	}
	for _, p := range kept {
		wanted[s.pathOf(p)] = true
	}
	for path := range s.saved {
		if !wanted[path] {
			_ = os.Remove(path) // If it stays, the next start refuses it.
			delete(s.saved, path)
		}
	}
	return nil
}
