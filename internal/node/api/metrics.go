package api

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/exposition"
)

func (s *server) metrics(*http.Request) (any, error) {
	status := s.describe()
	var text exposition.Text
	add, bit := text.Add, exposition.Bit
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
	add("gauge", "held_back_reports", "Those of them that wait until the network can carry them.", status.HeldBack)
	add("gauge", "refusing_mail", "1 while it has no room for more mail.", bit(status.Refusing))
	add("gauge", "pace", "How many reports a second it takes, beside light mail.", status.Pace)
	add("gauge", "tempo", "How many times longer than usual ticks and turns are.", status.Tempo)
	add("gauge", "tallied_reports", "Others' reports that it keeps as a member.", status.TalliedReports)
	add("gauge", "budget_used", "The share of its disk budget that reports take.", status.BudgetUsed)
	add("gauge", "catching_up", "1 while, as a member, it may lack saved reports.", bit(status.CatchingUp))
	add("gauge", "log_damaged", "1 if its log was found damaged.", bit(status.LogDamaged))
	add("gauge", "disk_failed", "1 if its disk has failed, or hangs.", bit(status.DiskError != "" || status.Cause != nil && status.Cause.Topic == "disk"))
	add("gauge", "update_lag_seconds", "How late the newest update came by this node's clock; negative if that is slow.", float64(status.UpdateLagMS)/1000)
	add("gauge", "round_trip_seconds", "The median over its neighbours.", float64(status.RoundTripMS)/1000)
	add("gauge", "clear_requests", "Messages that others ask to clear, which are not cleared yet, and for which this node does not ask.", lo.FromPtr(status.ClearRequests).Open)
	queueMetrics(&text, status.Queues)
	return s.withCounters(text, status), nil
}

func (s *server) withCounters(text exposition.Text, status client.Status) document {
	byKind := map[string]uint64{}
	for _, name := range slices.Sorted(maps.Keys(status.Counters)) {
		if kind, ok := strings.CutPrefix(name, "received_bytes_"); ok {
			byKind[kind] = status.Counters[name]
		} else {
			text.Add("counter", name+"_total", "Since the node started.", status.Counters[name])
		}
	}
	text.AddEach("counter", "received_bytes_total", "In the bodies of messages.", "kind", byKind)
	text.AddProcess(s.started)
	return document{metricsType, bytes.NewReader(text)}
}

// queueMetrics has a series of each metric for each queue.
func queueMetrics(text *exposition.Text, queues []client.Queue) {
	waiting, size, dropped := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, q := range queues {
		waiting[q.Name], size[q.Name], dropped[q.Name] = uint64(q.Waiting), uint64(q.Bytes), q.Dropped
	}
	text.AddEach("gauge", "queue_waiting", "Things in a queue.", "queue", waiting)
	text.AddEach("gauge", "queue_bytes", "Their size.", "queue", size)
	text.AddEach("counter", "queue_dropped_total", "Things that a queue had no room for.", "queue", dropped)
}
