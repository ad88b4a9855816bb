package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/ceremony/board"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

type signOptions struct{ dir, network, board string }

func newRosterSign() *cobra.Command {
	var o signOptions
	cmd := &cobra.Command{
		Use:   "sign --dir AUTHORITY FILE",
		Short: "Check a roster, and add an authority's signature to it",
		Long: `Sign checks that FILE follows the latest roster, comes in time, and has a seed and
keepers that nobody picked. Whether its peers deserve a place is for you to judge:
read it first with "tallyfold roster show".

It never signs two different rosters of one version, and needs no running node.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd.OutOrStdout(), args[0]) },
	}
	requireString(cmd, &o.dir, "dir", "the authority's folder")
	cmd.Flags().StringVar(&o.network, "network", "", "for the first roster, the folder that init wrote")
	cmd.Flags().StringVar(&o.board, "board", "", "for new keepers, the folder of their ceremony")
	return cmd
}

func (o signOptions) run(out io.Writer, path string) error {
	r, err := readRoster(path)
	if err != nil {
		return err
	}
	g, err := home.ReadGenesis(cmp.Or(o.network, o.dir))
	if err != nil {
		return err
	}
	key, err := authorityKey(g, o.dir)
	if err != nil {
		return err
	}
	if err := o.review(out, g, r); err != nil {
		return err
	}
	if err := home.Pledge(o.dir, g.ID(), r); err != nil {
		return err
	}
	if r, err = r.Sign(g, sig.NewNetwork(g.ID()), key); err != nil {
		return err
	}
	if err := disk.Write(path, r.Encode(), disk.Public); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nSigned. Signatures on %s: %d, of the %d that it needs.\n", path, len(r.Signatures()), g.Quorum)
	return nil
}

func (o signOptions) review(out io.Writer, g *genesis.Genesis, r *roster.Roster) error {
	if r.Version == 1 {
		if r.Digest() != g.FirstRoster {
			return errors.New("this is not the first roster that genesis names")
		}
		describeNetwork(out, g, r)
		return g.Validate(r.Len())
	}
	_, chain, err := home.ReadChain(cmp.Or(o.network, o.dir))
	if err != nil {
		return err
	}
	err = chain.Review(r, g.EpochAt(time.Now()))
	if errors.Is(err, roster.ErrGap) {
		return fmt.Errorf("%w; get it with `tallyfold roster fetch --dir %s`", err, o.dir)
	}
	if err != nil {
		return err
	}
	describeChanges(out, g, chain.Latest(), r)
	if chain.NewKeepers(r) {
		return o.reviewCeremony(out, g, r)
	}
	return nil
}

// reviewCeremony makes sure that r's beacon key is not one that its drafter knows.
func (o signOptions) reviewCeremony(out io.Writer, g *genesis.Genesis, r *roster.Roster) error {
	if o.board == "" {
		return errors.New("this roster has new keepers; name the folder of their ceremony with --board")
	}
	transcript, err := board.New(o.board, g, out).Read()
	if err != nil {
		return err
	}
	made, err := transcript.Roster(r.FromEpoch)
	if err != nil {
		return err
	}
	if made.Digest() != r.Digest() {
		return fmt.Errorf("the ceremony in %s was for another roster, or made another key", o.board)
	}
	describeOutcome(out, transcript)
	return nil
}

func authorityKey(g *genesis.Genesis, dir string) (*sig.PrivateKey, error) {
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if slices.Contains(g.Authorities, key.Public()) {
			return key, nil
		}
	}
	return nil, fmt.Errorf("no key in %s is an authority of network %.8x", dir, g.ID())
}

func newRosterMerge() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE COPY...",
		Short: "Add to FILE the signatures on copies that authorities signed apart",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, paths []string) error {
			r, err := readRoster(paths[0])
			if err != nil {
				return err
			}
			for _, path := range paths[1:] {
				other, err := readRoster(path)
				if err != nil {
					return err
				}
				if other.Digest() != r.Digest() {
					return fmt.Errorf("%s is not a copy of %s", path, paths[0])
				}
				r = r.With(other.Signatures()...)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Signatures on %s: %d.\n", paths[0], len(r.Signatures()))
			return disk.Write(paths[0], r.Encode(), disk.Public)
		},
	}
}
