package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// defaultPort is where a peer accepts links unless told otherwise.
const defaultPort = "7400"

type joinOptions struct {
	dir, address string
	config       home.Config
	noRun        bool
}

func newJoin() *cobra.Command {
	var o joinOptions
	cmd := &cobra.Command{
		Use:   "join INVITATION",
		Short: "Join a network as a peer, and run the node",
		Long: `Join makes a key, has the authorities check that they can reach this machine, applies,
and waits for the roster version that admits it. Then it runs the node.

It can be stopped and given again at any time. A founding peer, which is on the
first roster, gives the link that init printed in place of an invitation.`,
		Args: cobra.ExactArgs(1),
	}
	log := newLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := o.join(cmd.Context(), cmd.OutOrStdout(), args[0]); err != nil || o.noRun {
			return err
		}
		return node.Run(cmd.Context(), o.dir, node.Options{Log: log.logger(cmd.ErrOrStderr())})
	}
	flags := cmd.Flags()
	flags.StringVar(&o.dir, "dir", "node", "the node's folder, which is made if need be")
	flags.StringVar(&o.address, "address", "", "where other peers reach this one (default: port "+defaultPort+" of the address that the authorities see)")
	flags.StringVar(&o.config.Listen, "listen", "", "where the node accepts links (default: the address's port, on every interface)")
	flags.StringVar(&o.config.API, "api", "", "where the node serves its HTTP API (default "+home.DefaultAPI+")")
	flags.BoolVar(&o.noRun, "no-run", false, "stop once admitted, and leave the node to a service manager")
	return cmd
}

func (o joinOptions) join(ctx context.Context, out io.Writer, text string) error {
	link, err := change.ParseLink(text)
	if err != nil {
		return err
	}
	keys, err := keysOrNew(out, o.dir)
	if err != nil {
		return err
	}
	folder, err := remote.Install(ctx, o.dir, keys[0], link)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Found network %x.\n", link.Network)

	// A link alone admits nobody, so then any roster will do.
	petition := remote.Petition{Key: keys[0], Granted: func(*roster.Roster) bool { return true }, Progress: progressTo(out)}
	if folder.Roster(0) == nil {
		fmt.Fprintln(out, "Waiting for the authorities to sign the first roster.")
		if err := folder.Ask(ctx, petition); err != nil {
			return err
		}
	}
	if _, enrolled := findAny(folder.Roster(0), keys); !enrolled {
		if link.Invitation == nil {
			return fmt.Errorf("no key in %s is on the roster, and that link is not an invitation; ask one of the authorities for one", o.dir)
		}
		if err := o.apply(ctx, out, folder, keys[0], link.Invitation); err != nil {
			return err
		}
	}
	if err := o.saveFlags(); err != nil {
		return err
	}
	o.welcome(out, folder, keys)
	return nil
}

// saveFlags puts --listen and --api in the settings of a peer that had no need to apply, such as a founder.
func (o joinOptions) saveFlags() error {
	if o.config.Listen == "" && o.config.API == "" {
		return nil
	}
	config, err := home.ReadConfig(o.dir)
	if err != nil {
		return err
	}
	config.Listen = cmp.Or(o.config.Listen, config.Listen)
	config.API = cmp.Or(o.config.API, config.API)
	return home.WriteConfig(o.dir, config)
}

