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
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	protocol "github.com/d--j/go-milter"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/mail/milter"
	"tallyfold.org/tallyfold/internal/mail/scan"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	// milterIdleConnections to the node are kept, one for each session that Postfix runs by default.
	milterIdleConnections = 100
	// milterMemoryBytes has the collector keep up with a stream of huge messages.
	milterMemoryBytes = 384 << 20
	// milterTimeout is how long a message waits for the node, unless the operator says otherwise.
	milterTimeout = 2 * time.Second
)

// headerOnly refuses no mail.
var headerOnly = milter.Config{Action: milter.Header, ClaimAction: milter.Header}

type milterOptions struct {
	api                                     endpoint
	dir, listen, scanPort, source, resolver string
	metrics, state                          string
	allowFrom                               []string
	timeout                                 time.Duration
	config                                  milter.Config
}

func newMilter() *cobra.Command {
	var o milterOptions
	cmd := &cobra.Command{
		Use:   "milter",
		Short: "Count the mail that a mail server receives, and mark what is listed",
		Long: `Run a milter for Postfix, until SIGINT or SIGTERM. SIGHUP does nothing.

It shows a node each message, and writes the answer in an X-Tallyfold header.
While the node is stale, slow or down, mail is delivered.

"tallyfold connect postfix" makes the settings for it. By hand, they are these in main.cf:

  tallyfold = { inet:127.0.0.1:7402, protocol=6, default_action=accept, connect_timeout=5s, command_timeout=10s, content_timeout=30s }
  smtpd_milters = $tallyfold, $tallyfold
  non_smtpd_milters = $tallyfold
  common_header_checks = regexp:{ { /^X-Tallyfold:/ IGNORE } }
  header_checks = $common_header_checks
  requeued_header_checks = regexp:{ { /^X-Tallyfold: (spam|suspect|popular|remembered|reported|similar|related); score=[1-4];/ DUNNO } }, $common_header_checks
  mime_header_checks =
  nested_header_checks =

Any other milters go between the two: senders are learnt only from mail that gets to the second.
And in master.cf, so that it sees fields that a sender may have signed, and requeued mail keeps its score:

  smtp     inet  n - y - - smtpd -o cleanup_service_name=inbound -o milter_macro_daemon_name=INBOUND
  inbound  unix  n - n - 0 cleanup -o message_drop_headers=bcc,resent-bcc
  pickup   unix  n - y 60 1 pickup -o cleanup_service_name=requeued
  requeued unix  n - n - 0 cleanup -o header_checks=$requeued_header_checks

With --scan it does the same for Exim, Rspamd and SpamAssassin, over HTTP.`,
		Example: `  tallyfold milter --dir node
  tallyfold milter --dir node --listen unix:/var/spool/postfix/tallyfold/milter
  tallyfold milter --dir node --scan 127.0.0.1:7403`,
		Args: cobra.NoArgs,
	}
	apiFlag(cmd, &o.api)
	log, flags := newLogFlags(cmd), cmd.Flags()
	flags.StringVar(&o.dir, "dir", "", "use the node that runs in this `folder`")
	flags.StringVar(&o.state, "state", "", "keep mail that waits for the node, and the list of mail servers, in this `folder` (default: milter, in that of --dir)")
	flags.StringVar(&o.listen, "listen", "127.0.0.1:7402", "the `address` at which Postfix connects: HOST:PORT, or unix:PATH")
	// Scanning gives Exim, Rspamd and SpamAssassin the milter's keys and known senders; it was not timed. It is off because
	// Postfix needs no second port. Turn it on for those three. See journal/relay.md.
	flags.StringVar(&o.scanPort, "scan", "", "also take messages over HTTP at this `address`, such as 127.0.0.1:7403")
	// Allowing networks lets mail servers on other machines share this milter; that gain was not measured. It is off because
	// whoever may connect can have mail counted in this relay's name. Name your own mail servers, if they run elsewhere.
	// No journal entry weighs it; journal/relay.md has what the milter does.
	flags.StringSliceVar(&o.allowFrom, "allow-from", nil, "the `networks` of your other mail servers, which may connect besides loopback")
	// Deferring or rejecting keeps reported spam out with no filter; the gain was not measured. Both are off because other
	// relays' users call some unsigned newsletters spam, and anybody can mail a text to their traps.
	// Set them once you trust what the members report. See journal/spam-reports.md.
	flags.TextVar(&o.config.Action, "action", milter.Header, "the `action` on mail that is listed as spam by stamps: header, defer or reject")
	flags.TextVar(&o.config.ClaimAction, "claim-action", milter.Header, "the `action` on mail that is listed as spam by claims")
	flags.DurationVar(&o.timeout, "timeout", milterTimeout, "how long a message waits for the node")
	// Stamping makes this relay's mail count in a network of stamps; its cost was not measured by itself. It is off because it
	// needs a source key that the roster names. Turn it on at a gateway. See journal/bugs/claims-were-the-default.md.
	flags.StringVar(&o.source, "source", "", "stamp deliveries with the source key in this `folder`")
	flags.StringVar(&o.resolver, "resolver", "", "ask the DNS server at this `address` for DKIM keys (default: the system's)")
	metricsFlag(cmd, &o.metrics, "127.0.0.1:7404")
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	for _, flag := range []string{"action", "claim-action"} {
		completeWith(cmd, flag, string(milter.Header), string(milter.Defer), string(milter.Reject))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), log.open(cmd)) }
	return cmd
}

