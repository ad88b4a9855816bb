package service

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
)

// invitationAfter has authority 3 of four tell authority 0 of a new address, and returns what `authority invite` then prints at authority 0.
func invitationAfter(t *testing.T, address string) string {
	h := newHall(t, 4, 4, time.Minute)
	h.start(0)
	contact := remote.NewContact(h.net, h.keys[3], address, time.Now())
	h.hello(0, h.keys[3], remote.Hello{Contact: &contact})
	folder, err := remote.OpenFolder(h.folder(0))
	check(t, err)
	link := folder.Link()
	link.Invitation = h.invitation(0, "invitation")
	return link.String()
}

func TestOneAuthorityCannotSpoilTheOthersInvitations(t *testing.T) {
	text := invitationAfter(t, "a/b.example.org:7500")
	if _, err := change.ParseLink(text); err != nil {
		t.Errorf("an honest authority prints the invitation %.100s..., and join says: %v", text, err)
	}
}

// The volunteer pastes the invitation after `sudo tallyfold join`, as the guide says.
func TestOneAuthorityCannotPutACommandInTheOthersInvitations(t *testing.T) {
	text, dir := invitationAfter(t, "$(touch${IFS}ran)d.example.org:7500"), t.TempDir()
	shell := exec.Command("sh", "-c", "true join "+text)
	shell.Dir = dir
	check(t, shell.Run())
	if _, err := os.Stat(filepath.Join(dir, "ran")); err == nil {
		t.Errorf("an honest authority prints the invitation %.110s..., and the volunteer's shell ran the liar's command", text)
	}
}
