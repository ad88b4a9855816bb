package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/connect"
	"tallyfold.org/tallyfold/internal/node/access"
)

// restartPatience is what systemd gives a service to start. Rspamd's unit does not wait while it compiles its rules.
const restartPatience = 90 * time.Second

type connectRspamdOptions struct {
	changeFlags
	config, address, scan, postfix string
}

func newConnectRspamd() *cobra.Command {
	var o connectRspamdOptions
	cmd := &cobra.Command{
		Use:   "rspamd",
		Short: "Have Rspamd add Tallyfold's score to its own",
		Long: `This writes local.d/tallyfold.lua, has rspamd.local.lua load it, and prints the changes. It then restarts Rspamd,
and shows it a test message. If Rspamd finds fault with the changes, or that fails, they are taken back.

If this machine's Postfix has been connected, Rspamd scores the milter's header. Otherwise it asks the scan port.
Give it again after an upgrade: it keeps the choices and the scores in an earlier tallyfold.lua, but no other edit.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	o.changeFlags.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.config, "config", connect.DefaultRspamdDir, "the `folder` of rspamd.conf")
	flags.StringVar(&o.address, "rspamd", connect.DefaultRspamd, "the `address` of Rspamd's normal worker")
	flags.StringVar(&o.scan, "scan", "", "the `address` of the milter's scan port (default: the one that is set, or else "+connect.DefaultScanPort+")")
	flags.StringVar(&o.postfix, "postfix", "", "the `folder` of Postfix's main.cf (default: Postfix's own)")
	return cmd
}

func (o connectRspamdOptions) run(ctx context.Context, out io.Writer) error {
	dir, err := filepath.Abs(o.config)
	if err != nil {
		return err
	}
	changes, err := o.plan(ctx, connect.Rspamd(dir))
	if err != nil {
		return err
	}
	if showFileChanges(out, dir, changes); o.dryRun {
		return nil
	}
	if len(changes) > 0 {
		if err := connect.Rspamd(dir).Apply(ctx, changes); err != nil {
			return err
		}
		if !hasSystemd() || dir != connect.DefaultRspamdDir {
			fmt.Fprintln(out, "Now restart Rspamd"+lo.Ternary(o.undo, ".", ", and give this again to try it."))
			return nil
		}
		return o.restart(ctx, out, connect.Rspamd(dir), changes)
	}
	return o.try(ctx, out, reloadPatience)
}

// restart takes the changes back, unless Rspamd then works.
func (o connectRspamdOptions) restart(ctx context.Context, out io.Writer, rspamd connect.Rspamd, changes []connect.FileChange) error {
	err := systemctl(ctx, "try-restart", "rspamd")
	restarted := err == nil
	if restarted {
		if err = o.try(ctx, out, restartPatience); err == nil {
			return nil
		}
	}
	if stuck := rspamd.TakeBack(changes); stuck != nil {
		return errors.Join(err, stuck)
	}
	again := systemctl(context.WithoutCancel(ctx), lo.Ternary(restarted, "try-restart", "restart"), "rspamd")
	return fmt.Errorf("the files are as they were, since %w", errors.Join(err, again))
}

func (o connectRspamdOptions) try(ctx context.Context, out io.Writer, patience time.Duration) error {
	if o.undo {
		return nil
	}
	fmt.Fprintf(out, "Waiting up to %.0f seconds for Rspamd.\n", patience.Seconds())
	var milterAhead bool
	if err := patiently(ctx, patience, func() (err error) { milterAhead, err = connect.ProbeRspamd(ctx, o.address); return err }); err != nil {
		return fmt.Errorf("%w; see that Rspamd and the milter run, and that --rspamd and --scan name their ports", err)
	}
	fmt.Fprintln(out, lo.Ternary(milterAhead, "Rspamd has scored a test message by the milter's header.", "Rspamd has shown a test message to the scan port, and that to its node."))
	return nil
}

func (o connectRspamdOptions) plan(ctx context.Context, rspamd connect.Rspamd) ([]connect.FileChange, error) {
	if o.undo {
		return rspamd.PlanUndo()
	}
	if err := access.CheckAddress(o.scan); o.scan != "" && err != nil {
		return nil, fmt.Errorf("--scan: %w", err)
	}
	postfix, err := connect.ReadPostfix(ctx, o.postfix)
	switch {
	case err != nil && o.postfix != "":
		return nil, err
	case err == nil && !postfix.Mentions() && postfix.UsesRspamd():
		return nil, errors.New("behind Postfix, Rspamd alters mail before it could show it to Tallyfold; first give `tallyfold connect postfix`")
	}
	return rspamd.Plan(err == nil && postfix.Mentions(), o.scan)
}

// showFileChanges gives only the length of a recipe that comes or goes as a whole.
func showFileChanges(out io.Writer, dir string, changes []connect.FileChange) {
	const shownLines = 10
	if len(changes) == 0 {
		fmt.Fprintf(out, "Nothing in %s needs to change.\n", dir)
	}
	for _, c := range changes {
		fmt.Fprintf(out, "%s:\n", c.Path)
		gone, added := lo.Difference(strings.Split(lo.FromPtr(c.Was), "\n"), strings.Split(lo.FromPtr(c.Now), "\n"))
		for i, lines := range [][]string{lo.Compact(gone), lo.Compact(added)} {
			if (c.Was == nil || c.Now == nil) && len(lines) > shownLines {
				lines = []string{fmt.Sprintf("(all of its %d lines)", len(lines))}
			}
			for _, line := range lines {
				fmt.Fprintf(out, "%c %s\n", "-+"[i], line)
			}
		}
	}
}
