package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

type keygenOptions struct {
	dir, role, address, ticketSecret string
	authority, authorityDir          string
	config                           home.Config
	rotate                           bool
}

func newKeygen() *cobra.Command {
	var o keygenOptions
	cmd := &cobra.Command{
		Use:   "keygen --dir DIR [--role authority | --role source] [--address HOST:PORT] [--authority HOST:PORT]",
		Short: "Make a private key, and the public card that introduces it",
		Long: `Keygen makes a private key in DIR/keys, where it stays, and a public card in
DIR/card.json. Send the card to whoever founds the network or drafts its next
roster. For a new peer it also writes DIR/node.toml, and for an authority with an
address, which will run as a service, DIR/authority.toml.

A founder who runs both a peer and an authority makes both keys at once, with
--authority, and sends one file: DIR/founder.json.

A source also gets DIR/ticket.secret, which all of a network's sources must share. The
first makes it, and passes it in private to the others, who name it with --ticket-secret.`,
		Example: "  tallyfold keygen --dir node --address mx.example.org:7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.authority != "" {
				return o.runForFounder(cmd.OutOrStdout())
			}
			return o.run(cmd.OutOrStdout())
		},
	}
	requireString(cmd, &o.dir, "dir", "the folder to keep the key in")
	flags := cmd.Flags()
	flags.StringVar(&o.role, "role", string(card.Peer), "what the key is for: peer, authority (signs rosters) or source (signs stamps)")
	flags.StringVar(&o.address, "address", "", "where others reach this peer, or this authority's service")
	flags.StringVar(&o.authority, "authority", "", "also make an authority, whose service others reach at this `address`")
	flags.StringVar(&o.authorityDir, "authority-dir", "authority", "the folder to keep that authority's key in")
	flags.StringVar(&o.config.Listen, "listen", "", "where the node accepts links (default: the address's port, on every interface)")
	flags.StringVar(&o.config.API, "api", home.DefaultAPI, "where the node serves its HTTP API")
	flags.BoolVar(&o.rotate, "rotate", false, "add a key beside a peer's present one, for a later roster to change to")
	flags.StringVar(&o.ticketSecret, "ticket-secret", "", "for a source, the ticket.secret `file` of another (default: make a new one)")
	completeWith(cmd, "role", string(card.Peer), string(card.Authority), string(card.Source))
	return cmd
}

func (o keygenOptions) run(out io.Writer) error {
	if err := o.check(); err != nil {
		return err
	}
	c, err := o.generate(out)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Made %s key %v.\nKeep %s secret, and send %s.\n", c.Role, c.Key, home.KeyPath(o.dir, c.Key), cardPath(o.dir))
	if c.Role == card.Source {
		fmt.Fprintf(out, "Show %s to the network's other sources, and to nobody else.\n", home.TicketSecretPath(o.dir))
	}
	return nil
}

// runForFounder makes a peer and an authority. It checks both first, so that a mistake leaves no half of the pair.
func (o keygenOptions) runForFounder(out io.Writer) error {
	authority := keygenOptions{dir: o.authorityDir, role: string(card.Authority), address: o.authority}
	switch {
	case o.rotate || card.Role(o.role) != card.Peer:
		return errors.New("--authority goes with a new peer; for an authority alone, use --role authority --address")
	case filepath.Clean(o.dir) == filepath.Clean(authority.dir):
		return errors.New("the authority needs a folder of its own; name one with --authority-dir")
	case o.address == authority.address:
		return errors.New("the authority needs a port of its own, such as 7500")
	}
	if err := cmp.Or(o.check(), authority.check(), card.CheckAddress(o.address), card.CheckAddress(authority.address)); err != nil {
		return err
	}
	var cards []card.Card
	for _, each := range []keygenOptions{o, authority} {
		c, err := each.generate(out)
		if err != nil {
			return err
		}
		cards = append(cards, c)
		fmt.Fprintf(out, "Made %s key %v.\nKeep %s secret.\n", c.Role, c.Key, home.KeyPath(each.dir, c.Key))
	}
	path := filepath.Join(o.dir, "founder.json")
	if err := disk.Write(path, card.EncodeAll(cards), disk.Public); err != nil {
		return err
	}
	fmt.Fprintf(out, "Send %s, which has both cards, to whoever runs `tallyfold init`.\n", path)
	return nil
}

