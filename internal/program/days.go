package program

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// allowDays lets each flag for a duration, of a command and those below it, take days too.
func allowDays(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() != "duration" {
			return
		}
		if f.Value = (inDays{f.Value}); f.DefValue == "0s" {
			f.DefValue = "0" // The help leaves that out.
		}
	})
	for _, below := range cmd.Commands() {
		allowDays(below)
	}
}

type inDays struct{ pflag.Value }

func (d inDays) Set(text string) error {
	number, cut := strings.CutSuffix(text, "d")
	if days, err := strconv.ParseFloat(number, 64); cut && err == nil {
		text = fmt.Sprintf("%fh", 24*days)
	}
	return d.Value.Set(text)
}
