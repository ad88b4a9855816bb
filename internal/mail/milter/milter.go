// Package milter shows a node each message that a mail server receives, and
// marks, defers or rejects the ones that the network lists.
//
// Promise: a message is refused only on a current node's word that it is
// listed, or for a flood of forged X-Tallyfold headers. Whatever else goes
// wrong, with the message, the node or the DNS, it is accepted within a bounded
// time. Every message that is accepted leaves with one such header, which is ours.
package milter

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	protocol "github.com/d--j/go-milter"
	"golang.org/x/sync/semaphore"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/dkim"
)

const (
	// MaxMessageBytes is three times what Postfix takes by default. A larger message is not counted.
	MaxMessageBytes = 32 << 20
	// maxHeldBytes bounds all the messages in memory together. One that finds no room is not counted.
	maxHeldBytes = 256 << 20
	// drain is how long the mail server's sessions get to finish when the milter stops.
	drain = 5 * time.Second
)

// Action is what becomes of a listed message.
type Action string

// The actions, from the mildest.
const (
	Header Action = "header" // It is accepted, and its header says that it is listed.
	Defer  Action = "defer"  // Its sender is told to try again later.
	Reject Action = "reject" // Its sender is told that it will not be delivered.
)

// MarshalText implements [encoding.TextMarshaler].
func (a Action) MarshalText() ([]byte, error) { return []byte(a), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (a *Action) UnmarshalText(text []byte) error {
	if *a = Action(text); *a != Header && *a != Defer && *a != Reject {
		return fmt.Errorf("use header, defer or reject, not %q", text)
	}
	return nil
}

// Node is what the milter uses of a [client.Client].
type Node interface {
	Status(ctx context.Context) (client.Status, error)
	Observe(ctx context.Context, observations []client.Observation, wait client.Wait) (client.Results, error)
	Lookup(ctx context.Context, fingerprint, scheme string) (client.Item, error)
}

// Config describes a milter. Only Gateway may be left out.
type Config struct {
	Node Node
	// Timeout is how long one message waits for the node, in all.
	Timeout time.Duration
	// Action is for a listing that rests on evidence, and ClaimAction for one
	// that rests on claims, which enough liars can make of anything.
	Action, ClaimAction Action
	// Allowed returns the operator's allow list as it is now.
	Allowed   func() allow.List
	LookupTXT dkim.LookupTXT
	Gateway   *Gateway
	Log       *slog.Logger
}

// Serve answers mail servers until ctx is done.
func Serve(ctx context.Context, l net.Listener, c Config) error {
	j, room := newJudge(c), semaphore.NewWeighted(maxHeldBytes)
	server := protocol.NewServer(
		protocol.WithMilter(func() protocol.Milter { return &session{judge: j, text: buffer{room: room}} }),
		protocol.WithActions(protocol.OptAddHeader|protocol.OptChangeHeader),
		// A signature can depend on the space after a header's colon. Without replies to
		// wait for, a message of many headers costs the mail server no more than any other.
		protocol.WithProtocols(protocol.OptHeaderLeadingSpace|protocol.OptNoHeaderReply|protocol.OptNoBodyReply|
			protocol.OptNoConnect|protocol.OptNoHelo|protocol.OptNoUnknown),
	)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(newGuard(l, c.Log)) }()
	select {
	case err := <-failed:
		return fmt.Errorf("accepting the mail server's connections: %w", err)
	case <-ctx.Done():
	}
	patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer cancel()
	_ = server.Shutdown(patience) // It cuts off the sessions that are left, and their mail goes on without us.
	return nil
}
