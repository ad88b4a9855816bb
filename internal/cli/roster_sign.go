package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

type signOptions struct{ dir, network, cards string }

func newRosterSign() *cobra.Command {
	var o signOptions
	cmd := &cobra.Command{
		Use:   "sign --dir AUTHORITY FILE",
		Short: "Check a roster, and add an authority's draw and signature to it",
		Long: `Sign checks that FILE follows the latest roster and comes in time, and that a card
proves each new key. Whether its peers deserve a place is for you to judge: read it
first with "tallyfold roster show".

FILE goes round twice. First each authority adds a draw, until a quorum of draws make
the seed. Then each adds a signature. The last to draw does both at once.

It never draws for two member lists of one version, or signs two rosters of one
version. It needs no running node.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd.OutOrStdout(), args[0]) },
	}
	requireString(cmd, &o.dir, "dir", "the authority's folder")
	cmd.Flags().StringVar(&o.network, "network", "", "for the first roster, the folder that init wrote")
	cmd.Flags().StringVar(&o.cards, "cards", "", "the `file` with the cards of the new keys (default: FILE.cards)")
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
	previous, err := o.review(g, r)
	if err != nil {
		return err
	}
	signers := &g.Policy
	if previous != nil {
		signers = previous.PolicyUnder(g)
	}
	key, err := authorityKey(g, signers, o.dir)
	if err != nil {
		return err
	}
	if err := checkCards(cmp.Or(o.cards, cardsPath(path)), r, previous); err != nil {
		return err
	}
	if previous != nil {
		if err := service.SignsOffline(o.dir, previous, r); err != nil {
			return err
		}
	}
	if r, err = o.endorse(g, signers, r, key); err != nil {
		return err
	}
	if err := disk.Write(path, r.Encode(), disk.Public); err != nil {
		return err
	}
	if previous == nil {
		describeNetwork(out, g, r)
		if err := listKeys(out, signers, r); err != nil {
			return err
		}
	} else {
		describeChanges(out, g, previous, r)
	}
	fmt.Fprintln(out)
	describeProgress(out, signers, r, path)
	return nil
}

// review returns the version that r soundly follows, which is nil for the first.
func (o signOptions) review(g *genesis.Genesis, r *roster.Roster) (*roster.Roster, error) {
	if r.Version == 1 {
		return nil, cmp.Or(roster.ReviewFirst(g, sig.NewNetwork(g.ID()), r), checkQuorum(nil, r.PolicyUnder(g)))
	}
	_, chain, err := home.ReadChain(cmp.Or(o.network, o.dir))
	if err != nil {
		return nil, err
	}
	err = change.ReviewOffline(chain, r, g.EpochAt(time.Now()))
	if errors.Is(err, roster.ErrGap) {
		err = fmt.Errorf("%w; get it with `tallyfold roster fetch --dir %s`, or `tallyfold install` a newer copy", err, o.dir)
	}
	return chain.Latest(), cmp.Or(err, checkQuorum(chain.Latest().PolicyUnder(g), r.PolicyUnder(g)))
}

func checkCards(path string, r, previous *roster.Roster) error {
	cards, err := disk.Load(path, maxCardsSize, card.DecodeAll)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A version with no new keys has no cards.
		return err
	}
	if err := card.CheckRoster(r, previous, cards); err != nil {
		return fmt.Errorf("%w; ask the drafter for %s, or name it with --cards", err, path)
	}
	return nil
}

// endorse adds the authority's draw if r has no seed, and its signature if r then has one.
func (o signOptions) endorse(g *genesis.Genesis, signers *genesis.Policy, r *roster.Roster, key *sig.PrivateKey) (*roster.Roster, error) {
	net := sig.NewNetwork(g.ID())
	if r.Seed == nil {
		if err := home.PledgeDraw(o.dir, net.ID, r); err != nil {
			return nil, err
		}
		drawn, err := r.Draw(signers, net, key)
		if err != nil || drawn.Seed == nil {
			return drawn, err
		}
		r = drawn
	}
	if err := home.Pledge(o.dir, net.ID, r); err != nil {
		return nil, err
	}
	return r.Sign(signers, net, key)
}

func describeProgress(out io.Writer, signers *genesis.Policy, r *roster.Roster, path string) {
	switch signatures := len(r.Signatures()); {
	case r.Seed == nil:
		fmt.Fprintf(out, "Draws on %s: %d of %d. Pass it on to another authority; it will come back for signatures.\n", path, len(r.Draws()), signers.Quorum)
	case signatures < signers.Quorum:
		fmt.Fprintf(out, "Signatures on %s: %d of %d. It has its seed; pass it on to an authority that has not signed.\n", path, signatures, signers.Quorum)
	default:
		fmt.Fprintf(out, "Signatures on %s: %d of %d. It is signed.\n", path, signatures, signers.Quorum)
	}
}

func authorityKey(g *genesis.Genesis, signers *genesis.Policy, dir string) (*sig.PrivateKey, error) {
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if slices.Contains(signers.Authorities, key.Public()) {
			return key, nil
		}
	}
	return nil, fmt.Errorf("no key in %s is an authority of network %.8x", dir, g.ID())
}

func newRosterMerge() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE COPY...",
		Short: "Add to FILE the signatures on copies that authorities signed apart",
		Long:  "Merge adds to FILE the signatures on copies of it. The copies must have been made after\nFILE had its seed: until then it goes from one authority to the next.",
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
					return fmt.Errorf("%s is not a copy of %s with the same seed", path, paths[0])
				}
				r = r.With(other.Signatures()...)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Signatures on %s: %d.\n", paths[0], len(r.Signatures()))
			return disk.Write(paths[0], r.Encode(), disk.Public)
		},
	}
}
