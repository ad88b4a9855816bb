package node

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestABackupFromBeforeTheFirstRunIsNotUnused(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	dir := home.NodeDir(tr.dir, 0)
	// Files' times move only with the kernel's tick.
	tr.must(exec.Command("sh", "-c", `cp -a "$0" "$0.backup" && sleep 0.02 && rm -r "$0" && cp -a "$0.backup" "$0"`, dir).Run())
	h := rulestest.Must(home.Open(dir))
	defer h.Close()
	if h.Unused() {
		t.Error("its member would start sound, and sign for what it has lost")
	}
}

// Members that all take themselves for founders sign a count of 0 for what they have lost.
func TestAFolderThatIsRebuiltFromItsKeyHasLostItsLog(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	dir := home.NodeDir(tr.dir, 0)
	for _, step := range []struct {
		command string
		wiped   bool
	}{
		{`cp -a "$0" "$0.copy" && rm -r "$0" && mv "$0.copy" "$0"`, false}, {"true", false},
		{`rm -r "$0/data" "$0/mark"`, true}, {"true", true},
	} {
		tr.must(exec.Command("sh", "-c", step.command, dir).Run())
		ctx, stop := context.WithCancel(t.Context())
		tr.must(Run(ctx, dir, Options{Log: slog.New(slog.DiscardHandler), Wrap: func(p peer.Machine, cfg peer.Config) (peer.Machine, error) {
			if stop(); cfg.Wiped != step.wiped {
				t.Errorf("after %s, it has lost its log: %v", step.command, cfg.Wiped)
			}
			return p, nil
		}}))
	}
}

func TestAnotherPeersDataIsRefusedAfterItsKeyHasChangedAndByAFollower(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	h := &home.Home{Dir: t.TempDir(), Genesis: tr.Genesis}
	tr.must(h.ClaimDataAs(roster.Member{ID: 1, Key: sig.FromSeed([32]byte{1}).Public()}, tr.Roster))
	owner, _ := tr.Roster.Member(1)
	other, _ := tr.Roster.Member(2)
	for _, self := range []roster.Member{other, {}} {
		if err := h.ClaimDataAs(self, tr.Roster); err == nil || !strings.Contains(err.Error(), "is peer 1's") {
			t.Errorf("%+v: %v", self, err)
		}
	}
	tr.must(h.ClaimDataAs(owner, tr.Roster))
}

func TestAHiddenFileBesideAKeyStopsNoNode(t *testing.T) {
	tr := newTrial(t, 5*time.Minute, 0)
	keys, name := filepath.Split(home.KeyPath(home.NodeDir(tr.dir, 0), tr.Keys[0].Public()))
	tr.must(os.WriteFile(filepath.Join(keys, "._"+name), []byte{0, 5, 22, 7}, disk.Secret))
	done, cancel := context.WithCancel(t.Context())
	cancel()
	tr.must(Run(done, home.NodeDir(tr.dir, 0), Options{Log: slog.New(slog.DiscardHandler)}))
}

func TestANodeThatRootRunsLeavesAllToTheFoldersOwner(t *testing.T) {
	const nobody = 65534
	tr := newTrial(t, 5*time.Minute, 0)
	dir := home.NodeDir(tr.dir, 0)
	if err := exec.Command("chown", "-R", "65534", dir).Run(); err != nil {
		t.Skipf("this takes root: %v", err)
	}
	tr.start(0, 1, 2, 3, 4)
	tr.list(0, 1, 2, 3, 4)
	tr.stop(0)
	tr.must(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != nobody {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}
