package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/mail/connect"
)

// reloadPatience is how long mail software may take to work by its new settings.
const reloadPatience = 15 * time.Second

// testMessage says that it is automatic, so that no count of its copies marks it.
const testMessage = `From: Tallyfold <postmaster@tallyfold.invalid>
Subject: Tallyfold is connected
Date: %s
Auto-Submitted: auto-generated

If this message has an X-Tallyfold header, it has come through Tallyfold's milter. The header shows what the node made of it.
`

// changeFlags are those of a command that changes another program's settings.
type changeFlags struct{ dryRun, undo bool }

func (f *changeFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show the changes, and make none")
	cmd.Flags().BoolVar(&f.undo, "undo", false, "take Tallyfold out again")
}

// postfixFlags say which Postfix is meant, and where a message is to go.
type postfixFlags struct{ config, service, to string }

func (f *postfixFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.config, "config", "", "the `folder` of Postfix's main.cf (default: Postfix's own)")
	cmd.Flags().StringVar(&f.service, "service", "", "the `name` in master.cf of the service that takes strangers' mail (default: all on port 25)")
	cmd.Flags().StringVar(&f.to, "to", "postmaster", "the `address` to send the message to")
}

func newConnect() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "connect {postfix | rspamd}",
		Short: "Have Postfix or Rspamd use Tallyfold, or undo that",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("say `tallyfold connect postfix`, or `rspamd`; the manual has recipes for other programs")
		},
	}
	cmd.AddCommand(newConnectPostfix(), newConnectRspamd())
	return cmd
}

type connectPostfixOptions struct {
	changeFlags
	postfixFlags
	milter string
}

func newConnectPostfix() *cobra.Command {
	var o connectPostfixOptions
	cmd := &cobra.Command{
		Use:   "postfix",
		Short: "Have Postfix show its mail to the milter",
		Long: `This adds Tallyfold to main.cf and master.cf, and prints each change. Your own milters and header checks stay in force.
It then reloads Postfix, tries the path to the node, and sends the postmaster a test message. If that fails, the files are put back.
If a setting of yours is in the way, it names that and changes nothing.

It can be given again at any time, and adds only what is missing. --undo takes out what it has added, and keeps your later edits.`,
		Example: "  sudo tallyfold connect postfix\n  sudo tallyfold connect postfix --milter 10.0.0.1:7402",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			postfix, err := connect.ReadPostfix(cmd.Context(), o.config)
			switch {
			case err != nil:
				return err
			case os.Geteuid() != 0 && !o.dryRun:
				return errors.New("only root may reload Postfix; give this with sudo, or with --dry-run")
			case o.undo:
				return o.disconnect(cmd.Context(), cmd.OutOrStdout(), postfix)
			}
			return o.connect(cmd.Context(), cmd.OutOrStdout(), postfix)
		},
	}
	o.changeFlags.add(cmd)
	o.postfixFlags.add(cmd)
	cmd.Flags().StringVar(&o.milter, "milter", "", "the milter's `address`: HOST:PORT, or unix:PATH as Postfix sees it (default: the one that is set, or else 127.0.0.1:7402)")
	return cmd
}

func (o connectPostfixOptions) connect(ctx context.Context, out io.Writer, postfix *connect.Postfix) error {
	if o.milter != "" && !strings.HasPrefix(o.milter, "unix:") {
		o.milter = "inet:" + strings.TrimPrefix(o.milter, "inet:")
	}
	ports, err := postfix.Ports(o.service)
	if err != nil {
		return err
	}
	plan, err := postfix.Plan(ctx, o.service, o.milter)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := checkMilter(ctx, plan.Milter); err != nil && !o.dryRun {
		return err
	}
	return o.apply(ctx, out, plan, func() error { return o.try(ctx, out, postfix, ports) })
}

