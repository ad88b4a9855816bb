// Package milter has each message that a mail server receives scanned, and
// marks the ones that the network lists.
//
// Promise: a message is refused only on a current node's word that it is
// listed as spam, or for more X-Tallyfold or Bcc fields than can be removed. Whatever else goes
// wrong, with the message, the node or the DNS, it is accepted within a bounded
// time. Every message that is accepted leaves with one such header, which is ours,
// or with none if an authenticated or local user sent it. What the site has accepted is not judged again.
package milter

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	protocol "github.com/d--j/go-milter"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/scan"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// drain is how long the mail server's sessions get to finish when the milter stops.
const drain = 5 * time.Second

// serversMacros say which server has connected, and at which of its ports.
var serversMacros = []protocol.MacroName{protocol.MacroMTAFQDN, protocol.MacroMTAVersion, protocol.MacroDaemonName}

// Action is what becomes of a message that is listed as spam.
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

// Config describes a milter.
type Config struct {
	Scanner *scan.Scanner
	// Action is for a listing that rests on stamps, and ClaimAction for one
	// that rests on claims, which enough liars can make of anything.
	Action, ClaimAction Action
	Log                 *slog.Logger
}

// actionFor refuses only what is listed as spam now. Sightings show only bulk, and a listing with no count is too old to act on alone, or only certified.
func (c Config) actionFor(r scan.Result) Action {
	if r.Status != client.Spam || r.Count == 0 {
		return Header
	}
	if r.Scheme != evidence.Stamp.String() || r.AlsoClaimed && (c.Action == Header || c.ClaimAction == Reject) {
		return c.ClaimAction
	}
	return c.Action
}

// Serve answers mail servers until ctx is done.
func Serve(ctx context.Context, l net.Listener, c Config) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	pauses, ours := keepVigil(serving), &c.Scanner.Site
	server := protocol.NewServer(
		protocol.WithMilter(func() protocol.Milter {
			return &session{config: c, pauses: pauses, site: ours, message: c.Scanner.Receive()}
		}),
		protocol.WithNegotiationCallback(negotiate),
		protocol.WithActions(protocol.OptAddHeader|protocol.OptChangeHeader),
		// Or Postfix sends those that the site has listed for its other milters. Older ones ignore a request for the connection's.
		protocol.WithMacroRequest(protocol.StageConnect, serversMacros),
		protocol.WithMacroRequest(protocol.StageMail, append([]protocol.MacroName{protocol.MacroAuthAuthen, protocol.MacroDaemonAddr, protocol.MacroMailMailer}, serversMacros...)),
		protocol.WithMacroRequest(protocol.StageRcpt, []protocol.MacroName{protocol.MacroRcptMailer}),
		protocol.WithMacroRequest(protocol.StageEOM, []protocol.MacroName{protocol.MacroQueueId}),
		// A signature can depend on the space after a header's colon. Without replies to
		// wait for, a message of many headers costs the mail server no more than any other.
		protocol.WithProtocols(protocol.OptHeaderLeadingSpace|protocol.OptNoHeaderReply|protocol.OptNoBodyReply|
			protocol.OptNoHelo|protocol.OptNoUnknown),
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

// negotiate does without the options that a mail server lacks. The library would hang up, and its mail go unscanned.
func negotiate(theirs, ours uint32, allowed, actions protocol.OptAction, offered, wanted protocol.OptProtocol, size protocol.DataSize,
) (uint32, protocol.OptAction, protocol.OptProtocol, protocol.DataSize, error) {
	return min(theirs, ours), allowed & actions, offered & wanted, size, nil // Every version can change headers.
}
