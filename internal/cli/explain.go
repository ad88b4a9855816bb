package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// schemeMeanings says how far a listing under each scheme can be believed.
var schemeMeanings = map[string]string{
	"stamp": "a source that the network trusts signed each delivery",
	"claim": "the holders' word alone, so enough liars can list anything",
}

func newExplain() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain FINGERPRINT",
		Short: "Ask a node why an item is listed, and export the certificate",
		Args:  cobra.ExactArgs(1),
	}
	a := newAsker(cmd)
	scheme := cmd.Flags().String("scheme", "", "the kind of evidence (default: whichever lists the item)")
	out := cmd.Flags().String("out", "", "write the certificate to this `file`, which tallyfold verify can check")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		certificate, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Certificate, error) {
			if found, err := lookUp(ctx, c, args, *scheme); err == nil && found.Results[0].Scheme != "" {
				*scheme = found.Results[0].Scheme
			}
			return c.Certificate(ctx, args[0], *scheme)
		}, showCertificate)
		if err != nil || *out == "" {
			return err
		}
		text, err := json.MarshalIndent(certificate, "", "  ")
		if err != nil {
			return err
		}
		return disk.Write(*out, append(text, '\n'), disk.Public)
	}
	return cmd
}

func showCertificate(w io.Writer, c client.Certificate) {
	var jurors []string
	for _, id := range slices.Sorted(slices.Values(c.Voters)) {
		jurors = append(jurors, fmt.Sprint(id))
	}
	fmt.Fprintf(w, "Item:\t%s\n", c.Fingerprint)
	fmt.Fprintf(w, "Scheme:\t%s: %s\n", c.Scheme, schemeMeanings[c.Scheme])
	fmt.Fprintf(w, "Count:\t%d holders, counted in epoch %d\n", c.Count, c.CountedIn)
	fmt.Fprintf(w, "Certified by:\t%d of the %d jurors of epoch %d, under roster %d\n", len(jurors), c.Jurors, c.Update.Epoch, c.RosterVersion)
	fmt.Fprintf(w, "Signers:\t%s\n", strings.Join(jurors, " "))
	fmt.Fprintln(w, describeStanding(c.Standing))
}
