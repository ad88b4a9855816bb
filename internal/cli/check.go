package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
)

func newCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FINGERPRINT...",
		Short: "Ask a node whether items are popular",
		Args:  cobra.MinimumNArgs(1),
	}
	a := newAsker(cmd)
	scheme := cmd.Flags().String("scheme", "", "the kind of evidence (default: the network's first)")
	cmd.RunE = func(cmd *cobra.Command, fingerprints []string) error {
		return refusals(ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Results, error) {
			return c.Lookups(ctx, fingerprints, *scheme)
		}, showResults))
	}
	return cmd
}
