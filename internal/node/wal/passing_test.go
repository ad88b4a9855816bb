package wal_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/node/wal"
	"tallyfold.org/tallyfold/internal/node/wal/memfs"
)

func TestALackOfDescriptorsOnlyDelaysASync(t *testing.T) {
	fs := wal.OS(t.TempDir())
	l := expect(t, fs, nil, false)
	want := add(t, l, 1, "the first of its epoch")
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	relief := time.AfterFunc(time.Hour, func() { syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
	relief.Reset(300 * time.Millisecond)
	must(t, l.Sync())
	expect(t, fs, want, false)
}

func TestAnOldFileThatWasDeletedByHandDoesNotFailTheDisk(t *testing.T) {
	fs := &gatedFS{memfs.New(), func() {}}
	l := expect(t, fs, nil, false)
	add(t, l, 1, "old")
	must(t, l.Sync())
	names, _ := fs.List()
	must(t, fs.Remove(names[0]))
	fs.gate = sync.OnceFunc(func() { must(t, l.Drop(2)) })
	want := add(t, l, 2, "new")
	must(t, l.Sync())
	expect(t, fs, want, false)
}
