package cli

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/plaintext"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func newCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FINGERPRINT|FILE...",
		Short: "Ask a node whether items, or the keys of saved messages, are popular",
		Args:  cobra.MinimumNArgs(1),
	}
	a := newAsker(cmd)
	scheme := cmd.Flags().String("scheme", "", "the kind of evidence (default: whichever lists the item)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		fingerprints, err := fingerprintsIn(args)
		if err != nil {
			return err
		}
		return refusals(ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Results, error) {
			return lookUp(ctx, c, fingerprints, *scheme)
		}, showResults))
	}
	return cmd
}

func isFile(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

// asListed takes off what a shell leaves of a saved list in $(cat FILE): its byte order mark, and its CRs.
func asListed(arguments []string) []string {
	return strings.Fields(string(plaintext.Decode([]byte(strings.Join(arguments, "\n")))))
}

// lookUp asks under one scheme, or for "" under each of the network's, and keeps the most telling answer for each item.
func lookUp(ctx context.Context, c *client.Client, fingerprints []string, scheme string) (client.Results, error) {
	if len(fingerprints) == 0 {
		return client.Results{}, errors.New("no fingerprint was given")
	}
	answer, err := c.AllLookups(ctx, fingerprints, scheme)
	if err != nil || scheme != "" {
		return answer, err
	}
	// The status would name the schemes, but unlike a lookup it waits for the protocol.
	asked := map[string]bool{}
	for _, r := range answer.Results {
		asked[r.Scheme] = true
	}
	for _, other := range []string{evidence.Stamp.String(), evidence.Claim.String()} {
		if asked[other] {
			continue
		}
		more, err := c.AllLookups(ctx, fingerprints, other)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusBadRequest {
			continue // The network does not accept it.
		}
		if err != nil {
			return answer, err
		}
		answer.Epoch, answer.Stale = max(answer.Epoch, more.Epoch), answer.Stale || more.Stale
		for i, r := range more.Results {
			if weight(r) > weight(answer.Results[i]) {
				answer.Results[i] = r
			}
		}
	}
	return answer, nil
}

func weight(r client.Result) int {
	switch {
	case r.Status == client.Popular, r.Allowed:
		return 5
	case r.Certified() && !r.Remembered.Reported:
		return 4
	case r.Remembered != nil && !r.Remembered.Reported:
		return 3
	case r.Status == client.Reported, r.Remembered != nil:
		return 2
	case r.Status == client.Stale, r.MemoryUnread:
		return 1
	}
	return 0
}
