package api

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/peer"
)

func (s *server) status(*http.Request) (any, error) { return s.describe(), nil }

func (s *server) describe() client.Status {
	counters := s.node.Counters()
	var own peer.Status
	var disk error
	s.node.With(func(now clock.Time, m peer.Machine) {
		own = m.Status(now)
		maps.Copy(counters, own.Counters)
		_, disk = m.Durable()
	})
	standing, now := s.node.Standing()
	status := answer.Status(answer.Standing(standing, now), own, s.node.Neighbours())
	network := s.genesis.ID()
	status.Why, status.Counters = standing.Stale(now), counters
	status.Network, status.Schemes = network[:], s.genesis.Schemes
	if disk != nil {
		status.DiskError = disk.Error()
	}
	if status.Epoch == 0 {
		status.Error = peer.ErrNoEpoch.Error()
	}
	return status
}

// metrics writes Prometheus's text format by hand. Its client library would
// add 3 MiB to every node's memory, to print some integers.
func (s *server) metrics(*http.Request) (any, error) {
	status := s.describe()
	var text []byte
	add := func(kind, name, help string, value any) {
		text = fmt.Appendf(text, "# HELP tallyfold_%[1]s %[2]s\n# TYPE tallyfold_%[1]s %[3]s\ntallyfold_%[1]s %[4]d\n", name, help, kind, value)
	}
	add("gauge", "epoch", "The node's epoch, or 0 while it has none.", status.Epoch)
	add("gauge", "stale", "1 if the node's list may be out of date.", bit(status.Stale))
	add("gauge", "roster_version", "The version of the roster.", status.RosterVersion)
	add("gauge", "peers", "The size of the roster.", status.Peers)
	add("gauge", "threshold", "How many holders a listing takes.", status.Threshold)
	add("gauge", "neighbours", "The peer's neighbours.", len(status.Neighbours))
	add("gauge", "links", "Neighbours that are connected.", status.Links)
	add("gauge", "heard", "Neighbours that are answering.", status.Heard)
	add("gauge", "listed", "Entries in the popular list.", status.Listed)
	add("gauge", "held", "Items that this peer holds.", status.Held)
	add("gauge", "pending_reports", "Its own reports that are not yet saved.", status.PendingReports)
	add("gauge", "tallied_reports", "Others' reports that it keeps as a member.", status.TalliedReports)
	add("gauge", "catching_up", "1 while, as a member, it does not sign or answer.", bit(status.CatchingUp))
	add("gauge", "log_damaged", "1 if its log was found damaged at the start.", bit(status.LogDamaged))
	add("gauge", "disk_failed", "1 if its disk has failed.", bit(status.DiskError != ""))
	for _, name := range slices.Sorted(maps.Keys(status.Counters)) {
		add("counter", name+"_total", "Since the node started.", status.Counters[name])
	}
	return document{metricsType, bytes.NewReader(text)}, nil
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}
