package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/samber/lo"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// The milter's usual ports.
const milterPort, scanPort = "7402", "7403"

// startPatience is how long a node that is alone may take to answer.
const startPatience = 30 * time.Second

type setupOptions struct {
	dir, api     string
	listen, scan string
	hosts        []string
	noRun        bool
}

func newSetup() *cobra.Command {
	var o setupOptions
	cmd := &cobra.Command{
		Use:   "setup --alone",
		Short: "Set up a node and its milter for one site, with no network, and start them",
		Long: `Setup gives one site a working node and milter. They score mail that many of the site's recipients get,
and mail that its users, traps or operator report. Nothing leaves the site.

With the package and sudo, it starts both as systemd services, and returns. Anywhere else it runs
both in the foreground, until SIGINT or SIGTERM. It can be given again at any time, and keeps what the node has learnt.

So does joining a network later: give "tallyfold join" or "follow" the same --dir. After "tallyfold leave", give this again.`,
		Example: "  sudo tallyfold setup --alone\n  sudo tallyfold setup --alone --hosts 10.0.0.0/29",
		Args:    cobra.NoArgs,
	}
	logging, flags := newLogFlags(cmd), cmd.Flags()
	alone := flags.Bool("alone", false, "run with no network (required)")
	flags.StringVar(&o.dir, "dir", "", "the node's folder, which is made if need be (default: "+packagedDir+" for the package's services, or else node)")
	flags.StringSliceVar(&o.hosts, "hosts", nil, "the `networks` of the site's other mail hosts, which may then use the milter")
	flags.StringVar(&o.api, "api", "", "where the node serves its HTTP API and status page (default "+home.DefaultAPI+")")
	flags.StringVar(&o.listen, "listen", "", "the `address` at which Postfix connects (default: port "+milterPort+", on loopback unless there are --hosts)")
	flags.StringVar(&o.scan, "scan", "", "the `address` of the scan port, for filters and reports (default: port "+scanPort+", likewise)")
	flags.BoolVar(&o.noRun, "no-run", false, "only write the settings, and say how to start both")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*alone {
			return errors.New("say `tallyfold setup --alone`; to begin in a network, see `tallyfold join --help`")
		}
		return o.run(cmd.Context(), cmd.OutOrStdout(), logging.open(cmd))
	}
	return cmd
}

func (o setupOptions) run(ctx context.Context, out io.Writer, log *slog.Logger) error {
	if o.dir == "" && hasServices() && os.Geteuid() != 0 {
		return errors.New("give this with sudo, to start the package's services; or name a folder of your own with --dir")
	}
	o.dir = cmp.Or(o.dir, lo.Ternary(hasServices(), packagedDir, "node"))
	if err := o.checkPorts(); err != nil {
		return err
	}
	config, err := o.writeFolder()
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "The node's folder is %s.\n", o.dir)
	packaged := hasServices() && filepath.Clean(o.dir) == packagedDir
	if packaged {
		if o.listen, err = o.writeMilterDefaults(milterDefaults); err != nil {
			return err
		}
	}
	switch {
	case o.noRun && packaged:
		fmt.Fprintln(out, "Next: systemctl enable --now tallyfold tallyfold-milter")
	case o.noRun:
		fmt.Fprintf(out, "Next, keep both of these running:\n  tallyfold run --dir %s\n  tallyfold milter --dir %[1]s %s\n", o.dir, strings.Join(o.milterFlags(), " "))
	case packaged:
		if err := startServices(ctx); err != nil {
			return err
		}
		return o.announce(ctx, out, config)
	default:
		return o.runBoth(ctx, out, log, config)
	}
	return nil
}

func (o setupOptions) milterAt(given, port string) string {
	return cmp.Or(given, lo.Ternary(len(o.hosts) > 0, ":", "127.0.0.1:")+port)
}

func (o setupOptions) milterFlags() []string {
	flags := []string{"--listen", o.milterAt(o.listen, milterPort), "--scan", o.milterAt(o.scan, scanPort)}
	if len(o.hosts) > 0 {
		flags = append(flags, "--allow-from", strings.Join(o.hosts, ","))
	}
	return flags
}

