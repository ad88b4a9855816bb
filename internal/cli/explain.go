package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// schemeMeanings says how far a listing under each scheme can be believed.
var schemeMeanings = map[string]string{
	"stamp": "a source that the network trusts signed each delivery",
	"claim": "the holders' word alone",
}

var statusMeanings = map[string]string{
	client.Popular:  "it has all the evidence that this network asks for",
	client.Reported: "liars alone could have made so many claims, so it scores 1 and refuses no mail",
}

func newExplain() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain FINGERPRINT|FILE",
		Short: "Ask a node why an item is listed, remembered or cleared, and export the certificate",
		Long: `Ask a node why an item is listed, remembered or cleared, and export the certificate.

FILE is a saved message. Of its keys, the one with the strongest listing is explained.`,
		Args: cobra.ExactArgs(1),
	}
	a := newAsker(cmd)
	scheme := cmd.Flags().String("scheme", "", "the kind of evidence (default: whichever lists the item)")
	out := cmd.Flags().String("out", "", "write the certificate to this `file`, which tallyfold verify can check")
	listing := cmd.Flags().Bool("listing", false, "explain the listing, even if the item is cleared")
	cleared := cmd.Flags().Bool("clearing", false, "say who asks to clear the item, even if they are too few")
	cmd.MarkFlagsMutuallyExclusive("listing", "clearing")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if namesFile(args[0]) {
			keys, err := fingerprintsIn(args)
			if err != nil {
				return err
			}
			if args[0], err = telling(cmd, a, keys, *scheme); err != nil {
				return err
			}
		}
		if *cleared || !*listing && isCleared(cmd.Context(), a, args[0]) {
			certificate, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.ClearingCertificate, error) {
				return c.Clearing(ctx, args[0])
			}, showClearingCertificate)
			return writeCertificate(*out, certificate, err)
		}
		certificate, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (any, error) {
			if found, err := lookUp(ctx, c, args, *scheme); err == nil && found.Results[0].Scheme != "" {
				*scheme = found.Results[0].Scheme
			}
			certificate, err := c.Certificate(ctx, args[0], *scheme)
			if notFound(err) {
				if memory, err := c.Memory(ctx, args[0], *scheme); !notFound(err) {
					return memory, err
				}
			}
			if err == nil && *out != "" && certificate.Scheme == evidence.Stamp.String() {
				certificate.Stamps = stampsBehind(ctx, c, certificate)
			}
			return certificate, err
		}, showExplanation)
		return writeCertificate(*out, certificate, err)
	}
	return cmd
}

// writeCertificate does so if there is one and a file for it.
func writeCertificate(out string, certificate any, err error) error {
	if err != nil || out == "" {
		return err
	}
	text, err := json.MarshalIndent(certificate, "", "  ")
	if err != nil {
		return err
	}
	return disk.Write(out, append(text, '\n'), disk.Public)
}

// isCleared leaves any error for the call that follows to meet.
func isCleared(ctx context.Context, a *asker, fingerprint string) bool {
	node, err := a.connect()
	if err != nil {
		return false
	}
	c, _ := node.Clearing(ctx, fingerprint)
	return c.Cleared
}

func showClearingCertificate(w io.Writer, c client.ClearingCertificate) {
	fmt.Fprintf(w, "Item:\t%s\n", c.Fingerprint)
	showClearing(w, c)
	showAskers(w, c.Askers)
	fmt.Fprintln(w, describeStanding(c.Standing))
}

func notFound(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Code == http.StatusNotFound
}

// stampsBehind returns as many stamps as a listing takes, from enough sources. It returns none if the
// node cannot get them, as a follower cannot: the jurors' signature stands without them.
func stampsBehind(ctx context.Context, c *client.Client, certificate client.Certificate) []client.HolderReport {
	status, err := c.Status(ctx)
	if err != nil || status.SourcesNeeded < 2 || status.RosterVersion != certificate.RosterVersion {
		return nil
	}
	tally, err := c.Tally(ctx, certificate.Fingerprint, certificate.Scheme, certificate.CountedIn)
	if err != nil || tally.RosterVersion != certificate.RosterVersion {
		return nil
	}
	var firsts, others []client.HolderReport
	seen := map[int]bool{}
	for _, r := range tally.Reports {
		if len(r.Evidence) != evidence.Bytes {
			return nil
		}
		if source := (evidence.Report{Evidence: r.Evidence}).Source(); seen[source] {
			others = append(others, r)
		} else {
			firsts, seen[source] = append(firsts, r), true
		}
	}
	need := int(math.Ceil(float64(status.Threshold) * status.SampleRate))
	if len(firsts) < status.SourcesNeeded || len(tally.Reports) < need {
		return nil
	}
	stamps := append(firsts, others...)[:need]
	slices.SortFunc(stamps, func(a, b client.HolderReport) int { return cmp.Compare(a.Holder, b.Holder) })
	return stamps
}

func showExplanation(w io.Writer, certificate any) {
	switch c := certificate.(type) {
	case client.Certificate:
		showCertificate(w, c)
	case client.MemoryCertificate:
		showMemory(w, c)
	}
}

func showEntry(w io.Writer, c client.Entry) {
	fmt.Fprintf(w, "Item:\t%s\n", c.Fingerprint)
	fmt.Fprintf(w, "Status:\t%s: %s\n", c.Status, statusMeanings[c.Status])
	fmt.Fprintf(w, "Scheme:\t%s: %s\n", c.Scheme, schemeMeanings[c.Scheme])
	fmt.Fprintf(w, "Count:\t%d holders, counted in epoch %d\n", c.Count, c.CountedIn)
}

func showMemory(w io.Writer, c client.MemoryCertificate) {
	showEntry(w, c.Entry)
	fmt.Fprintf(w, "Remembered:\tit was listed at %s\n", time.UnixMilli(c.ListedMS).UTC().Format(time.RFC3339))
	fmt.Fprintf(w, "Certified by:\t%d members, under roster %d, as part of the list that they confirmed (%.8x)\n", c.Head.Votes, c.Head.RosterVersion, c.Head.Digest)
	fmt.Fprintln(w, describeStanding(c.Standing))
}

func showCertificate(w io.Writer, c client.Certificate) {
	var jurors []string
	for _, id := range slices.Sorted(slices.Values(c.Voters)) {
		jurors = append(jurors, fmt.Sprint(id))
	}
	showEntry(w, c.Entry)
	fmt.Fprintf(w, "Certified by:\t%d of the %d members drawn to sign in epoch %d, under roster %d\n", len(jurors), c.Jurors, c.Update.Epoch, c.RosterVersion)
	fmt.Fprintf(w, "Signers:\t%s\n", strings.Join(jurors, " "))
	fmt.Fprintln(w, describeStanding(c.Standing))
}
