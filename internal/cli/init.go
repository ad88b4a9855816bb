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
	"tallyfold.org/tallyfold/internal/plaintext"
	"tallyfold.org/tallyfold/internal/rules"
)

// portsApart leaves each node of a trial network room for its milter and its other ports.
const portsApart = 10

// schemeChoice says what each scheme gives and costs.
const schemeChoice = `  claim  A member's own word counts, so every member's mail does, and nobody shares a secret.
         An item is popular once more members claim it than can be lying: 4 of 7, or 14 of 36.
         With fewer it is only reported, which scores 1 and refuses no mail.
  stamp  A delivery counts once a source, a mail gateway that the network names, has signed it.
         An item is popular from 4 holders among 1,000, if over a third of the sources stamped it, and at least two.
         Each gateway runs "tallyfold keygen --dir source --role source", and sends its card too.`

type initOptions struct {
	out         string
	local, port int
	epoch       time.Duration
	schemes     []string
	trust       genesis.Trust
	quorum      int
	sizes       roster.Choices
	window      windowOptions
}

func newInit() *cobra.Command {
	var o initOptions
	cmd := &cobra.Command{
		Use:   "init --out DIR {CARD... | --local N}",
		Short: "Found a network from its peers', authorities' and sources' cards",
		Long: `Init writes a new network's genesis and its first roster, for the authorities to
sign. It needs no private key, and all that it writes is public. Peers are numbered
from 0 in the order of their cards.

With --local it makes up all the keys instead, and writes folders that are ready to
run on this machine. For stamps it makes up three sources, or one if that is trusted.

The network accepts claims, and stamps too if any card is a source's.

` + schemeChoice,
		Example: "  tallyfold init --out network cards/*.json\n  tallyfold init --out trial --local 16 --epoch 10s",
		RunE:    func(cmd *cobra.Command, cards []string) error { return o.run(cmd.OutOrStdout(), cards) },
	}
	requireString(cmd, &o.out, "out", "the folder to write, which must be empty or absent")
	flags := cmd.Flags()
	flags.DurationVar(&o.epoch, "epoch", genesis.Defaults().Epoch, "the length of an epoch, at most 1h")
	sizeFlags(cmd, &o.sizes)
	windowFlags(cmd, &o.window, "the longest that fits")
	flags.StringSliceVar(&o.schemes, "schemes", nil, "the evidence to accept; a call that names none means the first (default: claim, or with sources stamp,claim)")
	// Among 1,000, any-claims makes an item popular from 4 holders and not 335, and one-source lets one gateway do for all. They are
	// off because four liars, or that one key, can then have any mail refused. Name them in a trial, or where one operator runs it all.
	// See journal/popular-and-reported.md.
	flags.TextVar(&o.trust, "trust", o.trust, trustUsage)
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

func (o initOptions) params(hasSources bool) *genesis.Genesis {
	g := &genesis.Genesis{Start: time.Now().Truncate(time.Second), Epoch: o.epoch}
	switch {
	case o.schemes != nil:
		g.Schemes = o.schemes
	case hasSources:
		g.Schemes = []string{"stamp", "claim"}
	default:
		g.Schemes = []string{"claim"}
	}
	g.TrustOnly(o.trust)
	g.Protocol = rules.HandoverProtocol // So that verify allows no jury the time that earlier protocols did.
	return g
}

func (o initOptions) foundLocal(out io.Writer) error {
	if o.port < 1 || o.port+portsApart*o.local > 1<<16 {
		return fmt.Errorf("%d nodes from --port %d run out of ports", o.local, o.port)
	}
	config := func(i int) home.Config {
		return home.Config{Listen: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i), API: fmt.Sprintf("127.0.0.1:%d", o.port+portsApart*i+1)}
	}
	o.sizes.Trial = true
	sizes, err := o.foundingSizes(o.local)
	if err != nil {
		return err
	}
	w, err := founding.New(rand.Reader, o.params(o.trust&genesis.OneSource != 0), sizes, o.local, func(i int) string { return config(i).Listen })
	if err != nil {
		return err
	}
	if err := home.Found(o.out, w, config); err != nil {
		return err
	}
	describeNetwork(out, w.Genesis, w.Roster)
	fmt.Fprintf(out, "\nNext: for node in %s; do tallyfold run --dir $node 2>$node/log & done\n", filepath.Join(o.out, "node-*"))
	if slices.Contains(w.Genesis.Schemes, "stamp") {
		fmt.Fprintf(out, "To stamp mail, give each milter a source: tallyfold milter --dir %s --source %s\n", home.NodeDir(o.out, 0), home.SourceDir(o.out))
	}
	return nil
}

func (o initOptions) foundFromCards(out io.Writer, paths []string) error {
	cards := map[card.Role][]card.Card{}
	for _, path := range paths {
		inFile, err := disk.Load(path, maxCardsSize, decodeCards)
		if err != nil {
			return err
		}
		for _, c := range inFile {
			cards[c.Role] = append(cards[c.Role], c)
		}
	}
	var members []roster.Member
	for i, c := range cards[card.Peer] {
		members = append(members, c.Member(roster.ID(i)))
	}
	g := o.params(len(cards[card.Source]) > 0)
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
	sizes, err := o.foundingSizes(len(members))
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
	if len(services) >= change.Quorum(&g.Policy) {
		if err := remote.WriteDirectory(o.out, services); err != nil {
			return err
		}
	}
	return describeCharter(out, o.out, charter.Genesis, charter.Roster)
}

// decodeCards reads a file with one card, or with a founder's two.
func decodeCards(data []byte) ([]card.Card, error) {
	c, err := card.Decode(data)
	if err == nil || !bytes.Contains(plaintext.Decode(data), []byte("\n{")) {
		return []card.Card{c}, err
	}
	return card.DecodeAll(data)
}
