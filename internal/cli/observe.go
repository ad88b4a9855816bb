package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/plaintext"
)

func newObserve() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observe [FINGERPRINT...]",
		Short: "Tell a node of messages delivered to it",
		Long: `Tell a node of messages delivered to it, and show what it knows of each.

With no fingerprint, the body of a POST /v1/observations is read from standard input.`,
		Example: `  tallyfold observe --evidence "$STAMP" "$FINGERPRINT"
  tallylab stamp --dir net --node 0 "$FINGERPRINT" | tallyfold observe --dir net/node-0000 --wait saved`,
	}
	a := newAsker(cmd)
	scheme := cmd.Flags().String("scheme", "", "the kind of evidence (default: the network's first)")
	evidence := cmd.Flags().BytesBase64("evidence", nil, "proof of delivery, in `base64`; a claim needs none")
	wait := cmd.Flags().String("wait", string(client.WaitDisk), "return at once (none), when on the node's disk (disk) or with a committee's receipts (saved)")
	completeWith(cmd, "wait", string(client.WaitNone), string(client.WaitDisk), string(client.WaitSaved))
	cmd.RunE = func(cmd *cobra.Command, fingerprints []string) (err error) {
		if len(*evidence) > 0 && len(fingerprints) != 1 {
			return errors.New("evidence is for one fingerprint; give several as JSON on standard input")
		}
		var observations []client.Observation
		for _, fingerprint := range asListed(fingerprints) {
			observations = append(observations, client.Observation{Fingerprint: fingerprint, Scheme: *scheme, Evidence: *evidence})
		}
		if len(fingerprints) == 0 {
			if observations, err = readObservations(cmd.InOrStdin()); err != nil {
				return err
			}
		} else if observations == nil {
			return errors.New("no fingerprint was given")
		}
		return refusals(ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Results, error) {
			return c.Observe(ctx, observations, client.Wait(*wait))
		}, showResults))
	}
	return cmd
}

// readObservations joins all the bodies that it is given. There must be one.
func readObservations(r io.Reader) (all []client.Observation, err error) {
	bodies := json.NewDecoder(plaintext.Reader(r))
	for first := true; ; first = false {
		var body client.Observations
		if err = bodies.Decode(&body); err == io.EOF && !first {
			return all, nil
		}
		if err == nil && body.Observations == nil {
			err = errors.New("a body has no observations")
		}
		if err != nil {
			return nil, fmt.Errorf(`reading standard input: %w; give fingerprints as arguments, or {"observations": [...]} as input`, err)
		}
		all = append(all, body.Observations...)
	}
}
