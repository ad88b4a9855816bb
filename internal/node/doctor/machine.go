package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/wal"
)

const (
	// Under leastFreeBytes the log may fill the disk within a few epochs.
	leastFreeBytes = 100 << 20
	ampleFreeBytes = 1 << 30
	// slowSync is when the disk, more than the network, is what observations wait for.
	slowSync = time.Second
	// usualLag is generous for an update's way from its proposer, through the jury, to a peer.
	usualLag = 3 * time.Second
)

// machine is what the checks measure, apart from files and sockets.
type machine struct {
	now       func() time.Time
	clockKept func() bool
	freeBytes func(dir string) (uint64, error)
	timeSync  func(dir string) (time.Duration, error)
}

func thisMachine() machine { return machine{time.Now, clockKept, disk.FreeBytes, timeSync} }

func (p *patient) checkClock() Finding {
	const fix = "keep it within 2 s of the truth: install chrony, or run timedatectl set-ntp true"
	var lag time.Duration
	if p.status != nil {
		lag = (time.Duration(p.status.UpdateLagMS) * time.Millisecond).Round(100 * time.Millisecond)
	}
	switch early := p.genesis.Start.Sub(p.now()); {
	case lag < -clock.Skew:
		return failure(fix, "it is about %v behind the network's", -lag)
	case lag > clock.Skew+usualLag:
		return failure(fix+"; if it is right, look for a lack of CPU or bandwidth", "it is up to %v ahead of the network's, or else updates come that late", lag)
	case early > clock.Skew:
		return failure(fix, "by this clock the network will not be founded for another %v", early.Round(time.Second))
	case !p.clockKept():
		return doubt(fix, "no time service keeps it right")
	case lag != 0:
		return good("in step with the network's")
	default:
		return good("not yet compared with the network's")
	}
}

func (p *patient) checkDisk() Finding {
	dir := home.DataDir(p.dir)
	if _, err := os.Stat(dir); err != nil {
		dir = p.dir // The node makes data/ when it first runs.
	}
	const makeRoom = "free some space, or mount a larger disk on data/"
	if p.status != nil && p.status.DiskError != "" {
		return failure(makeRoom+"; then restart the node", "the node cannot write its log: %s", p.status.DiskError)
	}
	if path := unreadable(p.dir); path != "" {
		return failure(fmt.Sprintf("chown -R --reference=%s %[1]s", p.dir), "%s belongs to another user than the folder does, and the node cannot read it", path)
	}
	if err := home.CheckData(p.dir, p.genesis, p.self, p.latest); err != nil {
		return failure("put that right, or the node will not start", "%v", err)
	}
	files, _ := os.ReadDir(dir)
	var names []string
	for _, file := range files {
		names = append(names, file.Name())
	}
	if err := wal.CheckNames(names); err != nil {
		return failure("do that, or the node will not start", "%v", err)
	}
	free, err := p.freeBytes(dir)
	if err == nil && free < leastFreeBytes {
		return failure(makeRoom, "only %d MiB are free", free>>20)
	}
	took, unwritable := p.timeSync(dir)
	switch err := errors.Join(err, unwritable); {
	case err != nil:
		return failure("run doctor as the node's user, and see that the disk is not mounted read-only", "%v", err)
	case free < ampleFreeBytes:
		return doubt(makeRoom, "only %d MiB are free", free>>20)
	case took > slowSync:
		return doubt("mount a faster or less busy disk on data/", "a sync took %v, and each observation waits for one", took.Round(time.Millisecond))
	case p.status != nil && p.status.LogDamaged:
		return doubt("look for the disk's errors in the kernel's log", "the log was damaged when the node started")
	default:
		return good("%d GiB free, and a sync took %v", free>>30, took.Round(100*time.Microsecond))
	}
}

// unreadable returns a secret that a command run as another user left in dir, or "".
func unreadable(dir string) (path string) {
	folder, err := os.Stat(dir)
	if err != nil {
		return ""
	}
	owner := func(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }
	// What cannot be listed is for the test of writing to find.
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		if entry == nil {
			return nil
		}
		if entry.IsDir() && entry.Name() == "lost+found" { // A mounted disk has one, which is root's.
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && owner(folder) != 0 && owner(info) != owner(folder) && info.Mode()&0o044 == 0 {
			path = filepath.Join(dir, name)
		}
		return nil
	})
	return path
}

func timeSync(dir string) (time.Duration, error) {
	f, err := os.CreateTemp(dir, ".doctor-*")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return 0, err
	}
	start := time.Now()
	if _, err = f.Write(make([]byte, 4<<10)); err == nil {
		err = f.Sync()
	}
	return time.Since(start), err
}
