package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/ceremony"
	"tallyfold.org/tallyfold/internal/network/ceremony/board"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

func newCeremony() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ceremony",
		Short: "Let new keepers make a beacon key that nobody knows",
		Long: `After "tallyfold roster draft --new-keepers", one authority convenes a ceremony and
each new keeper attends it. They talk through the board, a folder that all of them
can read and add to. Two thirds of the keepers must take part.`,
	}
	cmd.AddCommand(newConvene(), newAttend())
	return cmd
}

type conveneOptions struct {
	dir, board       string
	patience, within time.Duration
}

func newConvene() *cobra.Command {
	var o conveneOptions
	cmd := &cobra.Command{
		Use:   "convene --dir AUTHORITY --board BOARD FILE",
		Short: "Run the ceremony for a draft, and put the new key into it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return o.run(cmd.Context(), cmd.OutOrStdout(), args[0])
		},
	}
	requireString(cmd, &o.dir, "dir", "the authority's folder")
	requireString(cmd, &o.board, "board", "an empty folder, shared with the keepers")
	cmd.Flags().DurationVar(&o.patience, "patience", 15*time.Minute, "how long each of the five rounds waits for a missing keeper")
	withinFlag(cmd, &o.within)
	return cmd
}

func (o conveneOptions) run(ctx context.Context, out io.Writer, path string) error {
	draft, err := readRoster(path)
	if err != nil {
		return err
	}
	g, chain, err := home.ReadChain(o.dir)
	if err != nil {
		return err
	}
	key, err := authorityKey(g, o.dir)
	if err != nil {
		return err
	}
	if draft.Previous != chain.Latest().Digest() {
		return fmt.Errorf("%s does not follow roster %d; run `tallyfold roster fetch --dir %s`, or draft again", path, chain.Latest().Version, o.dir)
	}
	transcript, err := board.New(o.board, g, out).Convene(ctx, key, draft, o.patience)
	if err != nil {
		return err
	}
	r, err := transcript.Roster(firstEpoch(g, chain.Latest(), o.within))
	if err != nil {
		return err
	}
	if err := disk.Write(path, r.Encode(), disk.Public); err != nil {
		return err
	}
	describeChanges(out, g, chain.Latest(), r)
	describeOutcome(out, transcript)
	fmt.Fprintf(out, "\nNext: tallyfold roster sign --dir AUTHORITY --board %s %s\n", o.board, path)
	return nil
}

// describeOutcome says how safe a successful ceremony has left the beacon.
func describeOutcome(out io.Writer, t *ceremony.Transcript) {
	group, confirmed, _ := t.Outcome()
	fmt.Fprintf(out, "  %d of %d keepers hold a share; the beacon stops if more than %d of them fall silent\n",
		confirmed, t.Keepers(), confirmed-group.Threshold())
	if confirmed-t.Keepers()/3 < group.Threshold() {
		fmt.Fprintln(out, "  warning: that is less than a third; unless those absent were the liars, convene again")
	}
}

func newAttend() *cobra.Command {
	var dir, folder string
	cmd := &cobra.Command{
		Use:   "attend --dir DIR --board BOARD",
		Short: "Take part as a keeper, and store the new share",
		Long: `Attend waits for the ceremony to be convened, and must run until it ends. It works
beside the running node, which finds its share when the new roster arrives.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return attend(cmd.Context(), cmd.OutOrStdout(), dir, folder)
		},
	}
	requireString(cmd, &dir, "dir", "the node's folder")
	requireString(cmd, &folder, "board", "the folder that the convener named")
	return cmd
}

func attend(ctx context.Context, out io.Writer, dir, folder string) error {
	g, err := home.ReadGenesis(dir)
	if err != nil {
		return err
	}
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return err
	}
	err = board.New(folder, g, out).Attend(ctx, keys, func(share beacon.KeyShare) error { return home.WriteShare(dir, share) })
	switch {
	case errors.Is(err, ceremony.ErrNotKeeper):
		fmt.Fprintf(out, "Nothing to do: %v.\n", err)
	case err != nil:
		return err
	default:
		fmt.Fprintf(out, "The new key is made, and this keeper's share is in %s.\n", dir)
	}
	return nil
}
