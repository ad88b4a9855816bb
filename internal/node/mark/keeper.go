package mark

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/thrift"
	"tallyfold.org/tallyfold/internal/node/wal"
)

// Keeper keeps a mark up to date. It is not safe for concurrent use.
type Keeper struct {
	Dir string
	// Exact has every change synced, so that the next start may find the log Intact.
	Exact bool
	// Wiped says that the folder has at some time lost its log.
	Wiped bool

	memo     memo
	memoFile *os.File // or nil
	syncedAt time.Time
	// synced gets the outcome of the sync that began then, unless that has been taken.
	synced chan error
	// sync stands in for the file's, if it is set.
	sync func(*os.File) error
	// file stays open between its syncs, as opening it costs more than writing it.
	file  *os.File
	inode uint64
	space [fileBytes]byte
}

// Note must follow each sync of the log, before the peer is told of that. The files after the epoch present are noted together.
func (k *Keeper) Note(lengths map[uint64]int64, present uint64) error {
	return k.note(lengths, present, 0)
}

// Seal is the last Note of a run.
func (k *Keeper) Seal(lengths map[uint64]int64, present uint64) error {
	if err := errors.Join(k.closeFile(), k.refile()); err != nil {
		return err
	}
	k.syncedAt = time.Time{}
	return errors.Join(k.note(lengths, present, sealOf(k.Dir)), k.awaitSync())
}

// refile moves the mark to a new file, where it seems a copy until the next note.
func (k *Keeper) refile() error {
	path := filepath.Join(k.Dir, FileName)
	text, err := disk.Read(path, fileBytes)
	if err != nil {
		return err
	}
	return disk.Write(path, text, disk.Secret)
}

func (k *Keeper) note(lengths map[uint64]int64, present uint64, seal uint32) error {
	if k.memo == "" {
		c, _ := read(k.Dir)                   // Without one, it gets a new memo.
		if c.Seal != 0 && k.refile() != nil { // The disk may be full. A backup of the sealed mark must not find its file.
			if err := os.Remove(filepath.Join(k.Dir, FileName)); err != nil {
				return err
			}
		}
		fresh := memo(rand.Text()[:16])
		k.memo = cmp.Or(c.Memo, fresh)
		if k.memoFile = k.memo.keep(); k.memoFile == nil { // Another user may have taken its name since a reboot.
			k.memo = fresh
		}
	}
	if k.memoFile == nil {
		k.memoFile = k.memo.keep()
	}
	var failed error
	if time.Since(k.syncedAt) > slack-time.Second { // The file's times must not get further ahead of what is on disk.
		failed = k.awaitSync()
	}
	if err := k.open(); err != nil {
		return err
	}
	now := time.Now()
	changedBy := now.Add(slack)
	if !k.Exact { // After a power cut the file's times can be newer than its contents.
		changedBy = changedBy.Add(syncEvery)
	}
	text := k.text(changedBy, lengths, present, seal)
	if _, err := k.file.WriteAt(text, 0); err != nil {
		return errors.Join(err, k.closeFile())
	}
	if _, err := k.memoFile.WriteAt(text, 0); err != nil {
		_ = k.memoFile.Truncate(0) // It would vouch for an older mark. There may be none.
	}
	if k.Exact || now.Sub(k.syncedAt) >= syncEvery {
		k.startSync(now)
	}
	if k.Exact {
		return k.awaitSync()
	}
	return failed
}

// startSync syncs and closes the file aside, so that a slow disk does not hold the log up twice.
func (k *Keeper) startSync(now time.Time) {
	file, sync, synced := k.file, k.sync, make(chan error, 1)
	if sync == nil {
		sync = func(f *os.File) error { return thrift.Promptly(f.Sync) }
	}
	k.file, k.syncedAt, k.synced = nil, now, synced
	go func() { synced <- errors.Join(sync(file), file.Close()) }()
}

func (k *Keeper) awaitSync() (err error) {
	if k.synced != nil {
		err, k.synced = <-k.synced, nil
	}
	return err
}

// text is the JSON of contents. A node wakes to write it several times a second, and encoding/json then costs as much as the write.
func (k *Keeper) text(changedBy time.Time, lengths map[uint64]int64, present uint64, seal uint32) []byte {
	b := strconv.AppendUint(append(k.space[:0], `{"mark":1,"inode":`...), k.inode, 10)
	b = changedBy.UTC().AppendFormat(append(b, `,"changed_by":"`...), time.RFC3339Nano)
	b = strconv.AppendUint(append(append(append(b, `","memo":"`...), k.memo...), `","present":`...), present, 10)
	b = strconv.AppendInt(append(b, `,"later":`...), lengthAfter(present, lengths), 10)
	b = strconv.AppendInt(append(b, `,"user":`...), int64(os.Geteuid()), 10)
	if shelves := lengths[wal.Shelves]; shelves > 0 {
		b = strconv.AppendInt(append(b, `,"shelves":`...), shelves, 10)
	}
	if seal != 0 {
		b = strconv.AppendUint(append(b, `,"seal":`...), uint64(seal), 10)
	}
	if k.Wiped {
		b = append(b, `,"wiped":true`...)
	}
	b = append(strconv.AppendBool(append(b, `,"exact":`...), k.Exact), `,"lengths":{`...)
	epochs := slices.DeleteFunc(slices.Sorted(maps.Keys(lengths)), func(epoch uint64) bool { return epoch > present })
	for _, epoch := range epochs[max(0, len(epochs)-maxFiles):] {
		b = strconv.AppendUint(append(b, '"'), epoch, 10)
		b = append(strconv.AppendInt(append(b, `":`...), lengths[epoch], 10), ',')
	}
	b = append(bytes.TrimSuffix(b, []byte{','}), "}}"...)
	for len(b) < fileBytes-1 {
		b = append(b, ' ')
	}
	return append(b, '\n')
}

func (k *Keeper) open() error {
	if k.file != nil {
		return nil
	}
	f, err := disk.OpenOrMake(filepath.Join(k.Dir, FileName), os.O_WRONLY|unix.O_NONBLOCK)
	if err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Stat(f.Name(), &stat); err != nil {
		return errors.Join(err, f.Close())
	}
	k.file, k.inode = f, stat.Ino
	return nil
}

// Close waits for a sync, and lets go of the files until the next Note.
func (k *Keeper) Close() error {
	_ = k.memoFile.Close() // There may be none.
	k.memoFile = nil
	return k.closeFile()
}

func (k *Keeper) closeFile() (err error) {
	if k.file != nil {
		err, k.file = k.file.Close(), nil
	}
	return errors.Join(err, k.awaitSync())
}
