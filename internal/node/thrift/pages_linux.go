package thrift

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeBytes is about the heap of a node among 1,000.
const hugeBytes = 24 << 20

// useHugePages has the start of the heap come in pages of 2 MiB. A node wakes with no address translations left, and in a virtual machine those are dear.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeBytes), unix.MADV_HUGEPAGE) // It is advice.
	runtime.GC()
}
