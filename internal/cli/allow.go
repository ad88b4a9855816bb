package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
)

func newAllow() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow KIND VALUE",
		Short: "Add an entry to the allow list, so that such mail gets no score at this site",
		Long: `Allow adds a line to allow.txt, in the running node's folder. That file explains each kind.
The entry is on disk, and in force, when the command returns. To undo it, delete the line.`,
		Example: "  tallyfold allow sender news@club.example\n  tallyfold allow fingerprint 0f8c37511d7311fb3ebd7a2ec1f3d8703825a78c",
		Args:    cobra.ExactArgs(2),
	}
	a := newAsker(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		entry := strings.Join(args, " ")
		_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Standing, error) {
			marks, err := c.Allow(ctx, entry)
			return marks.Standing, err
		}, func(w io.Writer, _ client.Standing) { fmt.Fprintf(w, "Added %q to the allow list.\n", entry) })
		return err
	}
	return cmd
}
