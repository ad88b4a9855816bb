package wal

import "golang.org/x/sys/unix"

func (f osFile) Evict() error {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It is advice: a system that takes none must still start.
	return nil
}
