package play

import (
	"errors"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// Network is what a trace is played on: real processes, or the simulator.
//
// The player's tasks block only in Sleep, Fault and the calls of a Node, and
// hold no lock meanwhile. So a simulator can run them as coroutines.
type Network interface {
	// Now counts from the trace's t=0.
	Now() history.Time
	// Sleep returns false, at once, when the network has been shut down.
	Sleep(d time.Duration) bool
	// Go starts a task.
	Go(task func())

	// Node returns a peer's API, or nil if another machine runs that peer.
	Node(peer int) Node
	// Fault returns when a fault line has taken effect.
	Fault(line trace.Line) error
	Attack(line trace.Line) error
	// Usage returns false if the peer's costs cannot be measured now.
	Usage(peer int) (history.Usage, bool)
}

// Node is one node's API, as in package client. A refusal is a *client.Error.
type Node interface {
	// Deliver stamps or signs the mail now, observes it, and waits for the disk.
	Deliver(mail []Mail) (client.Results, error)
	Changes(cursor string, wait time.Duration) (client.Changes, error)
	AllPopular() (client.Page, error)
	Lookup(item history.Item) (client.Item, error)
	Report(item history.Item, epoch uint64) (client.Report, error)
	Tally(item history.Item, epoch uint64) (client.Tally, error)
	Status() (client.Status, error)
}

// Mail is a message for a node.
type Mail struct{ history.Item }

// ErrNotListening is the error of a delivery that certainly reached no node.
var ErrNotListening = errors.New("nothing is listening")

// RequestTimeout is how long a Node may take to answer before the call fails.
const RequestTimeout = 10 * time.Second

// Describe returns the header of the history of a trace that begins at zero.
func Describe(t trace.Header, g *genesis.Genesis, r *roster.Roster, zero time.Time) history.Header {
	h := history.Header{
		Name: t.Name, Nodes: t.Nodes, Liars: t.Liars, Epochs: t.Epochs, Popular: t.Popular, Rare: t.Rare,
		Network: g.ID(), Start: g.Start, Epoch: g.Epoch, Hold: rules.Hold, Retain: rules.Retain,
		CommitteeSize: r.Sizes.CommitteeSize, Links: r.Sizes.Links, Settled: true, Zero: zero,
	}
	h.Scheme = g.Schemes[0]
	if t.Overload != nil {
		h.Overload.From, h.Overload.To = t.Overload.Bounds()
	}
	for _, id := range r.IDs() {
		key, _ := r.Key(id)
		h.Keys = append(h.Keys, key)
	}
	return h
}
