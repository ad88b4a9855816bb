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
	clean int // data[:clean] has been through a sync
	// The disk has other bytes where that has been overwritten since, or where a failed sync left it unwritten. The oldest come first.
	overwritten, lost []patch
}

type patch struct {
	at    int
	bytes []byte
}

// onto copies the part of p that lies within another.
func (p patch) onto(other patch) {
	copy(other.bytes[min(max(0, p.at-other.at), len(other.bytes)):], p.bytes[min(max(0, other.at-p.at), len(p.bytes)):])
}

const sectorBytes = 512

// RingBytes implements wal.FS. The ring is small, so that tests often fill it.
func (*FS) RingBytes() int { return 16 << 10 }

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

// Rename implements wal.FS.
func (m *FS) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files[from] == nil {
		return fs.ErrNotExist
	}
	return m.failure(None).apply(func() {
		m.files[to] = m.files[from]
		delete(m.files, from)
	})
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
		fits, at := p, int(offset)
		if f.fs.capacity > 0 {
			fits = p[:min(len(p), max(0, len(f.data)-at+max(0, f.fs.capacity-f.fs.size())))]
		}
		err := f.fs.failure(None).apply(func() { n = f.write(fits, at) })
		if err == nil && n < len(p) {
			return errFull
		}
		return err
	})
	return n, err
}

func (n *inode) write(p []byte, at int) int {
	for from, end := at, min(at+len(p), n.clean); from < end; {
		to := min(end, (from/sectorBytes+1)*sectorBytes)
		n.overwritten, from = append(n.overwritten, patch{from, slices.Clone(n.data[from:to])}), to
	}
	if grows := at + len(p) - len(n.data); grows > 0 && len(p) > 0 {
		n.data = append(n.data, make([]byte, grows)...)
	}
	return copy(n.data[min(at, len(n.data)):], p)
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
	for _, patches := range [][]patch{n.overwritten, n.lost} {
		for i, p := range patches {
			patches[i].bytes = p.bytes[:min(len(p.bytes), max(0, size-p.at))]
		}
	}
}

// Sync fails as on Linux: the pages count as clean, so no later Sync writes them.
func (f *file) Sync() error {
	return f.use(func() error {
		failure := f.fs.failure(f.fs.syncs)
		if failure == Hangs {
			return errInjected
		}
		if failure == Lost {
			f.lost = append(append(f.lost, f.overwritten...), patch{f.clean, make([]byte, len(f.data)-f.clean)})
			f.overwritten = nil
		}
		for _, lost := range f.lost {
			for _, was := range f.overwritten {
				patch{0, f.data}.onto(was)
				was.onto(lost)
			}
		}
		f.clean, f.overwritten = len(f.data), f.overwritten[:0]
		return failure.apply(func() {})
	})
}

// Evict shows what a failed sync left unwritten.
func (f *file) Evict() error {
	return f.use(func() error { f.forgetLost(); return nil })
}

func (n *inode) forgetLost() {
	for _, p := range slices.Backward(n.lost) {
		p.onto(patch{0, n.data})
	}
	n.lost = nil
}

func (f *file) Close() error {
	return f.use(func() error { f.closed = true; return nil })
}
