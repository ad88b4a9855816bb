package node

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/node/thrift"
)

const (
	sampleEvery = 5 * time.Second
	maxSamples  = int(time.Hour/sampleEvery) + 1 // 40 kB. Then the oldest goes.
)

// loadRecord lets the status page show what happened before it was opened.
type loadRecord struct {
	samples []client.Sample
	due     time.Duration
}

// sampleLoad rides on the tick, so the record costs no wake-up. The caller holds mu.
func (d *driver) sampleLoad(now clock.Time) {
	r := &d.load
	if now.Mono < r.due {
		return
	}
	r.due = now.Mono + sampleEvery
	if len(r.samples) == maxSamples {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	counters, links := d.machine.Status(now).Counters, d.mesh.Stats()
	r.samples = append(r.samples, client.Sample{
		UptimeSeconds: now.Mono.Round(time.Millisecond).Seconds(), CPUSeconds: thrift.CPUTime().Seconds(),
		ReceivedBytes: links.BytesReceived, SentBytes: links.BytesSent,
		Observations: counters["observations_taken"], ReportsSaved: counters["reports_saved"],
		Stale: d.announced.whyStale != "",
	})
}

func (d *driver) Load() []client.Sample {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]client.Sample{}, d.load.samples...)
}
