package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/replay"
)

// editsPerCall stays well within the size of a request.
const editsPerCall = 2000

func newSenders() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "senders",
		Short: "Show and change which senders this relay knows",
		Long: `Show the domains from which this relay has accepted mail with an aligned DKIM signature.

A domain is known once such mail was accepted unmarked on five days that span 30.
Its aligned mail is then neither reported nor marked, whatever the network says.
A shared domain, such as gmail.com, is never learnt.`,
		Args: cobra.NoArgs,
	}
	a := newAsker(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Senders, error) { return c.Senders(ctx) }, showSenders)
		return err
	}
	cmd.AddCommand(
		newSenderEdit("add", "Take domains for known from now on", client.SenderEdit{Rule: client.RuleKnown}),
		newSenderEdit("shared", "Never learn these domains, nor those below them", client.SenderEdit{Forget: true, Rule: client.RuleShared}),
		newSenderEdit("forget", "Drop all that is known of domains; they can be learnt again", client.SenderEdit{Forget: true}),
		newSendersSeed(),
	)
	return cmd
}

func newSenderEdit(verb, short string, edit client.SenderEdit) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " DOMAIN...", Short: short, Args: cobra.MinimumNArgs(1)}
	a := newAsker(cmd)
	cmd.RunE = func(cmd *cobra.Command, domains []string) error {
		var edits []client.SenderEdit
		for _, domain := range domains {
			edit.Domain = mailbox.WithASCIIDomain(strings.ToLower(domain))
			edits = append(edits, edit)
		}
		return editSenders(cmd, a, edits, nil)
	}
	return cmd
}

func newSendersSeed() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seed MAILBOX...",
		Short: "Learn senders from mail that was received earlier",
		Long: `Learn senders from an mbox or a Maildir of wanted mail, as if the relay had seen it arrive.

Alignment is read from the receiving server's Authentication-Results, so the
mailbox must be from a server that writes them. Folders of junk, deleted mail,
and mail that Tallyfold or a spam filter has marked are left out.

It also learns the networks and the mailers of the last year's wanted mail. Only after that
does the relay report, and score, those of spam.
Only domains, days and hashes are sent to the node.`,
		Args: cobra.MinimumNArgs(1),
	}
	a := newAsker(cmd)
	own := ownFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		ours, err := own()
		if err != nil {
			return err
		}
		edits, read, err := known.Seed(paths, time.Now())
		if err != nil {
			return err
		}
		origins, err := replay.WantedOrigins(cmd.Context(), paths, ours, time.Now(), cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		if len(edits)+len(origins) == 0 {
			return fmt.Errorf("none of the %d messages is unmarked, dated and, by its Authentication-Results, aligned; name domains with `tallyfold senders add`", read)
		}
		return editSenders(cmd, a, edits, origins)
	}
	return cmd
}

func editSenders(cmd *cobra.Command, a *asker, edits []client.SenderEdit, origins []client.Hex) error {
	_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (all client.Senders, err error) {
		for batch := range slices.Chunk(edits, editsPerCall) {
			answer, err := c.EditSenders(ctx, batch)
			if err != nil {
				return all, err
			}
			all.Standing, all.Senders, all.Seeded = answer.Standing, append(all.Senders, answer.Senders...), answer.Seeded
		}
		for batch := range slices.Chunk(origins, client.MaxBatch) {
			answer, err := c.SeedOrigins(ctx, batch)
			if err != nil {
				return all, err
			}
			all.Standing, all.Seeded = answer.Standing, answer.Seeded
		}
		return all, nil
	}, showSenders)
	return err
}

func showSenders(w io.Writer, answer client.Senders) {
	exempt := 0
	for _, s := range answer.Senders {
		fmt.Fprintf(w, "%s\t%s\n", s.Domain, describeSender(s))
		if s.Known {
			exempt++
		}
	}
	if answer.Seeded {
		fmt.Fprintln(w, "The relay is seeded, so it reports and scores the networks and mailers of spam.")
	}
	fmt.Fprintf(w, "%d of %d known.\n", exempt, len(answer.Senders))
}

func describeSender(s client.Sender) string {
	switch {
	case s.Rule == client.RuleKnown:
		return "known: added by the operator"
	case s.Rule == client.RuleShared:
		return "shared: never learnt"
	case len(s.Days) == 0:
		return "not known"
	case s.Known:
		return fmt.Sprintf("known: accepted from %s to %s", s.Days[0], s.Days[len(s.Days)-1])
	}
	return "not yet known: accepted on " + strings.Join(s.Days, ", ")
}
