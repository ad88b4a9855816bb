package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/lab/interfaces"
)

func interfacesCommand() *cobra.Command {
	o := interfaces.Options{Only: regexp.MustCompile("")}
	var serve bool
	cmd := &cobra.Command{
		Use:   "interfaces [PART...]",
		Short: "Time each way in which users call a node",
		Long: `Time each way in which users call a node, and print a table. It needs three cores, and fails if any answer was wrong.

With no PART it runs the first three, in about five minutes:

  roofline  what no node can do without: a UDP echo, bare HTTP, a signature and a sync
  calls     the API, the DNS list, the Pyzor port, the milter and the scan port of one node on one core
  commands  tallyfold fingerprint and tallyfold replay
  window    a start with over a million reports in the window
  saving    how many fingerprints a second seven nodes save, on all the cores`,
		Example: "  tallylab interfaces calls --only Pyzor\n  taskset -c 0-2 tallylab interfaces saving --offered 5000 --hold 1m",
		RunE: func(cmd *cobra.Command, parts []string) error {
			if serve {
				return interfaces.ServeNothing(cmd.Context(), cmd.OutOrStdout())
			}
			if len(parts) == 0 {
				parts = []string{"roofline", "calls", "commands"}
			}
			return timeInterfaces(cmd, parts, o)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Bin, "bin", "", "the `folder` with tallyfold and tallylab (default: this program's)")
	flags.TextVar(o.Only, "only", o.Only, "run only the rows that match this `regexp`")
	flags.DurationVar(&o.Length, "length", 3*time.Second, "length of each full load")
	flags.IntVar(&o.Remembered, "remembered", 1_000_000, "how many past listings the node has")
	flags.IntVar(&o.Offered, "offered", 15_000, "fingerprints a second that the part saving offers to the whole network")
	flags.DurationVar(&o.Hold, "hold", 10*time.Minute, "for how long it does so")
	flags.StringVar(&o.Profiles, "profiles", "", "a `folder` for the node's CPU profile under each full load")
	flags.BoolVar(&serve, "serve-nothing", false, "be the roofline's server")
	_ = flags.MarkHidden("serve-nothing") // The flag exists.
	return cmd
}

func timeInterfaces(cmd *cobra.Command, parts []string, o interfaces.Options) (err error) {
	if o.Length <= 0 || o.Hold < time.Second || o.Offered <= 0 || o.Remembered < 0 {
		return errors.New("--length and --offered must be above 0, --hold at least 1s, and --remembered at least 0")
	}
	if o.Bin == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		o.Bin = filepath.Dir(self)
	}
	if o.Bin, err = filepath.Abs(o.Bin); err != nil {
		return err
	}
	runtime.GOMAXPROCS(1) // The clients have one core.
	wrong := 0
	fmt.Fprintln(cmd.OutOrStdout(), interfaces.TableHead)
	for _, part := range parts {
		err := interfaces.Measure(cmd.Context(), part, o, func(r interfaces.Row) {
			wrong += r.Wrong
			fmt.Fprintln(cmd.OutOrStdout(), r)
		})
		if err != nil {
			return err
		}
	}
	if wrong > 0 {
		return fmt.Errorf("%d answers were wrong", wrong)
	}
	return nil
}