// checkPorts comes before anything is written, since a service would fail only later.
func (o setupOptions) checkPorts() error {
	networks, err := access.ParseNetworks(o.hosts)
	if err != nil {
		return fmt.Errorf("--hosts: %w", err)
	}
	if slices.ContainsFunc(networks, func(p netip.Prefix) bool { return p.Bits() == 0 }) {
		return errors.New("--hosts: that is everybody, who could then have any mail marked; name only your mail hosts")
	}
	for _, port := range [][2]string{{"--listen", o.milterAt(o.listen, milterPort)}, {"--scan", o.milterAt(o.scan, scanPort)}} {
		if err := access.CheckAddress(port[1]); err != nil {
			return fmt.Errorf("%s: %w", port[0], err)
		}
		if access.Exposed(port[1]) && len(o.hosts) == 0 {
			return fmt.Errorf("%s %s is beyond loopback; name the mail hosts that may use it with --hosts", port[0], port[1])
		}
	}
	return nil
}

// checkHasLeft lets a node go on alone once its network needs it no more.
func checkHasLeft(dir string, config home.Config) error {
	const inNetwork = "%s is a member's or a follower's folder, and that node scores by this site's own evidence too; to go on alone, first %s"
	if config.Follower {
		lock, err := home.Lock(dir)
		if err != nil {
			return fmt.Errorf(inNetwork, dir, "stop it")
		}
		return lock.Close()
	}
	if !home.HasKey(dir) {
		return nil
	}
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return err
	}
	g, chain, err := home.ReadChain(dir)
	if err != nil { // It may be a founder's.
		return fmt.Errorf(inNetwork, dir, "destroy its key")
	}
	for _, r := range slices.Backward(chain.Versions()) {
		if _, enrolled := findAny(r, keys); enrolled {
			return fmt.Errorf(inNetwork, dir, "give `tallyfold leave`, and wait for the time that it prints")
		}
		if time.Now().After(g.StartOf(r.FromEpoch + epochsAfterLeaving)) {
			break
		}
	}
	return nil
}

// writeFolder keeps the settings of a node that is there already.
func (o setupOptions) writeFolder() (home.Config, error) {
	config, err := home.ReadConfig(o.dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if _, err := home.ReadGenesis(o.dir); err == nil {
			return config, fmt.Errorf("%s belongs to a network; name a new folder with --dir", o.dir)
		}
	case err != nil:
		return config, err
	case !config.Alone:
		if err := checkHasLeft(o.dir, config); err != nil {
			return config, err
		}
	case o.api == "":
		return config, nil
	}
	config.Alone, config.Follower, config.API = true, false, cmp.Or(o.api, config.API, home.DefaultAPI)
	config.Local = config.Local.OrDefault()
	if err := disk.MakeOwnDir(o.dir); err != nil {
		return config, err
	}
	return config, home.WriteConfig(o.dir, config)
}

// runBoth ends when either program does.
func (o setupOptions) runBoth(ctx context.Context, out io.Writer, log *slog.Logger, config home.Config) error {
	milter := milterOptions{
		dir: o.dir, listen: o.milterAt(o.listen, milterPort), scanPort: o.milterAt(o.scan, scanPort),
		allowFrom: o.hosts, timeout: milterTimeout, config: headerOnly,
	}
	running, ctx := errgroup.WithContext(ctx)
	// The node outlasts the milter, which has mail in hand.
	nodeRuns, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	running.Go(func() error { return node.Run(nodeRuns, o.dir, node.Options{Log: log}) })
	running.Go(func() error {
		defer stopNode()
		return milter.run(ctx, log.With("program", "milter"))
	})
	running.Go(func() error {
		if err := o.announce(ctx, out, config); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return running.Wait()
}

// announce first waits until both programs answer.
func (o setupOptions) announce(ctx context.Context, out io.Writer, config home.Config) error {
	api, err := endpoint{}.in(o.dir, config).connect(nil)
	if err != nil {
		return err
	}
	if err := cmp.Or(awaitReady(ctx, api, startPatience), awaitPort(ctx, o.milterAt(o.listen, milterPort))); err != nil {
		return err
	}
	fmt.Fprintf(out, "The node and the milter are running. The status page is http://%s/\n", config.LocalAPI())
	fmt.Fprintln(out, "Next: sudo tallyfold connect postfix")
	return nil
}
