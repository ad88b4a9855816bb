package remember

// A node that lacks a roster version believes members whom that has expelled. This file takes back what they may have made it note.

import (
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// vettedFile has a vetting's three numbers, in decimal.
const vettedFile = "vetted.v1"

// covered is how long after a listing the head of any node that is current leads to it.
const covered = 30 * time.Second

type vetting struct {
	// version is the latest that the notes have been vetted under, or 0.
	version uint64
	// forged has the times of which the archive may have forged summaries. Those stay, as the true ones may be nowhere else.
	forged span
}

// Vet comes after Follow, and after each new roster version. It does not wait for the disk. expelled returns since when members that
// left after some version may have made listings, or the zero time. Those notes are dropped, and the true ones fetched again.
func (s *Store) Vet(latest uint64, expelled func(after uint64) time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v := &s.vetted
	if v.version != 0 {
		if since := expelled(v.version); !since.IsZero() {
			s.trustedUntil, v.forged = min(s.trustedUntil, seconds(since)), v.forged.with(span{seconds(since), seconds(time.Now())})
		}
	}
	v.version = max(v.version, latest)
}

func readVetting(dir string) (v vetting) {
	text, _ := disk.Read(filepath.Join(dir, vettedFile), 1<<7)
	_, _ = fmt.Sscan(string(text), &v.version, &v.forged.from, &v.forged.until) // Without it, the notes are taken as they are.
	return v
}

// saveVetting waits until the notes have been dropped, so that a start after a crash does that again.
func (s *Store) saveVetting() error {
	s.mu.RLock()
	v, done := s.vetted, s.trustedUntil == math.MaxUint32
	s.mu.RUnlock()
	if !done || v == s.savedVetted {
		return nil
	}
	err := disk.Write(filepath.Join(s.dir, vettedFile), fmt.Appendln(nil, v.version, v.forged.from, v.forged.until), disk.Secret)
	if err == nil {
		s.savedVetted = v
	}
	return err
}

// mayBeForged says whether the store's own copy of a summary is no reason to believe it.
func (s *Store) mayBeForged(ref rules.Ref, _ []byte) bool {
	return s.forgedSpan().has(seconds(time.UnixMilli(ref.TimeMS)))
}

func (s *Store) forgedSpan() span {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.vetted.forged
}

// retract does the work of Vet, if there is any.
func (f *follower) retract() error {
	s := f.store
	s.mu.RLock()
	until := s.trustedUntil
	s.mu.RUnlock()
	if until == math.MaxUint32 {
		return nil
	}
	if err := s.Lose(); err != nil { // A false note may have taken the place of an older one.
		return err
	}
	for i, g := range s.generations {
		if g.newest < until {
			continue
		}
		kept, err := merger{old: g, until: until}.write(s.dir)
		if err != nil {
			return err
		}
		s.replace(slices.Replace(slices.Clone(s.generations), i, i+1, kept))
		g.close()
	}
	isLate := func(_ uint64, at uint32) bool { return at >= until }
	s.loose.mu.Lock()
	maps.DeleteFunc(s.loose.notes, isLate)
	s.loose.unsaved = true
	s.loose.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.take()
	isLateItem := func(_ evidence.Item, at uint32) bool { return at >= until }
	maps.DeleteFunc(f.taken, isLateItem)
	var live []uint64
	var liveFrom uint64
	for _, e := range slices.Collect(f.list.Counted) {
		if seconds(f.startOf(e.CountedIn)) >= until {
			live, liveFrom = append(live, hashOf(e.Item), hashOf(f.nameOf(e))), earliest(liveFrom, e.CountedIn)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	g := &s.gaps
	g.uncovered = slices.Sorted(slices.Values(append(live, g.uncovered...)))
	g.uncoveredFrom, g.retractedAt = earliest(g.uncoveredFrom, liveFrom), time.Now()
	maps.DeleteFunc(s.held, isLateItem)
	maps.DeleteFunc(s.pending, isLate)
	g.lost = true // A fetch may have begun since Lose.
	if s.trustedUntil == until {
		s.trustedUntil = math.MaxUint32
	}
	return nil
}
