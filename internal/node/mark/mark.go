// Package mark notices that a member's log has been replaced by an older copy.
//
// The mark is a file beside the keys. It says how long the log was when it was last synced, which file
// the mark itself is, and by when that was last changed. A copy of the log is too short for it, and a copy
// of the mark is another file, or has changed since. A snapshot of a whole disk is too short for the memo.
//
// A new owner changes the mark just as a copy over it does. So a node that stops seals it: it writes
// its last mark in a file that no other has been in, or ever will be.
package mark

import (
	"encoding/json"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/rules"
)

// FileName is the mark's, in a node's folder.
const FileName = "mark"

// Finding is what the mark says of a log.
type Finding int

// The findings.
const (
	// Unknown is for a log without a mark, one that has always been empty, and one that agrees with a mark which may have lagged.
	Unknown Finding = iota
	// Restored says that the log is older than the last run left it, or is a copy that may be.
	Restored
	// Wiped says that there was a log, and is none.
	Wiped
	// Moved says that the folder is a copy, and its log has all that the last run left.
	Moved
	// Rebooted says that the memo is gone, so the whole disk may be a snapshot.
	Rebooted
	// Intact says that the log has all that was ever synced, unless the machine has been rebooted from a snapshot.
	Intact
	// Blank says that there is neither a log nor a mark.
	Blank
)

const (
	// syncEvery is how far a mark that need not be exact can lag after a power cut. Each sync costs as much as the log's.
	syncEvery = 10 * time.Second
	// slack is for the time between reading the clock and writing.
	slack = 5 * time.Second
	// fileBytes is one sector, so that a power cut does not tear the file. That has room for maxFiles lengths.
	fileBytes, maxFiles = 512, 10
)

type contents struct {
	Format    int              `json:"mark"`
	Inode     uint64           `json:"inode"`
	ChangedBy time.Time        `json:"changed_by"`
	Exact     bool             `json:"exact"`
	Lengths   map[uint64]int64 `json:"lengths"` // of the log's files, by epoch
	// Later is the length of all files after the epoch Present together. Those are the counting window's.
	Present uint64 `json:"present"`
	Later   int64  `json:"later"`
	Shelves int64  `json:"shelves"` // see wal.Shelves
	User    uint32 `json:"user"`
	Memo    memo   `json:"memo"`
	Wiped   bool   `json:"wiped"`
	Seal    uint32 `json:"seal"`
}

func read(dir string) (c contents, ok bool) {
	text, err := disk.Read(filepath.Join(dir, FileName), fileBytes)
	c, ok = parse(text)
	return c, ok && err == nil
}

func parse(text []byte) (c contents, ok bool) {
	ok = json.Unmarshal(text, &c) == nil && c.Format == 1
	return c, ok
}

func lengthAfter(present uint64, lengths map[uint64]int64) (sum int64) {
	for epoch, length := range lengths {
		if epoch > present && epoch != wal.Shelves {
			sum += length
		}
	}
	return sum
}

// Check compares the lengths of a log's files with the mark in dir.
func Check(dir string, lengths map[uint64]int64) Finding {
	c, ok := read(dir)
	if !ok && len(lengths) == 0 {
		return Blank
	}
	var stat unix.Stat_t
	if !ok || unix.Stat(filepath.Join(dir, FileName), &stat) != nil || len(lengths)+len(c.Lengths) == 0 && c.Shelves == 0 {
		return Unknown
	}
	if len(lengths) == 0 {
		return Wiped
	}
	// A copy can keep a file's time of writing, but not its time of change.
	copied := stat.Ino != c.Inode || stat.Ctim != stat.Mtim || time.Unix(stat.Ctim.Unix()).After(c.ChangedBy)
	copied = copied && (c.Seal == 0 || c.Seal != sealOf(dir))
	backdated := c.ChangedBy.Sub(time.Unix(stat.Mtim.Unix())) > time.Hour // That is an operator's word.
	last, recalled := c.recall(dir)
	switch latest := recalled && last.ChangedBy.Equal(c.ChangedBy); {
	case c.isLongerThan(lengths) || backdated || last.isLongerThan(lengths) || copied && !latest:
		return Restored
	case copied:
		return Moved
	case c.Exact && !last.ChangedBy.After(c.ChangedBy):
		return Intact
	case c.Memo != "" && last.ChangedBy.Before(c.ChangedBy):
		return Rebooted
	}
	return Unknown
}

// sealOf names the very file that has the mark in dir, or is 0.
func sealOf(dir string) uint32 {
	identity, err := disk.Identity(filepath.Join(dir, FileName))
	if err != nil {
		return 0
	}
	return crc32.ChecksumIEEE([]byte(identity))
}

// EverWiped says whether a Keeper in dir has been told of a wipe.
func EverWiped(dir string) bool {
	c, _ := read(dir)
	return c.Wiped
}

// Exceeds says whether the mark in dir is of more than some files have.
func Exceeds(dir string, lengths map[uint64]int64) bool {
	c, _ := read(dir)
	return c.isLongerThan(lengths)
}

func (c contents) isLongerThan(lengths map[uint64]int64) bool {
	if lengths[wal.Shelves] < c.Shelves {
		return true
	}
	epochs := slices.DeleteFunc(slices.Sorted(maps.Keys(lengths)), func(epoch uint64) bool { return epoch == wal.Shelves })
	if len(epochs) == 0 {
		return len(c.Lengths) > 0
	}
	oldest, newest := epochs[0], epochs[len(epochs)-1]
	for epoch, length := range c.Lengths {
		if expired := epoch+rules.Retain+rules.Hold <= newest && epoch < oldest; !expired && lengths[epoch] < length {
			return true
		}
	}
	return oldest <= c.Present && lengthAfter(c.Present, lengths) < c.Later // Files expire in order.
}
