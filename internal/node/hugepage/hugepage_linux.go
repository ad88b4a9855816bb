package hugepage

import (
	"bytes"
	"os"
	"reflect"
	"runtime/metrics"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20
	// slackBytes allows for stacks, and for the random gap with which Go starts its heap.
	slackBytes = 3 * pageBytes
	// minFaults is how many small pages must have been touched since the last
	// gathering. Even one that finds nothing to do interrupts other processors.
	minFaults = 128
)

// A Gatherer is for one goroutine at a time.
type Gatherer struct {
	heap   uintptr // where it starts; 0 if huge pages are not to be used
	faults int64   // the process's, at the last gathering
}

// New gathers the program's code, unless the machine's operator has turned huge
// pages off. It must be called early, while the heap is small.
func New() *Gatherer {
	g := new(Gatherer)
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err == nil && !bytes.Contains(setting, []byte("[never]")) {
		collapse(mappingAt(reflect.ValueOf(New).Pointer()))
		g.heap, _ = mappingAt(reflect.ValueOf(&setting[0]).Pointer())
	}
	return g
}

// Gather is best called after each collection. Go fills its heap from the bottom,
// so what lies above the next collection's goal is left for it to give back.
func (g *Gatherer) Gather() {
	var usage unix.Rusage
	if g.heap == 0 || unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil || int64(usage.Minflt)-g.faults < minFaults {
		return
	}
	g.faults = int64(usage.Minflt)
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	collapse(g.heap, g.heap+pageBytes) // Apart, since the gap may leave it unused, and that ends the call.
	collapse(g.heap+pageBytes, g.heap+(uintptr(goal[0].Value.Uint64())+slackBytes)&^(pageBytes-1))
}

func collapse(start, end uintptr) {
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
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
