package thrift

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20
	// hugeBytes is about the heap of a node among 1,000.
	hugeBytes = 12 * pageBytes
)

// useHugePages has the program and the start of the heap come in pages of 2 MiB. A node wakes with no address
// translations left, and in a virtual machine those are dear. It is all advice, which a kernel may refuse.
func useHugePages() {
	_ = unix.Madvise(make([]byte, hugeBytes), unix.MADV_HUGEPAGE)
	runtime.GC()
	maps, _ := os.ReadFile("/proc/self/maps")
	var from, to uintptr
	if first, _, _ := strings.Cut(string(maps), "\n"); strings.Contains(first, " r-xp ") {
		_, _ = fmt.Sscanf(first, "%x-%x", &from, &to)
	}
	for at := (from + pageBytes - 1) &^ (pageBytes - 1); at+pageBytes <= to; at += pageBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageBytes, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageBytes, unix.MADV_COLLAPSE)
	}
}
