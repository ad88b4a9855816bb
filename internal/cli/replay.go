package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/replay"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func newReplay() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay MAILBOX...",
		Short: "Show the campaigns in your own mail, and what would have been marked",
		Long: `Show the campaigns in your own mail, and what would have been marked.

A MAILBOX is an mbox file, a Maildir, or a folder of those or of single messages. It is only read,
and neither a node nor the network is used. Each message stands for a copy that another relay got.
As in a small network with the default settings, four copies list a text if they come within a window of
a week, and it is then marked for seven days. A network also sees the copies that you did not get.

Senders become known as they would at a new relay. No signature is checked: a message counts as
signed if your server's Authentication-Results says that DKIM passed for its author's domain.`,
		Example: "  tallyfold replay ~/Maildir\n  tallyfold replay --marked /var/mail/postmaster",
		Args:    cobra.MinimumNArgs(1),
	}
	rule := replay.Rule{Window: roster.MaxWindow}
	cmd.Flags().IntVar(&rule.Copies, "copies", replay.NetworkCopies, "list a text once this many messages have had its key")
	cmd.Flags().Var((*roster.WindowFlag)(&rule.Window), "window", "count as a network with this window does, in whole epochs of five minutes")
	cmd.Flags().DurationVar(&rule.Within, "within", 0, "count the copies that are exactly this recent, instead")
	cmd.MarkFlagsMutuallyExclusive("window", "within")
	top := cmd.Flags().Uint("top", 20, "how many campaigns to show")
	marked := cmd.Flags().Bool("marked", false, "list every message that would have been marked, instead of the campaigns")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if rule.Copies < 1 {
			return errors.New("--copies must be at least 1")
		}
		if rule.Within <= 0 && cmd.Flags().Changed("within") {
			return errors.New("--within must be above zero, such as 24h")
		}
		messages, err := readMailboxes(cmd.Context(), paths, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		replay.Run(messages, rule)
		out := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		printOutcomes(out, messages)
		if *marked {
			printMarked(out, messages)
		} else {
			printCampaigns(out, replay.Campaigns(messages, rule.Copies), rule.Copies, *top)
		}
		return out.Flush()
	}
	return cmd
}

func readMailboxes(ctx context.Context, paths []string, progress io.Writer) (messages []*replay.Message, err error) {
	var readBytes, totalBytes int64
	for _, path := range paths {
		size, err := mailbox.Bytes(path)
		if err != nil {
			return nil, err
		}
		totalBytes += size
	}
	shown := time.Now()
	read := func(m mailbox.Message) error {
		messages = append(messages, replay.Read(m))
		readBytes += int64(len(m.Raw))
		if time.Since(shown) >= 2*time.Second {
			shown = time.Now()
			fmt.Fprintf(progress, "read %d messages, %d of %d MiB\n", len(messages), readBytes>>20, totalBytes>>20)
		}
		return ctx.Err()
	}
	for _, path := range paths {
		if err := mailbox.Walk(path, read); err != nil {
			return nil, err
		}
	}
	if len(messages) == 0 {
		return nil, fmt.Errorf("found no mail in %s; give an mbox file or a Maildir", strings.Join(paths, ", "))
	}
	return messages, nil
}

func printOutcomes(out io.Writer, messages []*replay.Message) {
	fmt.Fprintf(out, "Messages read: %d\n", len(messages))
	for _, line := range []struct {
		outcome replay.Outcome
		label   string
	}{
		{replay.Marked, "would have been marked"},
		{replay.Unmarked, "not marked"},
		{replay.Exempt, "exempt, from known senders"},
		{replay.Uncounted, "signed, personal or too short to mark"},
	} {
		n := replay.Count(messages, line.outcome)
		fmt.Fprintf(out, "  %s\t%d\t%.1f%%\n", line.label, n, 100*float64(n)/float64(len(messages)))
	}
}

func printCampaigns(out io.Writer, campaigns []replay.Campaign, moreThan int, top uint) {
	fmt.Fprintf(out, "\nCampaigns of more than %d messages: %d\n", moreThan, len(campaigns))
	if len(campaigns) == 0 {
		return
	}
	fmt.Fprintln(out, "MESSAGES\tMARKED\tEXEMPT\tSENDERS\tFIRST\tLAST\tLAST FROM\tLAST SUBJECT")
	for _, c := range campaigns[:min(top, uint(len(campaigns)))] {
		first, last := c[0], c[len(c)-1]
		fmt.Fprintf(out, "%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n",
			len(c), replay.Count(c, replay.Marked), replay.Count(c, replay.Exempt), c.Senders(),
			arrivalDay(first), arrivalDay(last), forTerminal(last.From, 30), forTerminal(last.Subject, 45))
	}
	fmt.Fprintln(out, "\n--top shows more of them, and --marked lists each marked message.")
}

func printMarked(out io.Writer, messages []*replay.Message) {
	fmt.Fprintln(out, "\nARRIVED\tFROM\tSUBJECT\tFILE")
	for _, m := range messages {
		if m.Outcome == replay.Marked {
			fmt.Fprintf(out, "%s\t%s\t%s\t%s\n", arrivalDay(m), forTerminal(m.From, 40), forTerminal(m.Subject, 60), m.Name)
		}
	}
}

func arrivalDay(m *replay.Message) string {
	if m.Arrived.IsZero() {
		return "-"
	}
	return m.Arrived.Format(time.DateOnly)
}

// forTerminal shortens a sender's text, and takes out what could act on a terminal.
func forTerminal(text string, most int) string {
	var kept []rune
	for _, r := range text {
		if len(kept) == most {
			return string(kept[:most-1]) + "…"
		}
		if !unicode.IsPrint(r) {
			r = ' '
		}
		kept = append(kept, r)
	}
	return string(kept)
}
