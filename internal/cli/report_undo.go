package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/scan"
)

const keptByNetwork = "The network keeps this relay's word, which marks nothing by itself. " +
	"If other relays have reported the message too, ask for a clearing: tallyfold clear FILE"

// withdrawAll takes files and fingerprints.
func (o milterOptions) withdrawAll(cmd *cobra.Command, arguments []string, by client.Reporter) error {
	var shared atomic.Bool
	note := func(line string) string {
		shared.CompareAndSwap(false, strings.HasSuffix(line, scan.SharedField))
		return line
	}
	defer func() {
		if shared.Load() {
			cmd.PrintErrln(keptByNetwork)
		}
	}()
	keys, files := lo.FilterReject(arguments, func(argument string, _ int) bool {
		_, notHex := hex.DecodeString(argument)
		return notHex == nil && !isFile(argument)
	})
	for _, key := range keys {
		line, err := o.withdrawKey(cmd.Context(), key, by)
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", key, note(line))
	}
	if len(keys) > 0 && len(files) == 0 {
		return nil
	}
	withdraw, err := o.newSpamReporter(by, true)
	if err != nil {
		return err
	}
	return reportAll(cmd, files, func(ctx context.Context, message io.Reader) (string, error) {
		line, err := withdraw(ctx, message)
		return note(line), err
	}, false)
}

func (o milterOptions) withdrawKey(ctx context.Context, key string, by client.Reporter) (string, error) {
	if o.scanPort != "" {
		return "", errors.New("the scan port takes only messages; give a fingerprint on the node's machine, without --scan")
	}
	node, err := o.api.connectIn(o.dir, nil)
	if err != nil {
		return "", err
	}
	done, err := node.Withdraw(ctx, client.Withdrawal{Reporter: by, Fingerprint: key})
	return scan.Withdrawn(done.Reports), advise(err, o.api.address)
}
