package service

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

// Three authorities have heard each other. 0 and 1 sign version 2 while 2 is down.
// Then 0 is down, 2 comes back, and 1 comes back with yesterday's disk. Nobody lies.
func TestAnAuthorityWithAnOldDiskSignsNoSecondRoster(t *testing.T) {
	t.Parallel()
	h, first, second := newHall(t, 3, 3, 2*time.Second), authoritytest.Key("first"), authoritytest.Key("second")
	h.start(1)()
	backup := filepath.Join(t.TempDir(), "backup")
	check(t, os.CopyFS(backup, os.DirFS(h.folder(1))))
	newcomer := filepath.Join(t.TempDir(), "newcomer")
	check(t, os.CopyFS(newcomer, os.DirFS(h.outside.Dir)))

	began := time.Now()
	stop0, stop1, stop2 := h.start(0), h.start(1), h.start(2)
	for i := range 3 {
		h.await("the authorities to hear each other", func() bool {
			heard := slices.DeleteFunc(h.status(i).Authorities, func(c Colleague) bool {
				return c.Key == h.keys[i].Public() || c.HeardAt.Before(began)
			})
			return len(heard) == 2
		})
	}
	stop2()
	check(t, h.ask(first, h.application(first, h.invitation(0, "one")), has(first)))
	signed := h.outside.Roster(2)
	stop0()
	stop1()
	check(t, os.RemoveAll(h.folder(1)))
	check(t, os.CopyFS(h.folder(1), os.DirFS(backup)))
	h.start(1)
	h.start(2)

	var err error
	h.outside, err = remote.OpenFolder(newcomer)
	check(t, err)
	_ = h.ask(second, h.application(second, h.invitation(2, "two")), has(second)) // To wait is right.
	if other := h.latest(2); other.Version == 2 && other.Digest() != signed.Digest() {
		t.Errorf("there are two signed rosters of version 2: %.8x and %.8x", signed.Digest(), other.Digest())
	}
	h.start(0)
	third := authoritytest.Key("third")
	if err := h.ask(third, h.application(third, h.invitation(2, "three")), has(third)); err != nil || !has(first)(h.outside.Roster(0)) {
		t.Errorf("with all three back, they should go on from the first version 2: %v", err)
	}
}

// The only authority comes back with a disk from before version 2, and a vote waiting. A peer checks in within the epoch.
func TestALoneAuthorityWithAnOldDiskHearsThePeersFirst(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	check(t, Vote(h.folder(0), change.Change{Kind: change.Expel, Key: h.peers[5].Public()}))
	s, now := h.reopen(), time.Now()
	for end := now.Add(h.genesis.Epoch); now.Before(end); now = now.Add(s.poll) {
		if check(t, s.step(now)); s.Roster(0).Version > 1 {
			t.Fatalf("it signed a version %v before a peer need have checked in", end.Sub(now))
		}
	}
	if check(t, s.step(now)); s.Roster(0).Version != 2 {
		t.Error("it does not sign after an epoch")
	}
}
