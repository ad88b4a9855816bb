package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/mail/connect"
	"tallyfold.org/tallyfold/internal/node/doctor"
)

// packagedDir is the node's folder in contrib/systemd/tallyfold.service.
const packagedDir = "/var/lib/tallyfold/node"

func newDoctor() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check a node, its network and the path of its mail, and say what to put right",
		Long: `Doctor says what is wrong with a node, running or not, and how to put it right. It
changes nothing. It exits with 1 if a check fails, but not for a warning.

If Postfix or Rspamd on this machine has been connected, it tries the path from there to the node. That delivers no mail.`,
		Args: cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", "", "the node's folder (default: the first of ., node and follower that has a node.toml, or else "+packagedDir+")")
	asJSON := cmd.Flags().Bool("json", false, "print the findings as JSON")
	var mail doctor.MailPath
	cmd.Flags().StringVar(&mail.PostfixDir, "postfix", "", "the `folder` of Postfix's main.cf (default: Postfix's own)")
	cmd.Flags().StringVar(&mail.Service, "service", "", "the `name` in master.cf of the service that takes strangers' mail (default: all on port 25)")
	cmd.Flags().StringVar(&mail.Rspamd, "rspamd", "", "the `address` of Rspamd's normal worker (default "+connect.DefaultRspamd+")")
	noNode := cmd.Flags().Bool("mail-only", false, "check only the path of mail, as on a mail host that has no node of its own")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var findings []doctor.Finding
		if !*noNode {
			findings = doctor.Examine(cmd.Context(), likelyDir(*dir))
		}
		mail.Expected = *noNode || filepath.Clean(likelyDir(*dir)) == packagedDir
		if findings = append(findings, mail.Examine(cmd.Context())...); len(findings) == 0 {
			return errors.New("this machine has neither Postfix nor a connected Rspamd")
		}
		if !*asJSON {
			showFindings(cmd.OutOrStdout(), findings)
		} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(findings); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failure }) {
			return errors.New("a check failed; begin with the first, which may be the cause of the others")
		}
		return nil
	}
	return cmd
}

func likelyDir(given string) string {
	if given != "" {
		return given
	}
	for _, dir := range []string{".", "node", "follower"} {
		if _, err := os.Stat(filepath.Join(dir, "node.toml")); err == nil {
			return dir
		}
	}
	return packagedDir
}

func showFindings(w io.Writer, findings []doctor.Finding) {
	const indent = "\n                  "
	for _, f := range findings {
		text := f.Found
		if f.Fix != "" {
			text += "\nFix: " + f.Fix
		}
		name := f.Check
		if name == "juries" { // The JSON has the protocol's word, which an operator need not know.
			name = "majority"
		}
		fmt.Fprintf(w, "%-5s %-11s %s\n", f.Verdict, name, strings.ReplaceAll(text, "\n", indent))
	}
}
