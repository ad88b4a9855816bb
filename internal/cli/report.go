package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/samber/lo"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/scan"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/program"
)

// spamReporter returns a line that says what became of a message.
type spamReporter func(context.Context, io.Reader) (string, error)

func newReport() *cobra.Command {
	o := milterOptions{timeout: askTimeout}
	cmd := &cobra.Command{
		Use:   "report {--spam | --undo} [FILE...]",
		Short: "Report mail that a user, a trap or a filter has called spam, or take that back",
		Long: `Report messages as spam. Each FILE, or else standard input, is a message or an mbox.

At this site your report marks further copies at once. With --user it is only that user's, and marks them once a second has agreed.

In a network a relay counts once however often it reports, and reports are counted apart from sightings.
They include the keys of a message's subject, reply address, links, files and origin. Whoever guesses
one of those can learn that this relay had it, so report no wanted mail.

A line for each message says "taken" once its report is on the node's disk. Nothing is reported
of mail that is "known", "allowed" or "uncounted". The exit code is 1 for bad input, and 75 if the report was not taken.

--undo withdraws all of this site's reports of a message, or with --user that user's. In place of a FILE it takes
a fingerprint, and then withdraws every report that has it. A network keeps what it was told.

When a mail server delivers to it, as $RECIPIENT shows, standard input is one message for a trap, and the code is never 1.`,
		Example: `  tallyfold report --spam --dir node offer.eml
  find ~/Maildir/.Junk/{cur,new} -type f -exec tallyfold report --spam --user $USER --scan 127.0.0.1:7403 {} +
  tallyfold report --undo newsletter.eml`,
	}
	apiFlag(cmd, &o.api)
	flags := cmd.Flags()
	spam := flags.Bool("spam", false, "say that the messages are spam")
	undo := flags.Bool("undo", false, "take that back")
	user := flags.String("user", "", "speak for the user with this login `name`, and not as the operator")
	flags.StringVar(&o.dir, "dir", "", "use the node that runs in this `folder`")
	flags.StringVar(&o.source, "source", "", "stamp the reports with the source key in this `folder`")
	flags.StringVar(&o.resolver, "resolver", "", "ask the DNS server at this `address` for DKIM keys (default: the system's)")
	flags.StringVar(&o.scanPort, "scan", "", "leave all that to the milter whose scan port has this `address`")
	for _, flag := range []string{"api", "dir", "source", "resolver"} {
		cmd.MarkFlagsMutuallyExclusive("scan", flag)
	}
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	cmd.MarkFlagsMutuallyExclusive("spam", "undo")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		if !*spam && !*undo {
			return errors.New("say what the mail is: `tallyfold report --spam FILE`, or `--undo` if it is not")
		}
		delivery := len(files) == 0 && !*undo && os.Getenv("RECIPIENT") != "" // Mail servers set it for a command that they deliver to.
		by := client.Reporter{By: lo.Ternary(delivery, client.ByTrap, client.ByOperator)}
		if cmd.Flags().Changed("user") {
			by = client.Reporter{By: client.ByUser, User: *user}
		}
		if *undo {
			return o.withdrawAll(cmd, files, by)
		}
		switch report, err := o.newSpamReporter(by, false); {
		case err != nil && delivery:
			return fmt.Errorf("%w; %w", err, program.ErrTemporary)
		case err != nil:
			return err
		case delivery:
			return reportDelivery(cmd, report)
		default:
			return reportAll(cmd, files, report, true)
		}
	}
	return cmd
}

// reportDelivery takes a trap's message, in which no line that begins with "From " is escaped.
// It fails only if a later try may succeed: a bounce would give the trap away.
func reportDelivery(cmd *cobra.Command, report spamReporter) error {
	line, err := report(cmd.Context(), cmd.InOrStdin())
	if err = notTaken(mailbox.Message{Name: "standard input"}, err); errors.Is(err, program.ErrTemporary) {
		return err
	} else if err != nil {
		cmd.PrintErrln(err)
		return nil
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), "standard input:", line)
	return err
}

