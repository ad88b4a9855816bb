package cli

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func newRosterShow() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "show [--dir DIR] FILE",
		Short: "List a roster's peers, or with --dir what it changes",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := readRoster(args[0])
			if err != nil {
				return err
			}
			if dir == "" || r.Version == 1 {
				return listMembers(cmd.OutOrStdout(), r)
			}
			g, chain, err := home.ReadChain(dir)
			if err != nil {
				return err
			}
			previous := chain.Version(r.Version - 1)
			if previous == nil || previous.Digest() != r.Previous {
				return fmt.Errorf("%s lacks the roster that this one follows; try `tallyfold roster fetch --dir %[1]s`", dir)
			}
			describeChanges(cmd.OutOrStdout(), g, previous, r)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a folder of the network that has the version before")
	return cmd
}

func listMembers(out io.Writer, r *roster.Roster) error {
	fmt.Fprintf(out, "Roster %d (%.8x), from epoch %d; draws: %d; signatures: %d\n", r.Version, r.ListDigest(), r.FromEpoch, len(r.Draws()), len(r.Signatures()))
	describeSizes(out, r)
	fmt.Fprintln(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PEER\tKEY\tADDRESS")
	for _, m := range r.Members() {
		fmt.Fprintf(table, "%d\t%v\t%q\n", m.ID, m.Key, m.Address)
	}
	return table.Flush()
}
