package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/export"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// exportTries, a second apart, outlast the moments in which a sound node cannot vouch for all that it has.
const exportTries = 5

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export --format rbldnsd|rspamd-map",
		Short: "Write the list, with remembered listings, for rbldnsd or Rspamd",
		Long: `Export writes what is popular, or was in the last week, and is neither allowed nor cleared.
If the node is stale, or lacks some past listings, it fails and writes nothing.

A listing from while the node was away may have a hash of 16 digits in place of its fingerprint.
docs/acting.md says how to look for both.`,
		Example: "  tallyfold export --format rbldnsd --out /var/lib/rbldns/tallyfold",
		Args:    cobra.NoArgs,
	}
	var api endpoint
	apiFlag(cmd, &api)
	dir := cmd.Flags().String("dir", "", "ask the node that runs in this `folder`")
	name := cmd.Flags().String("format", "", "the file's `format`: rbldnsd (a dnset), or rspamd-map")
	out := cmd.Flags().String("out", "", "replace this `file`, all at once (default: print)")
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	completeWith(cmd, "format", "rbldnsd", "rspamd-map")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		format, known := export.Formats[*name]
		if !known {
			return fmt.Errorf("--format is %q; give rbldnsd or rspamd-map", *name)
		}
		node, err := api.connectIn(*dir, nil)
		if err != nil {
			return err
		}
		list, err := export.Read(cmd.Context(), node)
		for try := 1; try < exportTries && (unavailable(err) || errors.Is(err, export.ErrStale)) && remote.Sleep(cmd.Context(), time.Second); try++ {
			list, err = export.Read(cmd.Context(), node)
		}
		if err != nil {
			return advise(err, api.address)
		}
		file := export.File{List: list, Format: format}
		if *out != "" {
			return disk.Stream(*out, file, disk.Public)
		}
		_, err = file.WriteTo(cmd.OutOrStdout())
		return err
	}
	return cmd
}
