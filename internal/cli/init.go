package cli

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// portsApart leaves each node of a trial network room for its milter and its other ports.
const portsApart = 10

// schemeChoice says what each scheme gives and costs.
const schemeChoice = `  stamp  A delivery counts once a source, a mail gateway that the network trusts, has signed it.
         Lying members cannot list a message that was not delivered.
         But any source can list anything, and mail that passes no source is not counted.
         Each gateway runs "tallyfold keygen --dir source --role source", and sends its card too.
  claim  A member's own word counts, so nobody needs to be trusted with a key.
         But as many liars as a listing takes, 4 among 1,000, can list anything: a listing is only advice.
         Choose it with --schemes claim.`

type initOptions struct {
	out         string
	local, port int
	epoch       time.Duration
	schemes     []string
	quorum      int
	sizes       roster.Choices
}

func newInit() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init --out DIR {CARD... | --local N}",
		Short: "Found a network from its peers', authorities' and sources' cards",
		Long: `Init writes a new network's genesis and its first roster, for the authorities to
sign. It needs no private key, and all that it writes is public. Peers are numbered
from 0 in the order of their cards.

With --local it makes up all the keys instead, a source's too, and writes folders that
are ready to run on this machine.

The network accepts stamps, unless --schemes says otherwise.

` + schemeChoice,
		Example: "  tallyfold init --out network cards/*.json\n  tallyfold init --out trial --local 16 --epoch 10s",
		RunE:    func(cmd *cobra.Command, cards []string) error { return o.run(cmd.OutOrStdout(), cards) },
	}
	requireString(cmd, &o.out, "out", "the folder to write, which must be empty or absent")
	flags := cmd.Flags()
	flags.DurationVar(&o.epoch, "epoch", genesis.Defaults().Epoch, "the length of an epoch, at most 1h")
	sizeFlags(cmd, &o.sizes)
	// With claims every member's mail counts, and no gateway need be trusted; that gain has no figure. They are off because
	// four liars can then list anything: over 11,000 items in one run. Name them for a trial, or where a listing is only
	// advice. See journal/bugs/claims-were-the-default.md.
	flags.StringSliceVar(&o.schemes, "schemes", []string{"stamp"}, "the evidence to accept: stamp, claim or both; a call that names none means the first")
	flags.IntVar(&o.quorum, "quorum", 0, "how many authorities must sign a roster (default: 2 of 3, 3 of 4, 4 of 5 or 6, 5 of 7, and so on)")
	flags.IntVar(&o.local, "local", 0, "make a trial network of this many nodes on loopback")
	flags.IntVar(&o.port, "port", 7400, "with --local, the first port; nodes are ten apart")
	cmd.MarkFlagsMutuallyExclusive("local", "quorum")
	return cmd
}

func (o initOptions) run(out io.Writer, cards []string) error {
	if entries, _ := os.ReadDir(o.out); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; found the network in a new folder", o.out)
	}
	if err := service.CheckEpoch(o.epoch); err != nil {
		return fmt.Errorf("--epoch: %w", err)
	}
	switch {
	case (o.local > 0) == (len(cards) > 0):
		return errors.New("name the cards that `tallyfold keygen` made, or else use --local N")
	case o.local > 0:
		return o.foundLocal(out)
	}
	return o.foundFromCards(out, cards)
}

func (o initOptions) params() *genesis.Genesis {
	return &genesis.Genesis{Start: time.Now().Truncate(time.Second), Epoch: o.epoch, Policy: genesis.Policy{Schemes: o.schemes}}
}