func keysOrNew(out io.Writer, dir string) ([]*sig.PrivateKey, error) {
	if entries, _ := os.ReadDir(filepath.Join(dir, "keys")); len(entries) > 0 {
		return home.ReadKeys(dir)
	}
	key, err := sig.Generate(rand.Reader)
	if err == nil {
		err = home.WriteKey(dir, key)
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(out, "Made key %v, in %s. Keep that secret.\n", key.Public(), home.KeyPath(dir, key.Public()))
	return []*sig.PrivateKey{key}, nil
}

func findAny(r *roster.Roster, keys []*sig.PrivateKey) (roster.ID, bool) {
	for _, key := range keys {
		if id, ok := r.Find(key.Public()); ok {
			return id, true
		}
	}
	return 0, false
}

func progressTo(out io.Writer) func(string) {
	return func(words string) { fmt.Fprintf(out, "%s  authorities, %s\n", time.Now().Format(time.TimeOnly), words) }
}

// apply answers the authorities' probes, in the node's place, until they have admitted it.
func (o joinOptions) apply(ctx context.Context, out io.Writer, folder *remote.Folder, key *sig.PrivateKey, invitation *change.Invitation) error {
	c, config, err := o.settle(ctx, folder, key)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("%w; free that address, or name another with --listen", err)
	}
	defer listener.Close()
	go remote.AnswerProbes(listener, key)

	fmt.Fprintf(out, "Applying as %s. Leave this running until the authorities have voted.\n", c.Address)
	request := invitation.Apply(folder.Network, c)
	return folder.Ask(ctx, remote.Petition{Key: key, Request: &request, Progress: progressTo(out), Granted: func(r *roster.Roster) bool {
		_, enrolled := r.Find(key.Public())
		return enrolled
	}})
}

// settle writes the node's card and settings. What a flag does not give comes from an earlier try, or else is the default.
func (o joinOptions) settle(ctx context.Context, folder *remote.Folder, key *sig.PrivateKey) (c card.Card, config home.Config, err error) {
	cardPath := filepath.Join(o.dir, "card.json")
	earlier, _ := disk.Load(cardPath, card.MaxSize, card.Decode) // A new folder has none.
	address := cmp.Or(o.address, earlier.Address)
	if address == "" {
		host, err := folder.SeenAs(ctx, key)
		if err != nil {
			return c, config, fmt.Errorf("%w; say where other peers reach this one with --address HOST:PORT", err)
		}
		address = net.JoinHostPort(host, defaultPort)
	}
	if c, err = card.New(key, card.Peer, address); err != nil {
		return c, config, err
	}
	if config, err = home.ReadConfig(o.dir); err != nil && !errors.Is(err, os.ErrNotExist) {
		return c, config, err
	}
	config.Listen = cmp.Or(o.config.Listen, listenAfterMove(config.Listen, earlier.Address, address))
	config.API = cmp.Or(o.config.API, config.API, home.DefaultAPI)
	return c, config, errors.Join(home.WriteConfig(o.dir, config), disk.Write(cardPath, c.Encode(), disk.Public))
}

// listenAfterMove returns where a node should listen when its address changes. Its port follows the address's, unless the operator set it apart.
func listenAfterMove(listen, from, to string) string {
	if listen == "" || listen == everyInterface(from) {
		return everyInterface(to)
	}
	return listen
}

func everyInterface(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

func (o joinOptions) welcome(out io.Writer, folder *remote.Folder, keys []*sig.PrivateKey) {
	r := folder.Roster(0)
	id, _ := findAny(r, keys)
	for r.Version > 1 && id < folder.Roster(r.Version-1).NextID {
		r = folder.Roster(r.Version - 1)
	}
	fmt.Fprintf(out, "This is peer %d of %d. It counts from %s.\n", id, folder.Roster(0).Len(), describeStart(folder, r))
	if o.noRun {
		fmt.Fprintf(out, "Next, start it, and keep it running: %s\n", howToStart(o.dir))
	} else {
		fmt.Fprintf(out, "It is starting now. Keep it running; to start it again: %s\n", howToStart(o.dir))
	}
	fmt.Fprintf(out, "Once it counts, check it with `tallyfold doctor --dir %s`, and connect your mail: see `tallyfold milter --help`.\n", o.dir)
}

func describeStart(folder *remote.Folder, r *roster.Roster) string {
	return fmt.Sprintf("epoch %d, at %s", r.FromEpoch, folder.Genesis.StartOf(r.FromEpoch).UTC().Format(time.RFC3339))
}
