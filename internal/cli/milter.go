package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	protocol "github.com/d--j/go-milter"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/milter"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	// milterIdleConnections to the node are kept, one for each session that Postfix runs by default.
	milterIdleConnections = 100
	// milterMemoryBytes has the collector keep up with a stream of huge messages.
	milterMemoryBytes = 384 << 20
)

type milterOptions struct {
	api                                      endpoint
	dir, listen, source, allowList, resolver string
	allowFrom                                []string
	config                                   milter.Config
}

func newMilter() *cobra.Command {
	var o milterOptions
	cmd := &cobra.Command{
		Use:   "milter",
		Short: "Count the mail that Postfix receives, and mark or refuse what is listed",
		Long: `Run a milter for Postfix, until SIGINT or SIGTERM.

It shows a node each message, and writes the answer in an X-Tallyfold header.
While the node is stale, slow or down, mail is delivered. In Postfix's main.cf:

  smtpd_milters = { inet:127.0.0.1:7402, default_action=accept }`,
		Example: `  tallyfold milter --dir node
  tallyfold milter --dir node --action reject --source source`,
		Args: cobra.NoArgs,
	}
	apiFlag(cmd, &o.api)
	log, flags := newLogFlags(cmd), cmd.Flags()
	flags.StringVar(&o.dir, "dir", "", "use the node that runs in this `folder`, and its "+allow.FileName)
	flags.StringVar(&o.listen, "listen", "127.0.0.1:7402", "the `address` at which Postfix connects")
	flags.StringSliceVar(&o.allowFrom, "allow-from", nil, "the `networks` that may connect, besides loopback")
	flags.TextVar(&o.config.Action, "action", milter.Header, "the `action` on mail that is listed by stamps or signatures: header, defer or reject")
	flags.TextVar(&o.config.ClaimAction, "claim-action", milter.Header, "the `action` on mail that is listed by claims, which liars can make of anything")
	flags.DurationVar(&o.config.Timeout, "timeout", 2*time.Second, "how long a message waits for the node")
	flags.StringVar(&o.source, "source", "", "stamp deliveries with the source key in this `folder`")
	flags.StringVar(&o.allowList, "allow-list", "", "the `file` that names wanted bulk mail (default: "+allow.FileName+" in --dir)")
	flags.StringVar(&o.resolver, "resolver", "", "ask the DNS server at this `address` for DKIM keys (default: the system's)")
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	for _, flag := range []string{"action", "claim-action"} {
		completeWith(cmd, flag, string(milter.Header), string(milter.Defer), string(milter.Reject))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), log.logger(cmd.ErrOrStderr())) }
	return cmd
}

func (o milterOptions) run(ctx context.Context, log *slog.Logger) error {
	config, err := o.complete(log)
	if err != nil {
		return err
	}
	if access.Exposed(o.listen) && len(o.allowFrom) == 0 {
		return fmt.Errorf("--listen %q is not a port on loopback; use one like 127.0.0.1:7402, or name the mail servers with --allow-from", o.listen)
	}
	servers, err := access.Guard(o.listen, o.allowFrom)
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", o.listen)
	if err != nil {
		return fmt.Errorf("%w; free that address, or give another with --listen", err)
	}
	defer l.Close()
	debug.SetMemoryLimit(milterMemoryBytes)
	protocol.LogWarning = func(format string, v ...any) { log.Warn("milter protocol", "error", fmt.Sprintf(format, v...)) }
	log.Info("started", "listen", l.Addr().String(), "action", config.Action, "claim_action", config.ClaimAction, "stamps", config.Gateway != nil)
	defer log.Info("stopped")
	return milter.Serve(ctx, servers.Listener(l), config)
}

// complete reads the files that the flags name. It does not call the node, which may come up later.
func (o milterOptions) complete(log *slog.Logger) (c milter.Config, err error) {
	c = o.config
	c.Log = log
	if c.Timeout <= 0 {
		return c, fmt.Errorf("--timeout is %v; give the node some time, such as 2s", c.Timeout)
	}
	if c.Node, err = o.api.connectIn(o.dir, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: milterIdleConnections, IdleConnTimeout: time.Minute}}); err != nil {
		return c, err
	}
	if c.Allowed, err = o.openAllowList(log); err != nil {
		return c, err
	}
	if c.Gateway, err = o.openGateway(); err != nil {
		return c, err
	}
	resolver, err := resolverAt(o.resolver)
	c.LookupTXT = resolver.LookupTXT
	return c, err
}

func (o milterOptions) openAllowList(log *slog.Logger) (func() allow.List, error) {
	if o.allowList == "" && o.dir == "" {
		return func() allow.List { return nil }, nil
	}
	if _, err := os.Stat(o.allowList); o.allowList != "" && err != nil {
		return nil, fmt.Errorf("--allow-list: %w; an empty file will do", err)
	}
	file, err := allow.Open(cmp.Or(o.allowList, filepath.Join(o.dir, allow.FileName)), log)
	if err != nil {
		return nil, err
	}
	return file.List, nil
}

func (o milterOptions) openGateway() (*milter.Gateway, error) {
	if o.source == "" {
		return nil, nil
	}
	keys, err := home.ReadKeys(o.source)
	if err != nil {
		if _, missing := os.Stat(filepath.Join(o.source, "keys")); errors.Is(missing, fs.ErrNotExist) {
			err = fmt.Errorf("%s has no key; name a folder that `tallyfold keygen --dir %[1]s --role source` has made", o.source)
		}
		return nil, fmt.Errorf("--source: %w", err)
	}
	g, err := home.ReadGenesis(cmp.Or(o.dir, o.source))
	if err != nil {
		return nil, err
	}
	return milter.NewGateway(g, keys[0])
}

func resolverAt(address string) (*net.Resolver, error) {
	if address == "" {
		return net.DefaultResolver, nil
	}
	if err := access.CheckAddress(address); err != nil {
		return nil, fmt.Errorf("--resolver: %w", err)
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}}, nil
}