// reportAll prints the messages' lines in order, up to the first that fails.
func reportAll(cmd *cobra.Command, files []string, report spamReporter, skipDeleted bool) error {
	const atOnce = 8 // They share the node's wait for its disk. So many of the largest fit in a scanner's memory.
	sending, stopped := errgroup.WithContext(cmd.Context())
	sending.SetLimit(atOnce)
	last := make(chan error, 1)
	last <- nil
	unread := eachMessage(cmd.InOrStdin(), files, func(m mailbox.Message) error {
		before, done := last, make(chan error, 1)
		last = done
		sending.Go(func() (err error) {
			line := "deleted" // It may have been moved back to the inbox.
			if !skipDeleted || !m.Deleted() {
				line, err = report(cmd.Context(), bytes.NewReader(m.Raw))
			}
			if err = cmp.Or(<-before, notTaken(m, err)); err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", m.Name, line)
			}
			done <- err
			return err
		})
		return stopped.Err()
	})
	return cmp.Or(sending.Wait(), unread)
}

func notTaken(m mailbox.Message, err error) error {
	switch refusal, answered := errors.AsType[*client.Error](err); {
	case err == nil:
		return nil
	case answered && refusal.Code == http.StatusBadRequest:
		return fmt.Errorf("%s: %s", m.Name, refusal.Message)
	case answered && (refusal.Code == http.StatusConflict || refusal.Code == http.StatusForbidden):
		return untilMended{fmt.Errorf("%s: %s", m.Name, refusal.Message)}
	}
	return fmt.Errorf("%s: %w; %w", m.Name, err, program.ErrTemporary)
}

// untilMended has a mail server keep the message, but does not say that waiting helps.
type untilMended struct{ error }

func (untilMended) Is(target error) bool { return target == program.ErrTemporary }

// eachMessage takes no folder, since a Maildir keeps the inbox and the junk together, and a network keeps every report.
func eachMessage(in io.Reader, files []string, visit func(mailbox.Message) error) error {
	if len(files) == 0 {
		return mailbox.Split(in, "standard input", visit)
	}
	for _, file := range files {
		if info, err := os.Stat(file); err != nil {
			return err
		} else if info.IsDir() {
			return fmt.Errorf("%s is a folder, and may hold wanted mail too; name the messages, as in .Junk/cur/* and .Junk/new/*", file)
		}
	}
	for _, file := range files {
		f, err := os.Open(file)
		if err != nil {
			return err
		}
		if err := errors.Join(mailbox.Split(f, file, visit), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (o milterOptions) newSpamReporter(by client.Reporter, undo bool) (spamReporter, error) {
	if o.scanPort == "" {
		scanner, err := o.newScanner()
		if err != nil {
			return nil, err
		}
		send := lo.Ternary(undo, scanner.Withdraw, scanner.ReportSpam)
		report := func(ctx context.Context, message io.Reader) (string, error) { return send(ctx, message, by) }
		return report, errors.Join(scanner.RecallNetworks(), scanner.RecallServers())
	}
	if err := access.CheckAddress(o.scanPort); err != nil {
		return nil, fmt.Errorf("--scan: %w", err)
	}
	direct := &http.Client{Timeout: askTimeout, Transport: &http.Transport{}} // No proxy may see the mail.
	return func(ctx context.Context, message io.Reader) (string, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+o.scanPort+lo.Ternary(undo, "/not-spam", "/spam"), message)
		if err != nil {
			return "", err
		}
		request.Header.Set(scan.ReporterHeader, by.By+" "+by.User)
		answer, err := direct.Do(request)
		if err != nil {
			return "", fmt.Errorf("%w; see that `tallyfold milter --scan %s` runs", err, o.scanPort)
		}
		defer answer.Body.Close()
		const maxLineBytes = 4 << 10
		body, err := io.ReadAll(io.LimitReader(answer.Body, maxLineBytes))
		line := strings.TrimSpace(string(body))
		if answer.StatusCode != http.StatusOK {
			return "", &client.Error{Code: answer.StatusCode, Message: line}
		}
		return line, err
	}, nil
}
