package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
)

type draftOptions struct {
	api                      endpoint
	dir, out                 string
	join, leave, move, rekey []string
	newKeepers               bool
	within                   time.Duration
}

func newRosterDraft() *cobra.Command {
	var o draftOptions
	cmd := &cobra.Command{
		Use:   "draft --dir DIR --out FILE",
		Short: "Draft the next version",
		Long: `Draft fetches the latest roster and beacon from a running node, and writes the next
version, unsigned. Each of --join, --leave, --move and --rekey may be repeated.`,
		Example: "  tallyfold roster draft --dir authority --out 2.roster --join card.json --leave 17 --move 4=mx2.example.org:7400",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	requireString(cmd, &o.dir, "dir", "any folder of the network: a node's or an authority's")
	requireString(cmd, &o.out, "out", "the file to write")
	apiFlag(cmd, &o.api)
	flags := cmd.Flags()
	flags.StringArrayVar(&o.join, "join", nil, "add the peer with this `CARD`")
	flags.StringArrayVar(&o.leave, "leave", nil, "remove the peer with this `ID`")
	flags.StringArrayVar(&o.move, "move", nil, "give a peer a new address, as `ID=HOST:PORT`")
	flags.StringArrayVar(&o.rekey, "rekey", nil, "give a peer the key and address on a new card, as `ID=CARD`")
	flags.BoolVar(&o.newKeepers, "new-keepers", false, "draw new keepers of the beacon, who must then hold a ceremony")
	withinFlag(cmd, &o.within)
	return cmd
}

func (o draftOptions) run(ctx context.Context, out io.Writer) error {
	g, chain, err := fetchRosters(ctx, o.api, o.dir)
	if err != nil {
		return err
	}
	node, err := o.api.connect(nil)
	if err != nil {
		return err
	}
	status, err := node.Status(ctx)
	if err != nil {
		return advise(err, o.api.address)
	}
	if !beacon.BLS.Verify(chain.At(status.BeaconEpoch).Beacon, g.ID(), status.BeaconEpoch, status.Beacon) {
		return fmt.Errorf("%s has no true beacon for epoch %d; ask another node", o.api.address, status.BeaconEpoch)
	}
	d := chain.Latest().Next(firstEpoch(g, chain.Latest(), o.within))
	d.Seed, d.SeedEpoch = status.Beacon, status.BeaconEpoch
	if err := o.edit(d); err != nil {
		return err
	}
	next := "tallyfold roster sign --dir AUTHORITY " + o.out
	if o.newKeepers {
		d.DrawKeepers(g)
		next = "tallyfold ceremony convene --dir AUTHORITY --board BOARD " + o.out
	}
	r, err := d.Roster()
	if err != nil {
		return err
	}
	if err := g.Validate(r.Len()); err != nil {
		return err
	}
	if err := chain.CheckKeepers(r); err != nil {
		return err
	}
	if err := disk.Write(o.out, r.Encode(), disk.Public); err != nil {
		return err
	}
	describeChanges(out, g, chain.Latest(), r)
	fmt.Fprintf(out, "\nNext: %s\n", next)
	return nil
}

func (o draftOptions) edit(d *roster.Draft) error {
	for _, change := range []struct {
		flag  string
		args  []string
		apply func(*roster.Draft, string) error
	}{{"leave", o.leave, applyLeave}, {"move", o.move, applyMove}, {"rekey", o.rekey, applyRekey}, {"join", o.join, applyJoin}} {
		for _, arg := range change.args {
			if err := change.apply(d, arg); err != nil {
				return fmt.Errorf("--%s %s: %w", change.flag, arg, err)
			}
		}
	}
	return nil
}

func applyJoin(d *roster.Draft, path string) error {
	c, err := readPeerCard(path)
	if err == nil {
		d.Join(c.Key, c.Address)
	}
	return err
}

func applyLeave(d *roster.Draft, arg string) error {
	id, err := parsePeerID(arg)
	if err != nil {
		return err
	}
	return d.Leave(id)
}

func applyMove(d *roster.Draft, arg string) error {
	peer, address, _ := strings.Cut(arg, "=")
	id, err := parsePeerID(peer)
	if err != nil {
		return err
	}
	if err := card.CheckAddress(address); err != nil {
		return err
	}
	return d.Move(id, address)
}

func applyRekey(d *roster.Draft, arg string) error {
	peer, path, _ := strings.Cut(arg, "=")
	id, err := parsePeerID(peer)
	if err != nil {
		return err
	}
	c, err := readPeerCard(path)
	if err != nil {
		return err
	}
	if err := d.Rekey(id, c.Key); err != nil {
		return err
	}
	return d.Move(id, c.Address)
}

func parsePeerID(text string) (roster.ID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%q is not a peer's id; `tallyfold roster show` lists them", text)
	}
	return roster.ID(id), nil
}

func readPeerCard(path string) (card.Card, error) {
	c, err := disk.Load(path, card.MaxSize, card.Decode)
	if err == nil && c.Role != card.Peer {
		err = fmt.Errorf("the card's role is %s, not %s", c.Role, card.Peer)
	}
	return c, err
}
