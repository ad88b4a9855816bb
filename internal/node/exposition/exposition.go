// Package exposition writes Prometheus's text format by hand. Its client library would
// add 3 MiB to every node's memory, to print some integers.
package exposition

import (
	"fmt"
	"maps"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/program"
)

// ContentType is the format's.
const ContentType = "text/plain; version=0.0.4"

// Text is a page of metrics.
type Text []byte

// Add adds one, whose kind is gauge or counter. Its name gets tallyfold_ in front.
func (t *Text) Add(kind, name, help string, value any) { t.add(kind, "tallyfold_"+name, help, value) }

func (t *Text) add(kind, name, help string, value any) {
	*t = fmt.Appendf(t.headed(kind, name, help), "%s %v\n", name, value)
}

func (t Text) headed(kind, name, help string) Text {
	return fmt.Appendf(t, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", name, help, kind)
}

// AddEach is Add for a metric that has a series for each value of a label.
func (t *Text) AddEach(kind, name, help, label string, values map[string]uint64) {
	*t = t.headed(kind, "tallyfold_"+name, help)
	for _, which := range slices.Sorted(maps.Keys(values)) {
		*t = fmt.Appendf(*t, "tallyfold_%s{%s=%q} %d\n", name, label, which, values[which])
	}
}

// AddProcess adds those of any process, by the names that Prometheus's own libraries use.
func (t *Text) AddProcess(started time.Time) {
	t.add("gauge", "process_start_time_seconds", "When it started, since 1970.", started.Unix())
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil {
		t.add("counter", "process_cpu_seconds_total", "User and system time.", time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds())
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	t.add("gauge", "go_gc_heap_live_bytes", "Memory in use at the last collection.", live[0].Value.Uint64())
	t.AddEach("gauge", "build_info", "The program's version.", "version", map[string]uint64{program.Version(): 1})
}

// Bit is 1 for true.
func Bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
