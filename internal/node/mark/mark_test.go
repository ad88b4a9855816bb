package mark_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/mark"
	"tallyfold.org/tallyfold/internal/node/wal"
)

type lengths = map[uint64]int64

func TestWhatTheMarkNotices(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	old, last := lengths{5: 100, 6: 40}, lengths{5: 100, 6: 70, 7: 10}
	for _, tc := range []struct {
		name, command string
		log           lengths
		want          mark.Finding
	}{
		{"nothing", "true", last, mark.Intact},
		{"records that were not yet synced", "true", lengths{5: 100, 6: 70, 7: 30, 8: 5}, mark.Intact},
		{"an expired file gone", "true", lengths{6: 70, 7: 10, 10: 5}, mark.Intact},
		{"a renamed folder", "mv node moved && mv moved node", last, mark.Intact},
		{"a live file gone", "true", lengths{6: 70, 7: 10}, mark.Restored},
		{"an old log", "true", old, mark.Restored},
		{"an old folder", "rm -r node && mv backup node", old, mark.Restored},
		{"old files copied in place", "cp -p backup/mark node/mark", old, mark.Restored},
		{"an operator's word", "touch -t 200001010000 node/mark", last, mark.Restored},
		{"a copy of all", "cp -pR node copy && rm -r node && mv copy node", last, mark.Moved},
		{"an empty log", "true", nil, mark.Wiped},
		{"no mark", "rm node/mark", last, mark.Unknown},
		{"a torn mark", "echo '{\"mark' > node/mark", last, mark.Unknown},
	} {
		for _, exact := range []bool{true, false} {
			root := t.TempDir()
			run := func(command string) error { return exec.Command("sh", "-c", "cd \"$0\" && "+command, root).Run() }
			k := mark.Keeper{Dir: filepath.Join(root, "node"), Exact: exact}
			// Files' times move only with the kernel's tick.
			err := errors.Join(run("mkdir node"), k.Note(old, 8), run("cp -pR node backup && sleep 0.02"), k.Note(last, 8), run(tc.command))
			if err != nil {
				t.Fatal(err)
			}
			want := tc.want
			if want == mark.Intact && !exact {
				want = mark.Unknown
			}
			if got := mark.Check(k.Dir, tc.log); got != want {
				t.Errorf("%s (exact: %v): found %d, want %d", tc.name, exact, got, want)
			}
		}
	}
}

func TestTheShelvesAreMarkedToo(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	const present, long = 1 << 31, 1 << 50
	for _, files := range []uint64{0, 50} {
		k, log := mark.Keeper{Dir: t.TempDir(), Exact: true, Wiped: true}, lengths{wal.Shelves: long}
		for epoch := range files {
			log[present-20+epoch] = 1 << 33
		}
		if err := errors.Join(k.Note(log, present), k.Seal(log, present)); err != nil || mark.Check(k.Dir, log) != mark.Intact {
			t.Fatalf("found %d (%v)", mark.Check(k.Dir, log), err)
		}
		if log[wal.Shelves]--; mark.Check(k.Dir, log) != mark.Restored {
			t.Error("older shelves are not noticed")
		}
		if delete(log, wal.Shelves); mark.Check(k.Dir, log) != mark.Restored && mark.Check(k.Dir, log) != mark.Wiped {
			t.Error("the loss of all shelves is not noticed")
		}
	}
}

func TestTheWindowsFilesAreMarkedToo(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	const present = 1 << 40
	k, log := mark.Keeper{Dir: t.TempDir()}, lengths{}
	for epoch := range uint64(50) {
		log[present-20+epoch] = 1 << 33
	}
	if err := k.Note(log, present); err != nil || mark.Check(k.Dir, log) != mark.Unknown {
		t.Fatalf("found %d (%v)", mark.Check(k.Dir, log), err)
	}
	if log[present+9]--; mark.Check(k.Dir, log) != mark.Restored {
		t.Error("a short file goes unnoticed")
	}
}

// The folder stays as it was, as a snapshot of its disk would, while the node runs on in a copy.
func TestASnapshotIsNoticedUnlessTheMachineWasRebooted(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	snapshot, later, log := mark.Keeper{Dir: t.TempDir()}, mark.Keeper{Dir: t.TempDir()}, lengths{5: 100}
	if err := errors.Join(snapshot.Note(log, 6), os.CopyFS(later.Dir, os.DirFS(snapshot.Dir)), later.Note(lengths{5: 200}, 6)); err != nil {
		t.Fatal(err)
	}
	if got := mark.Check(snapshot.Dir, log); got != mark.Restored {
		t.Errorf("found %d", got)
	}
	if t.Setenv(disk.MemoDirVariable, t.TempDir()); mark.Check(snapshot.Dir, log) != mark.Rebooted {
		t.Errorf("after a reboot, found %d", mark.Check(snapshot.Dir, log))
	}
}