func (o keygenOptions) check() error {
	role := card.Role(o.role)
	switch _, err := home.ReadKeys(o.dir); {
	case o.rotate && role != card.Peer:
		return errors.New("only a peer can change its key; for another role, make a new folder, and have a roster version name its card")
	case o.rotate && err != nil:
		return err
	case !o.rotate && err == nil:
		return fmt.Errorf("%s already has a key; use --rotate to add a new one", o.dir)
	case o.ticketSecret != "" && role != card.Source:
		return errors.New("only a source has a ticket secret; add --role source")
	case role == card.Peer && o.address == "":
		return errors.New("a peer needs --address, the host and port where other peers reach it")
	}
	return nil
}

// generate writes a new key, its card and its settings.
func (o keygenOptions) generate(out io.Writer) (c card.Card, err error) {
	role := card.Role(o.role)
	key, err := sig.Generate(rand.Reader)
	if err != nil {
		return c, err
	}
	c, err = card.New(key, role, o.address)
	if err != nil {
		return c, err
	}
	if err := disk.MakeOwnDir(o.dir); err != nil {
		return c, err
	}
	write := home.WriteKey
	if role == card.Peer && !o.rotate {
		write = home.WriteFirstKey
		if err := o.settleNode(out); err != nil {
			return c, err
		}
	}
	if role == card.Authority && o.address != "" {
		if err := o.settleAuthority(out, c.Key); err != nil {
			return c, err
		}
	}
	if role == card.Source {
		secret, err := o.keepTicketSecret()
		if err != nil {
			return c, err
		}
		c = card.NewSource(key, secret)
	}
	if err := write(o.dir, key); err != nil {
		return c, err
	}
	return c, disk.Write(cardPath(o.dir), c.Encode(), disk.Public)
}

// settleNode writes a new peer's settings, unless the folder has some. A follower's become a member's.
// A node that is alone stays so, until its network has been founded.
func (o keygenOptions) settleNode(out io.Writer) error {
	o.config.Listen = cmp.Or(o.config.Listen, everyInterface(o.address))
	kept, err := home.ReadConfig(o.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return home.WriteConfig(o.dir, o.config)
	}
	if err == nil && (kept.Follower || kept.Alone) {
		kept.Follower, kept.Listen = false, o.config.Listen
		err = home.WriteConfig(o.dir, kept)
	}
	if err == nil {
		fmt.Fprintf(out, "Kept the settings in %s, by which the node listens on %s.\n", filepath.Join(o.dir, "node.toml"), kept.Listen)
	}
	return err
}

// settleAuthority writes a new service's settings, unless the folder has some.
func (o keygenOptions) settleAuthority(out io.Writer, key sig.PublicKey) error {
	kept, err := service.ReadConfig(o.dir)
	if errors.Is(err, fs.ErrNotExist) {
		config := service.DefaultConfig()
		config.Address, config.Listen = o.address, cmp.Or(o.config.Listen, everyInterface(o.address))
		return service.WriteConfigFor(o.dir, config, key)
	}
	if err == nil && kept.Address != o.address {
		err = fmt.Errorf("%s has the address %s; give that with --address, or change it there", filepath.Join(o.dir, "authority.toml"), kept.Address)
	}
	if err == nil {
		fmt.Fprintf(out, "Kept the settings in %s.\n", filepath.Join(o.dir, "authority.toml"))
	}
	return err
}

// keepTicketSecret gives a new source the secret that it was named, or else a new one.
func (o keygenOptions) keepTicketSecret() (secret [32]byte, err error) {
	if o.ticketSecret == "" {
		_, err = rand.Read(secret[:])
	} else {
		secret, err = home.LoadTicketSecret(o.ticketSecret)
	}
	if err != nil {
		return secret, err
	}
	return secret, home.WriteTicketSecret(o.dir, secret)
}

// requireString adds a flag that must be given.
func requireString(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}
