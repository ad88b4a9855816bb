package remote_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

func TestAContactFromAClockThatWasAheadCanBeReplaced(t *testing.T) {
	w := authoritytest.New(t, 1, 5)
	d, err := remote.OpenDirectory(t.TempDir(), w.Genesis)
	authoritytest.Check(t, err)
	ahead := remote.NewContact(w.Network, w.Authorities[0], "old.example.org:7500", time.Now().AddDate(10, 0, 0))
	moved := remote.NewContact(w.Network, w.Authorities[0], "new.example.org:7500", time.Now())
	for _, offered := range []remote.Contact{ahead, moved, ahead} {
		authoritytest.Check(t, d.Learn(nil, offered))
	}
	if got := d.Addresses(); len(got) != 1 || got[0] != moved.Address {
		t.Errorf("the authority is at %v", got)
	}
}

func TestACopiedDirectoryPutsNoShellTextInALink(t *testing.T) {
	w, dir := authoritytest.New(t, 1, 5), t.TempDir()
	authoritytest.Check(t, remote.WriteDirectory(dir, []remote.Contact{{Key: w.Authorities[0].Public(), Address: "$(id).example.org:7500"}}))
	if d, err := remote.OpenDirectory(dir, w.Genesis); err == nil && len(d.Addresses()) > 0 {
		t.Errorf("the link would have %v", d.Addresses())
	}
}

func TestADamagedDirectoryIsLearntAgain(t *testing.T) {
	w, dir := authoritytest.New(t, 1, 5), t.TempDir()
	authoritytest.Check(t, os.WriteFile(filepath.Join(dir, "authorities.json"), []byte(`[{"key":"`), 0o644))
	d, err := remote.OpenDirectory(dir, w.Genesis)
	authoritytest.Check(t, err)
	authoritytest.Check(t, d.Learn(nil, remote.NewContact(w.Network, w.Authorities[0], "example.org:7500", time.Now())))
	d, err = remote.OpenDirectory(dir, w.Genesis)
	if authoritytest.Check(t, err); len(d.Addresses()) != 1 {
		t.Errorf("the authority is at %v", d.Addresses())
	}
}

// A link to itself stands in for a bad sector: it is there, and cannot be read.
func TestAnUnreadableDirectoryIsLearntAgain(t *testing.T) {
	w, dir := authoritytest.New(t, 1, 5), t.TempDir()
	authoritytest.Check(t, os.Symlink("authorities.json", filepath.Join(dir, "authorities.json")))
	d, err := remote.OpenDirectory(dir, w.Genesis)
	authoritytest.Check(t, err)
	authoritytest.Check(t, d.Learn(nil, remote.NewContact(w.Network, w.Authorities[0], "example.org:7500", time.Now())))
	d, err = remote.OpenDirectory(dir, w.Genesis)
	if authoritytest.Check(t, err); len(d.Addresses()) != 1 {
		t.Errorf("the authority is at %v", d.Addresses())
	}
}
