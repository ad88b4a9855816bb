package pleas

// This file signs a member's own plea.

import (
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// Why a request is refused, besides what is wrong with it.
var (
	ErrFollower  = errors.New("this node is not a member, and can put nothing into the network; ask at a member, or add the fingerprint to this node's allow.txt")
	ErrStale     = errors.New("this node is stale, so it may not know what it has asked for before; try again once it is current")
	ErrDisk      = errors.New("the request could not be saved; free some space, and give it again")
	ErrNotSpread = errors.New("the request is on this node's disk, but too few other members have it yet; it will spread once this node reaches them, so see `tallyfold status`")
)

// Ask changes what the member asks for, and returns once that is safe.
func (s *Store) Ask(c clearing.Change) error {
	if _, member := s.node.Signer(); !member {
		return ErrFollower
	}
	s.signing.Lock()
	signed, err := s.sign(c)
	s.signing.Unlock()
	if err != nil {
		return err
	}
	return s.confirm(signed)
}

// Own returns the member's plea, or nil. In a large network the book has it only while the member is drawn.
func (s *Store) Own() *clearing.Plea {
	s.signing.Lock()
	defer s.signing.Unlock()
	_, last, _ := s.author()
	return last
}

// renew signs the plea again under a new key or id. If the folder was restored from a backup, it takes the network's later one.
func (s *Store) renew() error {
	s.signing.Lock()
	defer s.signing.Unlock()
	switch author, last, err := s.author(); {
	case errors.Is(err, ErrFollower):
		return nil
	case err != nil:
		return err
	case s.book.Voices().Outdated(last, author):
		_, err = s.sign()
		return err
	case last != nil:
		return s.adopt(last)
	}
	return nil
}

func (s *Store) sign(changes ...clearing.Change) (*clearing.Plea, error) {
	now, err := s.node.Current() // First, as the last plea may only just have come.
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStale, err)
	}
	author, last, err := s.author()
	if err != nil {
		return nil, err
	}
	next, err := author.Revise(last, now, changes...)
	if err != nil {
		return nil, err
	}
	return next, s.adopt(next)
}

func (s *Store) adopt(p *clearing.Plea) error {
	if s.own == nil || s.own.Edition != p.Edition {
		if err := WriteOwn(s.dir, p); err != nil {
			return fmt.Errorf("%w: %w", ErrDisk, err)
		}
		s.own = p
	}
	if !s.book.Voices().Hears(p.Signer) {
		return nil
	}
	return s.book.Put(p)
}

// author returns who this member is now, and its last plea, which may be nil.
func (s *Store) author() (clearing.Author, *clearing.Plea, error) {
	self, member := s.node.Signer()
	if !member {
		return clearing.Author{}, nil, ErrFollower
	}
	keys, err := home.ReadKeys(s.dir)
	if err != nil {
		return clearing.Author{}, nil, err
	}
	for _, r := range s.book.Voices().Rosters() {
		named, _ := r.Key(self.Member)
		for _, key := range keys {
			if key.Public() != named {
				continue
			}
			last := clearing.Later(s.book.Plea(self), s.book.Former(self.Member))
			if s.isOwn(self, keys, r) {
				last = clearing.Later(last, s.own)
			}
			return clearing.Author{Network: s.network, Signer: self, Key: key, Roster: r.Version}, last, nil
		}
	}
	return clearing.Author{}, nil, ErrFollower
}

// isOwn says whether plea.v1 is this member's. One that was dropped returns under another id, and may have
// changed its key meanwhile. But the file of a cloned machine is signed by a key that is gone, or is another member's.
func (s *Store) isOwn(self clearing.Signer, keys []*sig.PrivateKey, r *roster.Roster) bool {
	if s.own == nil || s.own.Signer == self {
		return s.own != nil
	}
	id, named := r.Find(s.own.Key)
	held := slices.ContainsFunc(keys, func(key *sig.PrivateKey) bool { return key.Public() == s.own.Key })
	return held && (!named || id == self.Member)
}
