package hugepage

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// gapBytes is the mean of the random gap with which Go starts its heap.
	gapBytes = 2 << 20
	// mendEvery is the least time between repairs of the pages that Go has split, by giving a part back.
	mendEvery = time.Minute
)

// Gather puts the program's code, and the first heapBytes of its heap, on huge pages, unless the
// machine's operator has turned those off. Go fills its heap from the bottom, and gives back from the top.
//
// Call it once, before the work begins: a huge page can take milliseconds to come by.
// It keeps them whole until ctx is done.
func Gather(ctx context.Context, heapBytes int) {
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
	go mend(ctx, heap+gapBytes, uintptr(heapBytes))
}

func mend(ctx context.Context, start, size uintptr) {
	for {
		select {
		case <-time.After(mendEvery + rand.N(mendEvery)): // Nodes that started together must not mend together.
			advise(start, size, unix.MADV_COLLAPSE)
		case <-ctx.Done():
			return
		}
	}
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