func (o initOptions) foundLocal(out io.Writer) error {
	if o.port < 1 || o.port+portsApart*o.local > 1<<16 {
		return fmt.Errorf("%d nodes from --port %d run out of ports", o.local, o.port)
	}
	config := func(i int) home.Config {
		return home.Config{Listen: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i), API: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i+1)}
	}
	sizes, err := o.sizes.Sizes(o.local)
	if err != nil {
		return err
	}
	w, err := founding.New(rand.Reader, o.params(), sizes, o.local, func(i int) string { return config(i).Listen })
	if err != nil {
		return err
	}
	if err := home.Found(o.out, w, config); err != nil {
		return err
	}
	describeNetwork(out, w.Genesis, w.Roster)
	fmt.Fprintf(out, "\nNext: for node in %s; do tallyfold run --dir $node 2>$node/log & done\n", filepath.Join(o.out, "node-*"))
	if slices.Contains(o.schemes, "stamp") {
		fmt.Fprintf(out, "Mail counts once it is stamped: tallyfold milter --dir %s --source %s\n", home.NodeDir(o.out, 0), home.SourceDir(o.out))
	}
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
		members = append(members, c.Member(roster.ID(i)))
	}
	g := o.params()
	for _, c := range cards[card.Source] {
		if !bytes.Equal(c.Tickets, cards[card.Source][0].Tickets) {
			return errors.New("the sources have different ticket secrets; one keeps its own, and the others make new keys with `tallyfold keygen --role source --ticket-secret FILE`")
		}
		g.Sources = append(g.Sources, c.Key)
	}
	if slices.Contains(g.Schemes, "stamp") && len(g.Sources) == 0 {
		return fmt.Errorf("a network of stamps needs a source, and none of these cards is a source's. Choose what counts as evidence:\n\n%s", schemeChoice)
	}
	var services []remote.Contact
	for _, c := range cards[card.Authority] {
		g.Authorities = append(g.Authorities, c.Key)
		if c.Address != "" {
			services = append(services, remote.Contact{Key: c.Key, Address: c.Address})
		}
	}
	if g.Quorum = o.quorum; o.quorum == 0 {
		g.Quorum = agree.Quorum(len(g.Authorities))
	}
	sizes, err := o.sizes.Sizes(len(members))
	if err != nil {
		return err
	}
	charter, err := founding.Draft(*g, sizes, members)
	if err != nil {
		return err
	}
	if err := checkQuorum(nil, &g.Policy); err != nil {
		return err
	}
	if err := writeDraft(home.RosterPath(o.out, 1), charter.Roster, nil, cards[card.Peer]); err != nil {
		return err
	}
	if err := home.WriteGenesis(o.out, charter.Genesis); err != nil {
		return err
	}
	describeNetwork(out, charter.Genesis, charter.Roster)
	if len(services) >= change.Quorum(&g.Policy) {
		return o.leaveToServices(out, charter.Genesis, services)
	}
	fmt.Fprintf(out, "\nNext, %d of the authorities, until it is signed: tallyfold roster sign --dir AUTHORITY --network %s %s\n", g.Quorum, o.out, home.RosterPath(o.out, 1))
	fmt.Fprintf(out, "Then everyone: tallyfold install --dir DIR %s\n", o.out)
	return nil
}

func (o initOptions) leaveToServices(out io.Writer, g *genesis.Genesis, services []remote.Contact) error {
	if err := remote.WriteDirectory(o.out, services); err != nil {
		return err
	}
	link := change.Link{Network: g.ID()}
	for _, c := range services {
		link.Addresses = append(link.Addresses, c.Address)
	}
	fmt.Fprintf(out, "\nNext, each authority, with a copy of %s: tallyfold authority run --network %[1]s\n", o.out)
	fmt.Fprintf(out, "And each peer: tallyfold join %v\n", link)
	return nil
}

func describeNetwork(out io.Writer, g *genesis.Genesis, r *roster.Roster) {
	fmt.Fprintf(out, "Network %x\n", g.ID())
	describeSizes(out, r)
	p := r.PolicyUnder(g)
	fmt.Fprintf(out, "  epochs of %v; schemes %v; sources of stamps: %d; rosters need %d of %d authorities\n", g.Epoch, p.Schemes, len(p.ActiveSources()), p.Quorum, len(p.Authorities))
	if slices.Contains(p.Schemes, "claim") {
		fmt.Fprintf(out, "  any %d members can list any claim, so such a listing is only advice\n", r.Sizes.Need)
	}
}
