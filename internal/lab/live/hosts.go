package live

// This file holds what only a network across machines needs.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/meeting"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

const (
	// sharedLeadTime is how long machines have to be ready, after a start that they were given.
	sharedLeadTime = 15 * time.Second
	// gatherPatience is how long machines that were given none wait for each other, to begin and then to be ready.
	gatherPatience = 2 * time.Minute
)

// openMeetings names the run by what all of its machines have in common, a resumed one too.
func openMeetings(o cluster.Options) (*meeting.Place, error) {
	h := o.Header
	name := sha256.Sum256(fmt.Append(nil, h.Name, h.Seed, h.Nodes, h.Epochs, h.Schemes, o.Hosts))
	return meeting.Open(o.Hosts, o.HostIndex, fmt.Sprintf("%x", name[:8]))
}

// sharedZero is the t=0 of machines that were given a start. It owes nothing to any of them, so some may be missing.
func sharedZero(g *genesis.Genesis) time.Time {
	return g.StartOf(g.EpochAt(g.Start.Add(sharedLeadTime)) + 1)
}

// readiness is a machine's note for the meetings before a trace.
type readiness struct {
	Now     time.Time
	Offset  time.Duration // from now to the start that would suit it
	Failure string
}

// gather waits for all machines. It returns when the last one came, and the latest start that any asks for.
// If one has failed, so do all, at once.
func gather(ctx context.Context, place *meeting.Place, o cluster.Options, topic string, failure error) (readiness, error) {
	own := readiness{Now: time.Now(), Offset: cluster.StartOffset(o.Header, len(o.Hosts))}
	if failure != nil {
		own.Failure = failure.Error()
	}
	notes, err := place.Meet(ctx, topic, own, gatherPatience)
	if err = errors.Join(failure, err); err != nil {
		return own, err
	}
	latest := own
	for machine := range o.Hosts {
		var r readiness
		if json.Unmarshal(notes[machine], &r) != nil {
			return own, fmt.Errorf("machine %d was not %s within %v; with --start, a run goes on without it", machine, topic, gatherPatience)
		} else if r.Failure != "" {
			return own, fmt.Errorf("machine %d failed: %s", machine, r.Failure)
		}
		if r.Now.After(latest.Now) {
			latest.Now = r.Now
		}
		latest.Offset = max(latest.Offset, r.Offset)
	}
	return latest, nil
}

// readAhead reads a resumed trace up to the present. That takes seconds, which
// would otherwise hold back the mail of nodes that are running again.
func readAhead(o Options) func() (trace.Line, error) {
	local := func(peer int) bool { return peer%len(o.Cluster.Hosts) == o.Cluster.HostIndex }
	var read []trace.Line
	line, err := o.Next()
	for ; err == nil && line.At() < time.Since(o.Earlier.Header.Zero); line, err = o.Next() {
		if line.Deliver == "" || slices.ContainsFunc(line.To, local) {
			read = append(read, line)
		}
	}
	if err == nil {
		read = append(read, line)
	}
	return func() (trace.Line, error) {
		switch {
		case len(read) > 0:
			line, read = read[0], read[1:]
			return line, nil
		case err != nil:
			return trace.Line{}, err
		}
		return o.Next()
	}
}

// persist syncs a history that is a file, so that it outlasts its machine's power.
func persist(w io.Writer) error {
	if file, ok := w.(*os.File); ok {
		return file.Sync()
	}
	return nil
}

// odometer adds up a node's own counter, which starts again at each restart.
type odometer struct {
	mu           sync.Mutex
	before, last uint64
	readAt       time.Time
}

func (o *odometer) read(counter uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if counter < o.last/2 { // Not just an answer that another has overtaken.
		o.before, o.last = o.before+o.last, 0
	}
	o.last, o.readAt = max(o.last, counter), time.Now()
}

// age returns how old the total is.
func (o *odometer) age() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.readAt.IsZero() {
		return 0
	}
	return time.Since(o.readAt)
}

func (o *odometer) total() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.before + o.last
}
