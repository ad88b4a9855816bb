package thrift

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"unsafe"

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
	heap := make([]byte, hugeBytes)
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE)
	used := uintptr(unsafe.Pointer(&heap[0]))
	runtime.GC()
	maps, _ := os.ReadFile("/proc/self/maps")
	for i, line := range strings.Split(string(maps), "\n") {
		var from, to uintptr
		_, _ = fmt.Sscanf(line, "%x-%x", &from, &to)
		switch {
		case i < 2 && strings.Contains(line, " r-"): // its code and its constants
			collapse(from, to)
		case from < used && used <= to:
			collapse(from, used+pageBytes)
		}
	}
}

func collapse(from, to uintptr) {
	for at := (from + pageBytes - 1) &^ (pageBytes - 1); at+pageBytes <= to; at += pageBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageBytes, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, pageBytes, unix.MADV_COLLAPSE)
	}
}
