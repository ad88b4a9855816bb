package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func sizeFlags(cmd *cobra.Command, o *roster.Choices) {
	flags := cmd.Flags()
	flags.Float64Var(&o.Popular, "popular", 0, "the share of honest peers from which an item must be listed (default 0.005, or 5/N below 1,000 peers)")
	flags.Float64Var(&o.Rare, "rare", 0, "the share below which it must not be (default: two fifths of --popular)")
	flags.StringToIntVar(&o.Overrides, "size", nil, "override a size for this version, as `NAME=NUMBER`; the names are "+strings.Join(roster.SizeNames(), ", "))
}

// describeSizes prints what r's sizes mean, and each that does not follow from its length and thresholds.
func describeSizes(out io.Writer, r *roster.Roster) {
	s, n := r.Sizes, r.Len()
	if err := s.Validate(n); err != nil {
		fmt.Fprintf(out, "  its sizes are not valid: %v\n", err)
		return
	}
	popular, rare := float64(s.PopularPPM)/roster.Million, float64(s.RarePPM)/roster.Million
	fmt.Fprintf(out, "  %d peers; %d or more keep each report; groups that sign listings: %d of %d\n", n, s.CommitteeSize, s.Juries, s.JurySize)
	fmt.Fprintf(out, "  popular from %.3g%% of honest peers, rare below %.3g%%: a listing takes %d holders\n", 100*popular, 100*rare, s.Threshold())
	if s.RatePPM < roster.Million {
		odds := s.Odds(n)
		fmt.Fprintf(out, "  %.3g%% of holders report: the odds are %.1g of missing a popular item, and %.1g of listing a rare one\n",
			100*float64(s.RatePPM)/roster.Million, odds.MissPopular, odds.ListRareWithLiars)
	}
	if t := s.Chosen; t != (roster.Thresholds{}) {
		fmt.Fprintf(out, "  later versions keep popular_ppm %d and rare_ppm %d, where 0 is the default\n", t.PopularPPM, t.RarePPM)
	}
	describeWindow(out, s, n)
	defaults := roster.Choices{Popular: popular, Rare: rare}.Following(r).Usual(n)
	usual := defaults.Fields()
	for i, f := range s.Fields() {
		if *f.Value != *usual[i].Value {
			fmt.Fprintf(out, "  %s is %d, where the default is %d\n", f.Name, *f.Value, *usual[i].Value)
		}
	}
	if s.HasSmallJury(n) {
		fmt.Fprintf(out, "  Warning: %s\n", smallJuryRisk)
	}
}

// smallJuryRisk is said of a trial network, and of one that had a small jury before that was refused.
const smallJuryRisk = "liars win a majority of a small jury by luck, and can then list anything. " +
	"With a third lying that is one epoch in 2,400 at 80 jurors, and one in 20 at a single committee. Use such a size only in a trial."
