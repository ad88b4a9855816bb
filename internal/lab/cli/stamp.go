package cli

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func stampCommand() *cobra.Command {
	var dir string
	var node int
	cmd := &cobra.Command{
		Use:     "stamp --dir D --node I FINGERPRINT...",
		Short:   "Print a POST /v1/observations body, as if messages had just reached a node",
		Long:    "Print a POST /v1/observations body, as if messages had just reached a node.\nWith - for the fingerprints, print one for each line of standard input.",
		Example: "  tallylab stamp --dir /tmp/net --node 3 $(sha256sum <message.eml | cut -c-64)",
		RunE: func(cmd *cobra.Command, fingerprints []string) error {
			answer := func(fingerprints []string) error {
				body, err := stamp(dir, node, fingerprints)
				if err != nil {
					return err
				}
				return json.NewEncoder(cmd.OutOrStdout()).Encode(body)
			}
			if !slices.Equal(fingerprints, []string{"-"}) {
				return answer(fingerprints)
			}
			lines := bufio.NewScanner(cmd.InOrStdin())
			for lines.Scan() {
				if err := answer(strings.Fields(lines.Text())); err != nil {
					return err
				}
			}
			return lines.Err()
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the --dir of tallylab up (required)")
	cmd.Flags().IntVar(&node, "node", 0, "the number of the node that got the messages (required)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("node")))
	return cmd
}

func stamp(dir string, node int, fingerprints []string) (body client.Observations, err error) {
	if len(fingerprints) == 0 {
		return body, errors.New("give one or more fingerprints, each 16 to 64 bytes in hex")
	}
	stamper, peers, err := cluster.OpenStamper(dir)
	if err != nil {
		return body, err
	}
	if node < 0 || node >= peers.Len() {
		return body, fmt.Errorf("there is no node %d; this network's are numbered from 0 to %d", node, peers.Len()-1)
	}
	now := time.Now()
	for _, text := range fingerprints {
		fingerprint, err := hex.DecodeString(text)
		if err == nil {
			_, err = evidence.NewItem(evidence.Stamp, fingerprint)
		}
		if err != nil {
			return body, fmt.Errorf("%q is not a fingerprint, which is 16 to 64 bytes in hex", text)
		}
		body.Observations = append(body.Observations, client.Observation{
			Fingerprint: text, Scheme: evidence.Stamp.String(), Evidence: stamper.Stamp(node, fingerprint, now),
		})
	}
	return body, nil
}
