// Package memfs is a wal.FS in memory that fails as disks do, for tests and the
// simulator. It has no randomness of its own: the same calls have the same effects.
//
// Like a kernel, it keeps what reads see apart from what a crash leaves. To
// model a killed process, just open the log again; for a power cut, call Crash
// first. It is safe for concurrent use.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/node/wal"
)

var (
	errInjected = errors.New("memfs: input/output error")
	errFull     = errors.New("memfs: no space left on device")
)

// An FS is one directory.
type FS struct {
	mu       sync.Mutex
	files    map[string]*inode // as programs see the directory
	durable  map[string]*inode // as a crash leaves it
	boot     int               // files opened in an earlier boot are dead
	capacity int               // bytes; 0 means no limit
	syncs    Failure           // what befalls every sync
	next     Failure           // what befalls the change after skip more
	skip     int
}

type inode struct {
	data  []byte
	clean int      // data[:clean] has been through a sync
	lost  [][2]int // but a failed sync left these ranges of it unwritten
}

// New returns an empty directory on a healthy disk.
func New() *FS {
	return &FS{files: map[string]*inode{}, durable: map[string]*inode{}}
}

// List implements wal.FS.
func (m *FS) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.names(), nil
}

func (m *FS) names() []string { return slices.Sorted(maps.Keys(m.files)) }

// Open implements wal.FS.
func (m *FS) Open(name string) (wal.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[name] == nil {
		if err := m.failure(None).apply(func() { m.files[name] = &inode{} }); err != nil {
			return nil, err
		}
	}
	return &file{fs: m, inode: m.files[name], boot: m.boot}, nil
}

// Remove implements wal.FS.
func (m *FS) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[name] == nil {
		return fs.ErrNotExist
	}
	return m.failure(None).apply(func() { delete(m.files, name) })
}

// SyncDir implements wal.FS.
func (m *FS) SyncDir() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failure(m.syncs).apply(func() { m.durable = maps.Clone(m.files) })
}

// Size returns the bytes in all files.
func (m *FS) Size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size()
}

func (m *FS) size() (n int) {
	for _, f := range m.files {
		n += len(f.data)
	}
	return n
}

type file struct {
	*inode
	fs     *FS
	boot   int
	closed bool
}

// use runs op under the lock, unless the file is closed or died in a crash.
func (f *file) use(op func() error) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed || f.boot != f.fs.boot {
		return fs.ErrClosed
	}
	return op()
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.use(func() error {
		if n = copy(p, f.data[min(int(offset), len(f.data)):]); n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.use(func() error {
		if int(offset) != len(f.data) {
			return errors.New("memfs: files can only be appended to")
		}
		fits := p
		if f.fs.capacity > 0 {
			fits = p[:min(len(p), max(0, f.fs.capacity-f.fs.size()))]
		}
		err := f.fs.failure(None).apply(func() { f.data, n = append(f.data, fits...), len(fits) })
		if err == nil && n < len(p) {
			return errFull
		}
		return err
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.use(func() error { size = int64(len(f.data)); return nil })
	return size, err
}

// Truncate only shrinks, and is durable at once.
func (f *file) Truncate(size int64) error {
	return f.use(func() error {
		return f.fs.failure(None).apply(func() { f.truncate(int(size)) })
	})
}

func (n *inode) truncate(size int) {
	n.data, n.clean = n.data[:min(size, len(n.data))], min(size, n.clean)
	for i, span := range n.lost {
		n.lost[i] = [2]int{min(span[0], size), min(span[1], size)}
	}
}

// Sync fails as on Linux: the pages count as clean, so no later Sync writes them.
func (f *file) Sync() error {
	return f.use(func() error {
		failure := f.fs.failure(f.fs.syncs)
		if failure == Lost {
			f.lost = append(f.lost, [2]int{f.clean, len(f.data)})
		}
		f.clean = len(f.data)
		return failure.apply(func() {})
	})
}

// Evict shows what a failed sync left unwritten.
func (f *file) Evict() error {
	return f.use(func() error { f.forgetLost(); return nil })
}

func (n *inode) forgetLost() {
	for _, span := range n.lost {
		clear(n.data[span[0]:span[1]])
	}
	n.lost = nil
}

func (f *file) Close() error {
	return f.use(func() error { f.closed = true; return nil })
}
