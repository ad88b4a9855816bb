package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/plaintext"
	"tallyfold.org/tallyfold/internal/verify"
)

func newVerify() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "verify FILE --dir DIR",
		Short: "Check a certificate, a clearing, a head, or a saved report's receipts, without asking any node",
		Long:  "FILE is from `tallyfold explain --out`, or is an answer of GET /v1/head or GET /v1/reports/{fingerprint}.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			g, chain, err := home.ReadChain(dir)
			if err != nil {
				return err
			}
			data, err := disk.Read(args[0], verify.MaxFileBytes)
			if err != nil {
				return err
			}
			data = plaintext.Decode(data)
			around, err := chainAround(dir, chain, verify.RosterVersion(data))
			if err != nil {
				return err
			}
			verifier := verify.New(g, around, time.Now())
			verifier.Present = chain
			verifier.Past = func(version uint64) *roster.Roster {
				past, _ := home.ReadPastVersion(dir, around, version) // The verifier says which one it lacks.
				return past
			}
			shown, err := verifier.File(data)
			if err != nil {
				return fmt.Errorf("%s is not valid: %w", args[0], err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Valid: %s.\n", shown)
			return nil
		},
	}
	requireString(cmd, &dir, "dir", "any folder with the network's genesis.json and rosters/")
	return cmd
}

// chainAround returns a chain that has a past version and its successor. If the folder
// has kept the one before, it has that too: a claim may be under a key that only that one names.
func chainAround(dir string, present *roster.Chain, version uint64) (*roster.Chain, error) {
	if version > 1 && version <= present.Oldest().Version {
		if past, err := home.ReadPast(dir, present, version-1); err == nil && past.Latest().Version > version {
			return past, nil
		}
	}
	if version == 0 || version >= present.Oldest().Version {
		return present, nil
	}
	return home.ReadPast(dir, present, version)
}
