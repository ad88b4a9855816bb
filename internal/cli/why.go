package cli

// This file gathers what lies behind a message's score. why_show.go words it.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/history"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

// explanation is one delivery's.
type explanation struct {
	// Message has no time if the node has no record of it. Then its finding is its header's, or if it has none, that of Now.
	Message  client.Mark `json:"message"`
	Unheaded bool        `json:"no_header,omitempty"`
	// Site is set if the score was by the site's own evidence, and Network if it was by the network's.
	Site    *client.LocalEvidence `json:"site,omitempty"`
	Network *networkEvidence      `json:"network,omitempty"`
	// Copies are the site's that have the same key.
	Copies []client.Copy `json:"copies,omitempty"`
	// Now is what another copy would get. It takes the message itself.
	Now *client.Finding `json:"now,omitempty"`
	// Later explains what would now give a message more of a score than it had, as one that a sweep has moved.
	Later *explanation `json:"later,omitempty"`

	// file names the message, and flags the node, in the commands that are suggested.
	file, flags string
}

// networkEvidence is what the node says of a key now.
type networkEvidence struct {
	client.Item
	// Needed is how many relays a listing takes.
	Needed       int     `json:"needed"`
	EpochSeconds float64 `json:"epoch_s"`
}

func newWhy() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "why FILE|QUEUE-ID",
		Short: "Say why a message had its score, and how to undo that",
		Long: `Why says what a message matched, when, at how many relays or for which of this site's users, and how to undo it.

Give a saved message, - for one on standard input, or the queue id in the mail server's log. The node knows
the ids of the last week. Of a saved message, why also says what another copy would get now.
It changes nothing, and must be given on the node's own machine.`,
		Example: "  tallyfold why newsletter.eml\n  tallyfold why 4C1F62A0B3",
		Args:    cobra.ExactArgs(1),
	}
	a := newAsker(cmd)
	resolver := cmd.Flags().String("resolver", "", "ask the DNS server at this `address` for DKIM keys (default: the system's)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := ask(cmd, a, func(ctx context.Context, node *client.Client) (all []explanation, err error) {
			if name := args[0]; name == "-" || isFile(name) {
				all, err = explainFile(ctx, node, cmd.InOrStdin(), name, *resolver)
			} else {
				all, err = explainQueueID(ctx, node, name)
			}
			if errors.Is(err, errUnknownID) {
				return nil, fmt.Errorf("there is no file %q, and %w", args[0], err)
			}
			if err != nil {
				return nil, err
			}
			return all, addEvidence(ctx, node, all, nodeFlags(cmd))
		}, showExplanations)
		return err
	}
	return cmd
}

// nodeFlags returns those by which a command was told where the node is.
func nodeFlags(cmd *cobra.Command) (flags string) {
	for _, name := range []string{"dir", "api", "token-file"} {
		if flag := cmd.Flag(name); flag.Changed {
			flags += " --" + name + " " + shellWord(flag.Value.String())
		}
	}
	return flags
}

var errUnknownID = errors.New("no message with that queue id has had a score in the last week")

// explainQueueID returns several, newest first, if mail servers have used the id more than once.
func explainQueueID(ctx context.Context, node *client.Client, id string) (all []explanation, err error) {
	id = strings.TrimSuffix(id, ":") // As Postfix's log has it.
	scored, err := node.Scored(ctx, id, maxSearched)
	if err != nil {
		return nil, err
	}
	for _, mark := range scored.Marks {
		if mark.QueueID == id && id != "" {
			all = append(all, explanation{Message: mark})
		}
	}
	keys := lo.UniqMap(all, func(e explanation, _ int) string { return e.Message.Fingerprint })
	copies, err := node.CopiesNow(ctx, keys...)
	if err != nil {
		return nil, err
	}
	for _, c := range slices.Backward(copies) {
		if c.QueueID != id || id == "" {
			continue
		}
		i := slices.IndexFunc(all, func(e explanation) bool { return e.Message.Delivery == c.Delivery })
		if i < 0 && c.ScoredBy == "" {
			i, all = len(all), append(all, explanation{Message: client.Mark{Finding: client.Finding{Status: c.Status}, Delivery: c.Delivery, At: c.At}})
		}
		if i >= 0 && c.SpamBy != nil && all[i].Message.Status != client.Spam {
			later := all[i].Message
			later.Finding, later.Match = *c.SpamBy, client.Match{Fingerprint: c.SpamBy.Fingerprint, Kind: client.Whole, Spam: true}
			later.Why = history.Reason(later.Finding, later.Match)
			all[i].Later = &explanation{Message: later}
		}
	}
	if len(all) == 0 {
		return nil, errUnknownID
	}
	return all, nil
}

