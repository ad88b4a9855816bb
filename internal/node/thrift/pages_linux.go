package thrift

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const pageBytes = 2 << 20

// UseHugePages has the program and so much of the heap come in pages of 2 MiB. A node wakes with no address
// translations left, and in a virtual machine those are dear. It is all advice, which a kernel may refuse.
func UseHugePages(heapBytes int) {
	var parts [][]byte // Go would clear the whole of one block if its first page had been used.
	for range heapBytes / hugeBytes {
		parts = append(parts, make([]byte, hugeBytes))
	}
	for _, part := range parts {
		_ = unix.Madvise(part, unix.MADV_HUGEPAGE)
	}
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
