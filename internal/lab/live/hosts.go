package live

// This file holds what only a network across machines needs.

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// firstHostGone says whether machine 0 has ended its run. Its audit always
// leaves some node running, so it has once they all refuse connections.
func firstHostGone(r *roster.Roster, hosts int) bool {
	for id := 0; id < r.Len(); id += hosts {
		member, _ := r.Member(roster.ID(id))
		conn, err := net.DialTimeout("tcp", member.Address, time.Second)
		if err == nil {
			conn.Close()
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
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
}

func (o *odometer) read(counter uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if counter < o.last/2 { // Not just an answer that another has overtaken.
		o.before, o.last = o.before+o.last, 0
	}
	o.last = max(o.last, counter)
}

func (o *odometer) total() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.before + o.last
}
