package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// portsApart leaves each node of a trial network room for its milter and its other ports.
const portsApart = 10

type initOptions struct {
	out                                 string
	local, port                         int
	epoch                               time.Duration
	popular, rare                       float64
	schemes                             []string
	quorum, hops, panels, committeeSize int
}

func newInit() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init --out DIR {CARD... | --local N}",
		Short: "Found a network from its peers', authorities' and sources' cards",
		Long: `Init writes a new network's genesis, its first roster, and a beacon share sealed to
each keeper's key. It needs no private key, and all that it writes is public. Peers
are numbered from 0 in the order of their cards.

Init deals the first beacon key itself, so whoever runs it could foresee the beacon
until a later roster names new keepers.

With --local it makes up all the keys instead, and writes folders that are ready to
run on this machine.`,
		Example: "  tallyfold init --out network cards/*.json\n  tallyfold init --out trial --local 16 --epoch 10s",
		RunE:    func(cmd *cobra.Command, cards []string) error { return o.run(cmd.OutOrStdout(), cards) },
	}
	requireString(cmd, &o.out, "out", "the folder to write, which must be empty or absent")
	flags := cmd.Flags()
	flags.DurationVar(&o.epoch, "epoch", 5*time.Minute, "the length of an epoch")
	flags.Float64Var(&o.popular, "popular", 0, "the share of honest peers from which an item must be listed (default 0.005, or 5/N below 1,000 peers)")
	flags.Float64Var(&o.rare, "rare", 0, "the share below which it must not be (default: two fifths of --popular)")
	flags.StringSliceVar(&o.schemes, "schemes", []string{"stamp"}, "the evidence to accept, the default first: stamp, claim, dkim")
	flags.IntVar(&o.quorum, "quorum", 0, "how many authorities must sign a roster (default: a majority)")
	flags.IntVar(&o.committeeSize, "committee-size", 0, "the members of a committee (default: about 2 log2 N)")
	flags.IntVar(&o.hops, "hops", 0, "the steps between two committees (default: the fewest that keep links near 100)")
	flags.IntVar(&o.panels, "panels", 0, "the lower juries that share the proofs (default: one for every 16 holders that a listing takes, in a large network)")
	flags.IntVar(&o.local, "local", 0, "make a trial network of this many nodes on loopback")
	flags.IntVar(&o.port, "port", 7400, "with --local, the first port; nodes are ten apart")
	cmd.MarkFlagsMutuallyExclusive("local", "quorum")
	return cmd
}

func (o initOptions) run(out io.Writer, cards []string) error {
	if entries, _ := os.ReadDir(o.out); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; found the network in a new folder", o.out)
	}
	switch {
	case (o.local > 0) == (len(cards) > 0):
		return errors.New("name the cards that `tallyfold keygen` made, or else use --local N")
	case o.local > 0:
		return o.foundLocal(out)
	}
	return o.foundFromCards(out, cards)
}

func (o initOptions) params(peers int) *genesis.Genesis {
	g := genesis.Defaults(peers, o.popular, o.rare)
	g.Start, g.Epoch, g.Schemes = time.Now().Truncate(time.Second), o.epoch, o.schemes
	if o.panels != 0 {
		g.Panels = o.panels
	}
	if o.hops != 0 {
		g.Hops = o.hops
	}
	if o.committeeSize != 0 {
		g.CommitteeSize = o.committeeSize
	}
	return g
}

func (o initOptions) foundLocal(out io.Writer) error {
	if o.port < 1 || o.port+portsApart*o.local > 1<<16 {
		return fmt.Errorf("%d nodes from --port %d run out of ports", o.local, o.port)
	}
	config := func(i int) home.Config {
		return home.Config{Listen: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i), API: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i+1)}
	}
	w, err := founding.New(rand.Reader, o.params(o.local), o.local, func(i int) string { return config(i).Listen })
	if err != nil {
		return err
	}
	if err := home.Found(o.out, w, config); err != nil {
		return err
	}
	describeNetwork(out, w.Genesis, w.Roster)
	fmt.Fprintf(out, "\nNext: for node in %s; do tallyfold run --dir $node 2>$node/log & done\n", filepath.Join(o.out, "node-*"))
	return nil
}

func (o initOptions) foundFromCards(out io.Writer, paths []string) error {
	cards := map[card.Role][]card.Card{}
	for _, path := range paths {
		c, err := disk.Load(path, card.MaxSize, card.Decode)
		if err != nil {
			return err
		}
		cards[c.Role] = append(cards[c.Role], c)
	}
	var members []roster.Member
	for i, c := range cards[card.Peer] {
		members = append(members, roster.Member{ID: roster.ID(i), Key: c.Key, Address: c.Address})
	}
	g := o.params(len(members))
	for _, c := range cards[card.Source] {
		g.Sources = append(g.Sources, c.Key)
	}
	for _, c := range cards[card.Authority] {
		g.Authorities = append(g.Authorities, c.Key)
	}
	if g.Quorum = o.quorum; o.quorum == 0 {
		g.Quorum = len(g.Authorities)/2 + 1
	}
	charter, err := founding.Draft(rand.Reader, *g, members)
	if err != nil {
		return err
	}
	if err := writeCharter(o.out, charter); err != nil {
		return err
	}
	describeNetwork(out, charter.Genesis, charter.Roster)
	fmt.Fprintf(out, "\nNext, %d of the authorities: tallyfold roster sign --dir AUTHORITY --network %s %s\n", g.Quorum, o.out, home.RosterPath(o.out, 1))
	fmt.Fprintf(out, "Then everyone: tallyfold install --dir DIR %s\n", o.out)
	return nil
}

func writeCharter(dir string, c *founding.Charter) error {
	for _, id := range c.Roster.Keepers {
		key, _ := c.Roster.Key(id)
		sealed, err := founding.Seal(rand.Reader, c.Shares(id)[0], key)
		if err != nil {
			return err
		}
		if err := disk.Write(sealedPath(dir, id), sealed, disk.Public); err != nil {
			return err
		}
	}
	return errors.Join(home.WriteGenesis(dir, c.Genesis), home.WriteRoster(dir, c.Roster))
}

func sealedPath(dir string, keeper roster.ID) string {
	return filepath.Join(dir, "sealed", fmt.Sprintf("%d.share", keeper))
}

func describeNetwork(out io.Writer, g *genesis.Genesis, r *roster.Roster) {
	fmt.Fprintf(out, "Network %x\n", g.ID())
	fmt.Fprintf(out, "  %d peers, committees of %d, %d beacon keepers, epochs of %v\n", r.Len(), g.CommitteeSize, len(r.Keepers), g.Epoch)
	fmt.Fprintf(out, "  popular from %.3g%% of honest peers, rare below %.3g%%: a listing takes %d holders\n",
		float64(g.PopularPPM)/1e4, float64(g.RarePPM)/1e4, g.Threshold(r.Len()))
	fmt.Fprintf(out, "  schemes %v; sources of stamps: %d; rosters need %d of %d authorities\n", g.Schemes, len(g.Sources), g.Quorum, len(g.Authorities))
}
