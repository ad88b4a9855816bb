// Package stock remembers the traits of mail that a relay has reason to trust: replies, and that of known or familiar senders.
//
// Banners, footers and templates turn up in such mail, so once they are stock they give no stranger's letter a hint.
// So it is with the networks and the mailers of wanted mail, and with authors who write again.
// Stock can be learnt or seeded again, and losing it costs only some hints, false or true.
package stock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
)

const (
	// A generation ends when it is so old or so full, and the one before it is then forgotten.
	generationAge     = 45 * 24 * time.Hour
	generationMembers = 1 << 17

	// The file is numbers of eight bytes: when the newer generation began, its size, its members, and then the older's.
	numberBytes, headNumbers = 8, 2
	maxFileBytes             = numberBytes * (headNumbers + 2*generationMembers)
)

// Stock is safe for concurrent use. The zero value is empty.
type Stock struct {
	// Set has the members of traits.
	Set
	// Origins has the networks and mailers of wanted mail.
	Origins Origins
	// Sent has the Message-IDs of the site's own mail, by which a true answer is told from a forged one.
	Sent Set
	// Regulars has the authors whose mail has come unscored, and the first day of each.
	Regulars Set

	dir string
}

// Learn makes every member of the traits stock.
func (s *Stock) Learn(traits []client.Trait, now time.Time) {
	for _, t := range traits {
		s.Add(t.Members, now)
	}
}

// Strip returns a trait without its members that are stock.
func (s *Stock) Strip(t client.Trait) client.Trait {
	t.Members = slices.DeleteFunc(slices.Clone(t.Members), s.Has)
	return t
}

// Origins are of no use until the operator has added some, since a new relay would take every mailing list for a stranger.
type Origins struct{ Set }

// Seeded says whether that has been done.
func (o *Origins) Seeded() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.newer) > 0
}

// Learn adds to origins that are seeded.
func (o *Origins) Learn(members []client.Hex, now time.Time) {
	if o.Seeded() {
		o.Add(members, now)
	}
}

// Renew keeps those of the members that it has, for as long as they go on coming.
func (o *Origins) Renew(members []client.Hex, now time.Time) {
	for _, member := range members {
		if o.Has(member) {
			o.Add([]client.Hex{member}, now)
		}
	}
}

// Set keeps members, of eight bytes each, for one or two generations.
type Set struct {
	mu           sync.Mutex
	newer, older map[uint64]struct{}
	began        time.Time
	unsaved      bool
	// saving keeps an earlier state from being written over a later one.
	saving sync.Mutex
}

// Add puts members in the newer generation, but for empty ones.
func (s *Set) Add(members []client.Hex, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, member := range members {
		if len(member) == 0 {
			continue
		}
		if s.newer == nil || len(s.newer) >= generationMembers || now.Sub(s.began) > generationAge {
			s.newer, s.older, s.began = map[uint64]struct{}{}, s.newer, now
		}
		s.newer[binary.BigEndian.Uint64(member)], s.unsaved = struct{}{}, true
	}
}

// Has is false of an empty member.
func (s *Set) Has(member client.Hex) bool {
	if len(member) == 0 {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, newer := s.newer[binary.BigEndian.Uint64(member)]
	_, older := s.older[binary.BigEndian.Uint64(member)]
	return newer || older
}

// Save writes the set, if it has changed.
func (s *Set) Save(path string) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	if !s.unsaved {
		s.mu.Unlock()
		return nil
	}
	numbers := []uint64{uint64(s.began.Unix()), uint64(len(s.newer))}
	numbers = slices.AppendSeq(slices.AppendSeq(numbers, maps.Keys(s.newer)), maps.Keys(s.older))
	s.unsaved = false
	s.mu.Unlock()
	encoded, _ := binary.Append(nil, binary.BigEndian, numbers) // They have a fixed size.
	err := disk.Write(path, encoded, disk.Secret)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = s.unsaved || err != nil
	return err
}

// Load replaces the set with what was saved at path, if anything was.
func (s *Set) Load(path string) error {
	numbers, err := disk.Load(path, maxFileBytes, decode)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	began, newer, members := numbers[0], numbers[1], numbers[headNumbers:]
	s.began, s.newer, s.older = time.Unix(int64(began), 0), setOf(members[:newer]), setOf(members[newer:])
	return nil
}

func decode(encoded []byte) ([]uint64, error) {
	numbers := make([]uint64, len(encoded)/numberBytes)
	_, err := binary.Decode(encoded, binary.BigEndian, numbers)
	if err != nil || len(numbers) < headNumbers || numbers[1] > uint64(len(numbers)-headNumbers) {
		return nil, fmt.Errorf("it is cut short, at %d bytes", len(encoded))
	}
	return numbers, nil
}

func setOf(members []uint64) map[uint64]struct{} {
	set := make(map[uint64]struct{}, len(members))
	for _, member := range members {
		set[member] = struct{}{}
	}
	return set
}
