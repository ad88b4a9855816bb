package api

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/program"
)

// metrics writes Prometheus's text format by hand. Its client library would
// add 3 MiB to every node's memory, to print some integers.
func (s *server) metrics(*http.Request) (any, error) {
	status := s.describe()
	var text []byte
	add := func(kind, name, help string, value any) {
		text = fmt.Appendf(text, "# HELP tallyfold_%[1]s %[2]s\n# TYPE tallyfold_%[1]s %[3]s\ntallyfold_%[1]s %[4]v\n", name, help, kind, value)
	}
	add("gauge", "epoch", "The node's epoch, or 0 while it has none.", status.Epoch)
	add("gauge", "stale", "1 if the node's list may be out of date.", bit(status.Stale))
	add("gauge", "roster_version", "The version of the roster.", status.RosterVersion)
	add("gauge", "peers", "The size of the roster.", status.Peers)
	add("gauge", "threshold", "How many holders a listing takes.", status.Threshold)
	add("gauge", "neighbours", "The peer's neighbours.", len(status.Neighbours))
	add("gauge", "links", "Neighbours that are connected.", status.Links)
	add("gauge", "all_links", "Those, and the links that serve only a jury or another roster version.", status.AllLinks)
	add("gauge", "heard", "Neighbours that are answering.", status.Heard)
	add("gauge", "listed", "Entries in the popular list.", status.Listed)
	add("gauge", "held", "Items that this peer holds.", status.Held)
	add("gauge", "pending_reports", "Its own reports that are not yet saved.", status.PendingReports)
	add("gauge", "tallied_reports", "Others' reports that it keeps as a member.", status.TalliedReports)
	add("gauge", "catching_up", "1 while, as a member, it signs no count.", bit(status.CatchingUp))
	add("gauge", "log_damaged", "1 if its log was found damaged.", bit(status.LogDamaged))
	add("gauge", "disk_failed", "1 if its disk has failed.", bit(status.DiskError != ""))
	add("gauge", "update_lag_seconds", "How late the newest update came by this node's clock; negative if that is slow.", float64(status.UpdateLagMS)/1000)
	add("gauge", "round_trip_seconds", "The median over its neighbours.", float64(status.RoundTripMS)/1000)
	text = queueMetrics(text, status.Queues)
	byKind := []byte("# HELP tallyfold_received_bytes_total In the bodies of messages.\n# TYPE tallyfold_received_bytes_total counter\n")
	for _, name := range slices.Sorted(maps.Keys(status.Counters)) {
		if kind, ok := strings.CutPrefix(name, "received_bytes_"); ok {
			byKind = fmt.Appendf(byKind, "tallyfold_received_bytes_total{kind=%q} %d\n", kind, status.Counters[name])
		} else {
			add("counter", name+"_total", "Since the node started.", status.Counters[name])
		}
	}
	text = append(text, byKind...)
	return document{metricsType, bytes.NewReader(s.processMetrics(text))}, nil
}

// queueMetrics has a series of each metric for each queue.
func queueMetrics(text []byte, queues []client.Queue) []byte {
	add := func(kind, name, help string, value func(client.Queue) any) {
		text = fmt.Appendf(text, "# HELP tallyfold_%[1]s %[2]s\n# TYPE tallyfold_%[1]s %[3]s\n", name, help, kind)
		for _, q := range queues {
			text = fmt.Appendf(text, "tallyfold_%s{queue=%q} %v\n", name, q.Name, value(q))
		}
	}
	add("gauge", "queue_waiting", "Things in a queue.", func(q client.Queue) any { return q.Waiting })
	add("gauge", "queue_bytes", "Their size.", func(q client.Queue) any { return q.Bytes })
	add("counter", "queue_dropped_total", "Things that a queue had no room for.", func(q client.Queue) any { return q.Dropped })
	return text
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// processMetrics has the names that Prometheus's own libraries use.
func (s *server) processMetrics(text []byte) []byte {
	add := func(kind, name, help string, value float64) {
		text = fmt.Appendf(text, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %.3[4]f\n", name, help, kind, value)
	}
	add("gauge", "process_start_time_seconds", "When the node started, since 1970.", float64(s.started.Unix()))
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil {
		add("counter", "process_cpu_seconds_total", "User and system time.", time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds())
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	add("gauge", "go_gc_heap_live_bytes", "Memory in use at the last collection.", float64(live[0].Value.Uint64()))
	return fmt.Appendf(text, "# HELP %[1]s The node's version.\n# TYPE %[1]s gauge\n%[1]s{version=%[2]q} 1\n", "tallyfold_build_info", program.Version())
}
