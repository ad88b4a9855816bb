package node

// This file puts a stopwatch around a driver, if one is asked for.

import (
	"os"
	"path/filepath"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/link"
	"tallyfold.org/tallyfold/internal/node/stopwatch"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// openStopwatch sets n.watch, if stopwatch.Env asks for that.
func (n *node) openStopwatch() (closeFile func() error, err error) {
	if os.Getenv(stopwatch.Env) == "" {
		return func() error { return nil }, nil
	}
	file, err := disk.OpenOrMake(filepath.Join(n.home.Dir, stopwatch.FileName), os.O_WRONLY|os.O_APPEND)
	if err != nil {
		return nil, err
	}
	n.watch = stopwatch.New(file)
	return file.Close, nil
}

func (n *node) noteGathered(item evidence.Item) {
	if n.watch != nil {
		n.watch.Pass(stopwatch.Gathered, item)
	}
}

// timed returns the sleep with which to run a driver that has yet to start.
func timed(d *driver, w *stopwatch.Watch, sleep func(time.Duration)) func(time.Duration) {
	if w == nil {
		return sleep
	}
	sync := d.syncLog
	d.machine, d.mesh = w.Around(d.machine), &timedMesh{mesh: d.mesh, watch: w}
	d.syncLog = func() error { return w.Sync(sync) }
	return func(length time.Duration) { w.Sleep(length, sleep) }
}

type timedMesh struct {
	mesh
	watch  *stopwatch.Watch
	events []link.Event
}

// Poll leaves out the time that handle takes.
func (m *timedMesh) Poll(handle func(link.Event)) {
	m.events = m.events[:0]
	m.watch.Link(func() { m.mesh.Poll(func(e link.Event) { m.events = append(m.events, e) }) })
	for _, e := range m.events {
		handle(e)
	}
}

func (m *timedMesh) Send(to roster.ID, frame []byte) { m.watch.Link(func() { m.mesh.Send(to, frame) }) }
