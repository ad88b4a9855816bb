package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func newRosterShow() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "show {NETWORK | [--dir DIR] FILE}",
		Short: "List all whom a roster trusts, or with --dir what it changes",
		Long: `NETWORK is the folder that init wrote. For that, or for a first roster, show prints the
network's id and all that it covers: every authority, source and peer, and who can
make an item popular. Founders read it, and compare the id, before they sign.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return showRoster(cmd.OutOrStdout(), dir, args[0]) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a folder of the network, with its genesis and any version before")
	return cmd
}

func showRoster(out io.Writer, dir, path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = home.RosterPath(path, 1)
	}
	r, err := readRoster(path)
	switch {
	case err != nil:
		return err
	case r.Version == 1:
		return showFirst(out, cmp.Or(dir, filepath.Join(path, "..", "..")), r)
	case dir == "":
		return listMembers(out, r)
	}
	g, chain, err := home.ReadChain(dir)
	if err != nil {
		return err
	}
	previous := chain.Version(r.Version - 1)
	if previous == nil || previous.Digest() != r.Previous {
		return fmt.Errorf("%s lacks the roster that this one follows; try `tallyfold roster fetch --dir %[1]s`", dir)
	}
	describeChanges(out, g, previous, r)
	return nil
}

// showFirst shows nothing without genesis, which has the authorities and the sources.
func showFirst(out io.Writer, dir string, r *roster.Roster) error {
	g, err := home.ReadGenesis(dir)
	if err != nil {
		return fmt.Errorf("only genesis.json says whom a first roster trusts; name its folder with --dir: %w", err)
	}
	if g.FirstRoster != r.ListDigest() || r.Policy != nil {
		return fmt.Errorf("this is not a first roster for the genesis.json in %s; name its own folder with --dir", dir)
	}
	return describeCharter(out, dir, g, r)
}

// listMembers is for a later version, which has a policy of its own once that has changed.
func listMembers(out io.Writer, r *roster.Roster) error {
	fmt.Fprintf(out, "Roster %d (%.8x), from epoch %d; draws: %d; signatures: %d\n", r.Version, r.ListDigest(), r.FromEpoch, len(r.Draws()), len(r.Signatures()))
	describeSizes(out, r)
	var unknown genesis.Genesis
	if p := r.Policy; p != nil {
		fmt.Fprintf(out, "  schemes %v; protocol %d; rosters need %d of %d authorities\n", p.Schemes, p.Protocol, p.Quorum, len(p.Authorities))
		describeTrust(out, &unknown, r)
	} else {
		fmt.Fprintln(out, "  its authorities, sources and schemes are those of genesis.json")
	}
	return listKeys(out, r.PolicyUnder(&unknown), r)
}