// maxSearched is the most that a node gives.
const maxSearched = 1000

func explainFile(ctx context.Context, node *client.Client, in io.Reader, name, resolver string) ([]explanation, error) {
	m, verdict, err := readSaved(in, name, resolver)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	now, err := node.Forecast(ctx, m)
	if err != nil {
		return nil, err
	}
	e := explanation{Now: &now.Finding, file: lo.Ternary(name == "-", "", name), Unheaded: verdict.Status == ""}
	e.Message = client.Mark{Finding: lo.Ternary(e.Unheaded, now.Finding, verdict.Finding()), From: m.From, Aligned: m.Aligned, Subject: m.Subject}
	describe := func(mark *client.Mark) {
		mark.Match, _ = lo.Find(now.Keys, func(key client.Match) bool { return key.Fingerprint == mark.Fingerprint })
		mark.Why = history.Reason(mark.Finding, mark.Match)
		mark.Entry, _ = allow.SenderEntry(m.From, m.Aligned) // Not every address can have one.
	}
	if now.Score > e.Message.Score {
		e.Later = &explanation{Message: client.Mark{Finding: now.Finding, Aligned: m.Aligned}, file: e.file}
		describe(&e.Later.Message)
	}
	if e.Message.Score == 0 {
		return []explanation{e}, nil
	}
	describe(&e.Message)
	if e.Unheaded {
		return []explanation{e}, nil
	}
	scored, err := node.Scored(ctx, verdict.Fingerprint+" "+m.MessageID, maxSearched)
	// A sender chooses the Message-ID, and may give it to every copy. The record is only sure if one fits.
	fitting := lo.Filter(scored.Marks, func(r client.Mark, _ int) bool {
		return r.MessageID == m.MessageID && r.From == m.From && r.Status == verdict.Status
	})
	if len(fitting) == 1 && !scored.More {
		e.Message = fitting[0]
	}
	return []explanation{e}, err
}

func readSaved(in io.Reader, name, resolverAddress string) (m client.Message, verdict mailbox.Verdict, err error) {
	raw, err := firstMessage(in, lo.Without([]string{name}, "-"))
	if errors.Is(err, errMoreMessages) {
		err = errors.New("this is a mailbox; save the one message that is meant")
	}
	resolver, badAddress := resolverAt(resolverAddress)
	if err := cmp.Or(err, badAddress); err != nil {
		return m, verdict, err
	}
	m, verdict, err = scan.New(scan.Config{LookupTXT: resolver.LookupTXT}).ReadSaved(bytes.NewReader(raw))
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		err = errors.New(refusal.Message)
	}
	return m, verdict, err
}

func addEvidence(ctx context.Context, node *client.Client, all []explanation, flags string) (err error) {
	for i := 0; i < len(all) && err == nil; i++ {
		all[i].flags = flags
		err = all[i].addEvidence(ctx, node)
	}
	return err
}

func (e *explanation) addEvidence(ctx context.Context, node *client.Client) (err error) {
	if e.Later != nil {
		e.Later.flags = e.flags
		if err := e.Later.addEvidence(ctx, node); err != nil {
			return err
		}
	}
	m := e.Message
	if m.Score == 0 || m.Fingerprint == "" {
		return nil
	}
	if e.Copies, err = node.Copies(ctx, m.Fingerprint); err != nil {
		return err
	}
	if m.Local {
		site, err := node.LocalEvidence(ctx, m.Fingerprint)
		e.Site = &site
		return err
	}
	status, err := node.Status(ctx)
	if err != nil || !slices.Contains(status.Schemes, m.Scheme) { // The message may be from another network.
		return err
	}
	e.Network = &networkEvidence{Needed: status.Threshold, EpochSeconds: status.EpochSeconds}
	e.Network.Item, err = node.Lookup(ctx, m.Fingerprint, m.Scheme)
	return err
}
