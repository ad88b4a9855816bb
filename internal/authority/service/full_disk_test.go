package service

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/change"
)

// block has every write of a file fail, as on a full disk, until it is cleared.
func block(t *testing.T, path string) (unblock func()) {
	check(t, os.RemoveAll(path))
	check(t, os.Mkdir(path, 0o755))
	return func() { check(t, os.Remove(path)) }
}

// Run logs an error only if it differs from that of the step before.
func TestADiskThatRefusesWritesGivesTheSameErrorAtEveryStep(t *testing.T) {
	m := newMeeting(t, 1)
	s := m.open(0)
	block(t, filepath.Join(m.folder(0), votesFile))
	first, second := s.step(m.now), s.step(m.now.Add(s.poll))
	if first == nil || second == nil || first.Error() != second.Error() {
		t.Errorf("one step gave %q, and the next %q", first, second)
	}
}

func TestAnAuthorityStartsThoughItsDiskRefusesWrites(t *testing.T) {
	m := newMeeting(t, 1)
	check(t, Vote(m.folder(0), change.Change{Kind: change.Expel, Key: m.peers[5].Public()}))
	unblock := block(t, filepath.Join(m.folder(0), "authorities.json"))
	s, err := open(m.folder(0), slog.New(slog.DiscardHandler))
	check(t, err)
	if unblock(); !m.sit(3, s) {
		t.Error("it makes no version once its disk has room")
	}
}
