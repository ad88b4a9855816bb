package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

type draftOptions struct {
	api                      endpoint
	dir, out                 string
	join, leave, move, rekey []string
	sizes                    roster.Choices
	window                   windowOptions
	policy                   policyOptions
	within                   time.Duration
}

func newRosterDraft() *cobra.Command {
	var o draftOptions
	cmd := &cobra.Command{
		Use:   "draft --dir DIR --out FILE",
		Short: "Draft the next version",
		Long: `Draft writes the version after the latest, for the authorities to seed and sign, and
beside it FILE.cards, the cards of any new keys. Each of --join, --leave, --move and
--rekey may be repeated. With none, the version only brings a new seed.

Its sizes follow from its number of peers. So do its thresholds, unless an earlier
version chose its own; --popular 0 goes back to the default.

Draft first asks a node for versions that DIR lacks, but works when none is running.`,
		Example: "  tallyfold roster draft --dir authority --out 2.roster --join card.json --leave 17 --move 4=mx2.example.org:7400",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	requireString(cmd, &o.dir, "dir", "any folder of the network: a node's or an authority's")
	requireString(cmd, &o.out, "out", "the file to write")
	apiFlag(cmd, &o.api)
	flags := cmd.Flags()
	flags.StringArrayVar(&o.join, "join", nil, "add the peer with this `CARD`")
	flags.StringArrayVar(&o.leave, "leave", nil, "remove the peer with this `ID`")
	flags.StringArrayVar(&o.move, "move", nil, "give a peer a new address, as `ID=HOST:PORT`")
	flags.StringArrayVar(&o.rekey, "rekey", nil, "give a peer the key and address on a new card, as `ID=CARD`")
	policyFlags(cmd, &o.policy)
	sizeFlags(cmd, &o.sizes)
	windowFlags(cmd, &o.window, "the latest version's")
	withinFlag(cmd, &o.within)
	return cmd
}

// draft is a version in the making, with the cards that its changes have taken.
type draft struct {
	*roster.Draft
	cards []card.Card
	moved []roster.ID
}

func (o draftOptions) run(cmd *cobra.Command) error {
	out := cmd.OutOrStdout()
	o.api = o.api.orFolders(cmd, o.dir)
	if err := o.catchUp(cmd.Context(), out); err != nil {
		return err
	}
	g, chain, err := home.ReadChain(o.dir)
	if err != nil {
		return err
	}
	latest := chain.Latest()
	d := &draft{Draft: latest.Next(firstEpoch(g, latest, o.within))}
	if err := o.edit(d); err != nil {
		return err
	}
	if o.policy.trust == "" && !chain.NamesTrust(latest.Version) {
		return fmt.Errorf("this network has never named its trust, so upgraded nodes do not start; add --trust %v", latest.PolicyUnder(g).LeastTrust())
	}
	if err := o.policy.apply(g, d.Draft); err != nil {
		return err
	}
	if !cmd.Flags().Changed("popular") {
		o.sizes.Popular = d.Popular
		if !cmd.Flags().Changed("rare") {
			o.sizes.Rare = d.Rare
		}
	}
	o.sizes = o.sizes.Following(latest)
	if o.sizes, err = o.window.choose(o.sizes, g.Epoch); err != nil {
		return err
	}
	if d.Sizes, err = o.sizes.Sizes(d.Len()); err != nil {
		return err
	}
	r, err := change.FinishOffline(latest, d.Draft)
	if err != nil {
		return err
	}
	if err := errors.Join(d.checkMoves(r), change.ReviewOffline(chain, r, g.EpochAt(time.Now()))); err != nil {
		return err
	}
	if err := writeDraft(o.out, r, latest, d.cards); err != nil {
		return err
	}
	describeChanges(out, g, latest, r)
	fmt.Fprintf(out, "\nNext, %d of the authorities, until it is signed: tallyfold roster sign --dir AUTHORITY %s\n", latest.PolicyUnder(g).Quorum, o.out)
	return nil
}

// catchUp fetches the versions that the folder lacks, if a node is there to ask.
func (o draftOptions) catchUp(ctx context.Context, out io.Writer) error {
	_, err := fetchRosters(ctx, o.api, o.dir)
	if _, unreachable := errors.AsType[*net.OpError](err); unreachable {
		fmt.Fprintf(out, "No node answers at %s, so this follows the latest version in %s.\n\n", o.api.address, o.dir)
		return nil
	}
	return advise(err, o.api.address)
}

func (o draftOptions) edit(d *draft) error {
	for _, kind := range []struct {
		flag  string
		args  []string
		apply func(*draft, string) error
	}{{"leave", o.leave, applyLeave}, {"move", o.move, applyMove}, {"rekey", o.rekey, applyRekey}, {"join", o.join, applyJoin}} {
		for _, arg := range kind.args {
			if err := kind.apply(d, arg); err != nil {
				return fmt.Errorf("--%s %s: %w", kind.flag, arg, err)
			}
		}
	}
	return nil
}

func applyJoin(d *draft, path string) error {
	c, err := d.takeCard(path)
	if err == nil {
		d.Join(c.Key, c.VoteKey, c.Address)
	}
	return err
}

func applyLeave(d *draft, arg string) error {
	id, err := parsePeerID(arg)
	if err != nil {
		return err
	}
	d.WritesOff = true // Nobody has asked that peer, and it may be gone.
	return d.Leave(id)
}

func applyMove(d *draft, arg string) error {
	peer, address, _ := strings.Cut(arg, "=")
	id, err := parsePeerID(peer)
	if err != nil {
		return err
	}
	if err := card.CheckAddress(address); err != nil {
		return err
	}
	d.moved = append(d.moved, id)
	return d.Move(id, address)
}

func (d *draft) checkMoves(r *roster.Roster) error {
	for _, id := range d.moved {
		mover, _ := r.Member(id)
		for _, other := range r.Members() {
			if other.ID != id && other.Address == mover.Address {
				return fmt.Errorf("peers %d and %d would both be at %s; move or remove the other too", id, other.ID, mover.Address)
			}
		}
	}
	return nil
}

func applyRekey(d *draft, arg string) error {
	peer, path, _ := strings.Cut(arg, "=")
	id, err := parsePeerID(peer)
	if err != nil {
		return err
	}
	c, err := d.takeCard(path)
	if err != nil {
		return err
	}
	if err := d.Rekey(id, c.Key, c.VoteKey); err != nil {
		return err
	}
	d.WritesOff = true // The old key may be lost.
	return d.Move(id, c.Address)
}

func parsePeerID(text string) (roster.ID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%q is not a peer's id; `tallyfold roster show` lists them", text)
	}
	return roster.ID(id), nil
}

func (d *draft) takeCard(path string) (card.Card, error) {
	c, err := disk.Load(path, card.MaxSize, card.Decode)
	if err == nil && c.Role != card.Peer {
		err = fmt.Errorf("the card's role is %s, not %s", c.Role, card.Peer)
	}
	d.cards = append(d.cards, c)
	return c, err
}
