package hugepage

import (
	"bytes"
	"os"
	"reflect"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// gapBytes is the mean of the random gap with which Go starts its heap.
const gapBytes = 2 << 20

// Gather puts the program's code, and the first heapBytes of its heap, on huge pages, unless the
// machine's operator has turned those off. Go fills its heap from the bottom, and gives back from the top.
//
// Call it once, before the work begins: a huge page can take milliseconds to come by.
func Gather(heapBytes int) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	code, end := mappingAt(reflect.ValueOf(Gather).Pointer())
	advise(code, end-code, unix.MADV_COLLAPSE)

	room := make([]byte, heapBytes) // It makes Go map that much.
	heap, _ := mappingAt(reflect.ValueOf(&room[0]).Pointer())
	debug.FreeOSMemory() // Go counts the room as given back, so it will not do that again before it has used it.
	if heap == 0 {
		return
	}
	advise(heap+gapBytes, uintptr(heapBytes), unix.MADV_HUGEPAGE, unix.MADV_POPULATE_WRITE, unix.MADV_COLLAPSE)
}

func advise(start, size uintptr, advice ...uintptr) {
	for _, a := range advice {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, size, a)
	}
}

// mappingAt returns the bounds of the mapping that has an address, or zeros.
func mappingAt(address uintptr) (start, end uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		bounds, _, _ := strings.Cut(line, " ")
		from, to, _ := strings.Cut(bounds, "-")
		if start, end := parseAddress(from), parseAddress(to); start <= address && address < end {
			return start, end
		}
	}
	return 0, 0
}

func parseAddress(text string) uintptr {
	n, _ := strconv.ParseUint(text, 16, 64) // The kernel prints digits.
	return uintptr(n)
}
