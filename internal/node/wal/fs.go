package wal

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

// An FS is one flat directory. It must be safe for concurrent use.
type FS interface {
	// List returns the names of the files, sorted.
	List() ([]string, error)
	// Open opens a file, creating it if need be.
	Open(name string) (File, error)
	// Remove deletes a file.
	Remove(name string) error
	// Rename gives a file a name that is free.
	Rename(from, to string) error
	// SyncDir makes creations, new names and removals durable. Until then a crash may
	// undo them, even if the file's contents were synced.
	SyncDir() error
	// RingBytes returns the size of the ring, in whole pages. With 0 there is none, and each Sync syncs the files.
	RingBytes() int
}

// A File must allow ReadAt beside its other methods.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes writes and truncations durable. If it fails, they may be lost
	// in a crash even though reads show them and a later Sync succeeds.
	Sync() error
	// Evict drops the cached copy of what has been through a Sync, so that reads show what the disk has.
	Evict() error
}

// OS returns the directory dir of the real file system, created at first use.
func OS(dir string) FS { return osFS(dir) }

type osFS string

func (d osFS) List() ([]string, error) {
	if err := disk.MakeSecretDir(string(d)); err != nil {
		return nil, err
	}
	// The directory's own name has to survive a crash too.
	if err := osFS(filepath.Join(string(d), "..")).SyncDir(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// open waits out a lack of descriptors, since an error would fail the log for good.
func open(try func() (*os.File, error)) (f *os.File, err error) {
	err = disk.Patiently(func() error {
		f, err = try()
		return err
	})
	return f, err
}

func (d osFS) Open(name string) (File, error) {
	f, err := open(func() (*os.File, error) { return disk.OpenOrMake(filepath.Join(string(d), name), os.O_RDWR) })
	if err != nil {
		return nil, err
	}
	if name == RingName {
		return &directFile{osFile: osFile{f}}, nil
	}
	return osFile{f}, nil
}

// RingBytes lasts a loaded peer among 1,000 for about ten seconds.
func (osFS) RingBytes() int { return 1 << 20 }

func (d osFS) Remove(name string) error { return os.Remove(filepath.Join(string(d), name)) }

func (d osFS) Rename(from, to string) error {
	return os.Rename(filepath.Join(string(d), from), filepath.Join(string(d), to))
}

func (d osFS) SyncDir() error {
	f, err := open(func() (*os.File, error) { return os.Open(string(d)) })
	if err != nil {
		return err
	}
	return errors.Join(thrift.Promptly(f.Sync), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) ReadAt(into []byte, offset int64) (int, error) {
	if disk.ReadCached(f.File, into, offset) {
		return len(into), nil
	}
	return f.File.ReadAt(into, offset)
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// A directFile is written past the kernel's cache, if it can be. Such writes do not queue behind other programs' in the kernel's throttle.
type directFile struct {
	osFile
	written bool
}

func (f *directFile) WriteAt(pages []byte, offset int64) (int, error) {
	if !f.written {
		f.written = true
		f.bypassCache(true)
	}
	n, err := f.osFile.WriteAt(pages, offset)
	if errors.Is(err, syscall.EINVAL) { // Its blocks are larger than our pages.
		f.bypassCache(false)
		return f.osFile.WriteAt(pages, offset)
	}
	return n, err
}