func (o milterOptions) run(ctx context.Context, log *slog.Logger) error {
	signal.Ignore(syscall.SIGHUP) // Log rotation sends it. There is nothing to reread: the node keeps all that can change.
	scanner, err := o.newScanner()
	if err != nil {
		return err
	}
	o.config.Scanner, o.config.Log = scanner, log
	mailServers, err := o.listenForMilter(log)
	if err != nil {
		return err
	}
	defer mailServers.Close()
	networks, err := access.ParseNetworks(o.allowFrom)
	if err != nil {
		return fmt.Errorf("--allow-from: %w", err)
	}
	if err := scanner.NameNetworks(networks); err != nil {
		log.Warn("`tallyfold report --dir` will not know of --allow-from; give it --scan", "error", err)
	}
	if err := scanner.RecallServers(); err != nil {
		log.Warn("until each mail server has connected again, what it hands on is judged again", "error", err)
	}
	metrics, err := openMetrics(o.metrics, o.allowFrom, log)
	if err != nil {
		return err
	}
	debug.SetMemoryLimit(milterMemoryBytes)
	protocol.LogWarning = func(format string, v ...any) { log.Warn("milter protocol", "error", fmt.Sprintf(format, v...)) }

	go scanner.Resume(log)
	serving, ctx := errgroup.WithContext(ctx)
	if o.scanPort != "" {
		filters, admitted, err := listenFor("--scan", o.scanPort, o.allowFrom)
		if err != nil {
			return err
		}
		serving.Go(func() error {
			return scanner.Serve(ctx, filters, access.Gate{Allowed: admitted, Address: o.scanPort, ForPrograms: true, Log: log}, log)
		})
	}
	serving.Go(func() error { return metrics.Serve(ctx, scanner.Describe) })
	serving.Go(func() error { return milter.Serve(ctx, mailServers, o.config) })
	log.Info("started", "listen", mailServers.Addr().String(), "scan", o.scanPort,
		"action", o.config.Action, "claim_action", o.config.ClaimAction, "stamps", o.source != "")
	defer log.Info("stopped")
	defer scanner.Finish(log)
	return serving.Wait()
}

func (o milterOptions) listenForMilter(log *slog.Logger) (net.Listener, error) {
	path, unix := strings.CutPrefix(o.listen, "unix:")
	if !unix && !filepath.IsAbs(path) {
		l, admitted, err := listenFor("--listen", o.listen, o.allowFrom)
		return admitted.ForMail(l, log), err
	}
	l, err := milter.ListenUnix(path)
	if err != nil {
		return nil, fmt.Errorf("%w; give --listen a free path, in a folder that this user may write", err)
	}
	return l, nil
}

// newScanner reads the files that the flags name. It does not call the node, which may come up later.
func (o milterOptions) newScanner() (*scan.Scanner, error) {
	if o.timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %v; give the node some time, such as 2s", o.timeout)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: milterIdleConnections, IdleConnTimeout: time.Minute}
	node, err := o.api.connectIn(o.dir, &http.Client{Transport: transport})
	if err != nil {
		return nil, err
	}
	gateway, err := o.openGateway()
	if err != nil {
		return nil, err
	}
	resolver, err := resolverAt(o.resolver)
	if err != nil {
		return nil, err
	}
	if o.state == "" && o.dir != "" {
		o.state = filepath.Join(o.dir, "milter")
	}
	return scan.New(scan.Config{Node: node, Timeout: o.timeout, LookupTXT: resolver.LookupTXT, Gateway: gateway, StateDir: o.state}), nil
}

func (o milterOptions) openGateway() (*scan.Gateway, error) {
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
	g, chain, err := home.ReadChain(cmp.Or(o.dir, o.source))
	if err != nil {
		return nil, err
	}
	ticketSecret, err := home.ReadTicketSecret(o.source)
	if err != nil {
		return nil, fmt.Errorf("--source: %w", err)
	}
	// A source that has been retired must not keep the milter from starting. It goes on as a running one does: the node
	// takes its stamps until that version begins, and then says why it does not.
	policies := []*genesis.Policy{&g.Policy}
	for _, change := range chain.Changes() {
		policies = append(policies, change.PolicyUnder(g))
	}
	var refusal error
	for _, policy := range slices.Backward(policies) {
		gateway, err := scan.NewGateway(g.ID(), policy, keys[0], ticketSecret)
		if err == nil {
			return gateway, nil
		}
		refusal = cmp.Or(refusal, err)
	}
	return nil, refusal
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