// The storage alone loses power, and with it the mark's last note. The log had been synced.
func TestAMarkThatLagsItsMemoIsNoRestoreIfTheLogIsWhole(t *testing.T) {
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	onDisk, cached, log := mark.Keeper{Dir: t.TempDir()}, mark.Keeper{Dir: t.TempDir()}, lengths{5: 200}
	if err := errors.Join(onDisk.Note(lengths{5: 100}, 6), os.CopyFS(cached.Dir, os.DirFS(onDisk.Dir)), cached.Note(log, 6)); err != nil {
		t.Fatal(err)
	}
	if got := mark.Check(onDisk.Dir, log); got != mark.Unknown {
		t.Errorf("found %d", got)
	}
}

func TestAFolderThatMovesToAnotherUserIsNoBackupUntilItHasRunThere(t *testing.T) {
	t.Run("plain", func(t *testing.T) { moveToAnotherUser(t, "true") })
	t.Run("in a sandbox", func(t *testing.T) { moveToAnotherUser(t, "chown 65534 tallyfold-node-*") })
}

func moveToAnotherUser(t *testing.T, also string) {
	const first, second = 4242, 4243
	root := t.TempDir()
	t.Setenv(disk.MemoDirVariable, root)
	run := func(command string) error { return exec.Command("sh", "-c", `cd "$0" && `+command, root).Run() }
	if run("chmod 1777 . .. && mkdir old && chown 4242 old") != nil {
		t.Skip("it takes root")
	}
	log := lengths{5: 100}
	start := func(user int, dir string, want mark.Finding, leaves lengths) error {
		k, err := mark.Keeper{Dir: filepath.Join(root, dir)}, syscall.Seteuid(user)
		if got := mark.Check(k.Dir, log); got != want {
			t.Errorf("in %s it found %d, want %d", dir, got, want)
		}
		return errors.Join(err, k.Note(leaves, 6), k.Close(), syscall.Seteuid(0))
	}
	err := errors.Join(start(first, "old", mark.Unknown, log), run("cp -a old new && cp -a old backup && chown -R 4243 new backup && "+also),
		start(second, "new", mark.Moved, lengths{5: 200}), start(second, "backup", mark.Restored, log))
	if err != nil {
		t.Fatal(err)
	}
}

// After a reboot, anybody can make a file with the name that the memo had.
func TestAMemoWhoseNameIsTakenGetsAnother(t *testing.T) {
	memos := t.TempDir()
	t.Setenv(disk.MemoDirVariable, memos)
	dir, log := t.TempDir(), lengths{5: 100}
	before, after := mark.Keeper{Dir: dir}, mark.Keeper{Dir: dir}
	take := exec.Command("sh", "-c", `for name in "$0"/*; do rm "$name" && mkdir "$name"; done`, memos)
	if err := errors.Join(before.Note(log, 6), before.Close(), take.Run(), after.Note(log, 6), after.Close()); err != nil {
		t.Fatal(err)
	}
	if got := mark.Check(dir, log); got != mark.Unknown {
		t.Errorf("after a mere restart it found %d", got)
	}
}

// The node runs twice, and is backed up after its first run and at the end of its second. Then its machine is rebooted.
func TestAfterAStopANewOwnerIsToldFromABackup(t *testing.T) {
	for command, want := range map[string]mark.Finding{
		`chown -R "$(id -u)" node && chmod -R go= node`:  mark.Rebooted,
		"cp -p stopped/mark node/mark":                   mark.Restored,
		"cp -p running/mark node/mark":                   mark.Restored,
		"cp -pR node copy && rm -r node && mv copy node": mark.Restored,
		"touch -t 200001010000 node/mark":                mark.Restored,
	} {
		t.Setenv(disk.MemoDirVariable, t.TempDir())
		root, log := t.TempDir(), lengths{5: 100}
		run := func(command string) error {
			return exec.Command("sh", "-c", `cd "$0" && sleep 0.02 && `+command, root).Run()
		}
		first, second := mark.Keeper{Dir: filepath.Join(root, "node")}, mark.Keeper{Dir: filepath.Join(root, "node")}
		err := errors.Join(run("mkdir node"), first.Note(log, 6), first.Seal(log, 6), run("cp -pR node stopped"),
			second.Note(log, 6), run("cp -pR node running"), second.Seal(log, 6), run(command))
		if err != nil {
			t.Fatal(err)
		}
		t.Setenv(disk.MemoDirVariable, t.TempDir())
		if got := mark.Check(first.Dir, log); got != want {
			t.Errorf("%s: found %d, want %d", command, got, want)
		}
	}
}

// A power cut leaves neither a memo nor a seal, and nor does a release that kept none.
func TestANewOwnerIsNoRestoreThoughThereIsNoMemo(t *testing.T) {
	if knownbug.Open(t, "U48", `it is taken for a backup`) {
		return
	}
	t.Setenv(disk.MemoDirVariable, t.TempDir())
	k, log := mark.Keeper{Dir: t.TempDir()}, lengths{5: 100}
	if err := errors.Join(k.Note(log, 6), exec.Command("sh", "-c", `sleep 0.02 && chown -R "$(id -u)" "$0"`, k.Dir).Run()); err != nil {
		t.Fatal(err)
	}
	if t.Setenv(disk.MemoDirVariable, t.TempDir()); mark.Check(k.Dir, log) == mark.Restored {
		t.Error("it is taken for a backup")
	}
}
