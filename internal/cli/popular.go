package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
)

func newPopular() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "popular",
		Short: "Print a node's popular list, highest count first",
		Args:  cobra.NoArgs,
	}
	a := newAsker(cmd)
	top := cmd.Flags().Int("top", 0, "print only this many entries (default: all)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Page, error) {
			page, err := c.AllPopular(ctx)
			slices.SortStableFunc(page.Items, func(a, b client.Entry) int { return cmp.Compare(b.Count, a.Count) })
			if *top > 0 && *top < len(page.Items) {
				page.Items = page.Items[:*top]
			}
			return page, err
		}, showPopular)
		return err
	}
	return cmd
}

func showPopular(w io.Writer, page client.Page) {
	if len(page.Items) == 0 {
		fmt.Fprintln(w, "Nothing is listed.")
	} else {
		fmt.Fprintln(w, "FINGERPRINT\tSCHEME\tHOLDERS\tCOUNTED IN\tSTATUS")
	}
	for _, e := range page.Items {
		if e.Cleared {
			e.Status += ", cleared"
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", e.Fingerprint, e.Scheme, e.Count, e.CountedIn, e.Status)
	}
	fmt.Fprintln(w, describeStanding(page.Standing))
}