// apply leaves the files as they were, unless Postfix is stopped, or takes the new ones and passes try.
func (o connectPostfixOptions) apply(ctx context.Context, out io.Writer, plan *connect.Plan, try func() error) error {
	showChanges(out, plan.Dir, plan.Changes)
	for _, note := range plan.Notes {
		fmt.Fprintln(out, note)
	}
	if o.dryRun {
		return nil
	}
	takeBack, err := plan.Apply()
	if err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx) // An interrupt ends only try.
	if !plan.Running(ctx) {
		if !o.undo {
			fmt.Fprintln(out, "Postfix is not running. Start it, and give this again to try the path.")
		}
		return nil
	}
	unloaded := plan.Reload(ctx)
	if err = unloaded; err == nil {
		err = try()
	}
	if err == nil {
		return nil
	}
	if stuck := takeBack(); stuck != nil {
		return errors.Join(err, stuck)
	}
	if unloaded == nil {
		err = errors.Join(err, plan.Reload(ctx))
	}
	return fmt.Errorf("the files are as they were, since %w", err)
}

// checkMilter keeps Postfix from waiting, for each client, at an address that has no milter.
func checkMilter(ctx context.Context, milter string) error {
	address, byTCP := strings.CutPrefix(milter, "inet:")
	if !byTCP { // The path is within Postfix's queue.
		return nil
	}
	conn, err := (&net.Dialer{Timeout: reloadPatience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("no milter answers (%w); start it with `tallyfold setup --alone` or `systemctl enable --now tallyfold-milter`, or name its address with --milter", err)
	}
	return conn.Close()
}

// try does not fail if the site's own rules refuse its mail. It says what it could not see.
func (o connectPostfixOptions) try(ctx context.Context, out io.Writer, postfix *connect.Postfix, ports []connect.Setting) error {
	seen := "Postfix reaches the milter, and the milter reaches its node."
	for _, port := range ports {
		switch err := patiently(ctx, reloadPatience, func() error { return postfix.Probe(ctx, port) }); {
		case errors.Is(err, connect.ErrRefused):
			seen = fmt.Sprintf("The path was not tried, since at %s %v.", port, err)
		case err != nil:
			return fmt.Errorf("at %s %w; the logs of Postfix and of the milter say why", port, err)
		}
	}
	fmt.Fprintln(out, seen)
	switch id, err := postfix.Send(ctx, ports[0], o.to, fmt.Appendf(nil, testMessage, time.Now().Format(time.RFC1123Z))); {
	case errors.Is(err, connect.ErrRefused):
		fmt.Fprintf(out, "The settings are made, but no test message was sent, since %v.\n", err)
	case err != nil:
		return err
	default:
		fmt.Fprintf(out, "A test message for %s is queued as %s. See that it arrives with an X-Tallyfold header.\n", o.to, id)
	}
	return nil
}

// patiently returns the last error, if try does not succeed in time.
func patiently(ctx context.Context, patience time.Duration, try func() error) error {
	until := time.Now().Add(patience)
	for {
		if err := try(); err == nil || time.Now().After(until) || !remote.Sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

func (o connectPostfixOptions) disconnect(ctx context.Context, out io.Writer, postfix *connect.Postfix) error {
	plan, err := postfix.PlanUndo(ctx)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return o.apply(ctx, out, plan, func() error { return nil })
}

func showChanges(out io.Writer, dir string, changes []connect.Change) {
	if len(changes) == 0 {
		fmt.Fprintf(out, "Nothing in %s needs to change.\n", dir)
	}
	for _, file := range []string{"main.cf", "master.cf"} {
		heading := dir + "/" + file + ":\n"
		for _, c := range changes {
			if c.Setting.File() != file {
				continue
			}
			fmt.Fprint(out, heading)
			if heading = ""; c.Was != nil {
				fmt.Fprintf(out, "- %s = %s\n", c.Setting, strings.ReplaceAll(*c.Was, "\n", "\n- "))
			}
			if c.Now != nil {
				fmt.Fprintf(out, "+ %s = %s\n", c.Setting, strings.ReplaceAll(*c.Now, "\n", "\n+ "))
			}
		}
	}
}
