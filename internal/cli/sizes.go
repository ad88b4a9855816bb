package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// sizeOptions is what the authorities say about a version's sizes. The rest follows from its length.
type sizeOptions struct {
	popular, rare float64
	chosen        map[string]int
}

func sizeFlags(cmd *cobra.Command, o *sizeOptions) {
	flags := cmd.Flags()
	flags.Float64Var(&o.popular, "popular", 0, "the share of honest peers from which an item must be listed (default 0.005, or 5/N below 1,000 peers)")
	flags.Float64Var(&o.rare, "rare", 0, "the share below which it must not be (default: two fifths of --popular)")
	flags.StringToIntVar(&o.chosen, "size", nil, "override a size for this version, as `NAME=NUMBER`; the names are "+strings.Join(sizeNames(), ", "))
}

func sizeNames() (names []string) {
	for _, f := range new(roster.Sizes).Fields() {
		names = append(names, f.Name)
	}
	return names
}

// sizes returns the sizes for n peers, if they are valid.
func (o sizeOptions) sizes(n int) (roster.Sizes, error) {
	for _, name := range slices.Sorted(maps.Keys(o.chosen)) {
		if !slices.Contains(sizeNames(), name) {
			return roster.Sizes{}, fmt.Errorf("there is no size %q; choose from %s", name, strings.Join(sizeNames(), ", "))
		}
	}
	for _, share := range []float64{o.popular, o.rare} {
		if !(share >= 0 && share <= 1) {
			return roster.Sizes{}, fmt.Errorf("--popular and --rare are shares, from 0 to 1; %v is not", share)
		}
	}
	s := roster.DefaultSizes(n, o.popular, o.rare)
	if rate := o.chosen["rate_ppm"]; rate > 0 && rate <= roster.Million {
		s = s.WithRate(n, rate)
	}
	for _, f := range s.Fields() {
		if value, ok := o.chosen[f.Name]; ok {
			*f.Value = value
		}
	}
	if safe := roster.SafeLinks(n); s.Links < safe {
		return roster.Sizes{}, fmt.Errorf("with %d links, liars would be most of too many peers' neighbours; %d peers need %d", s.Links, n, safe)
	}
	return s, s.Validate(n)
}

// describeSizes prints what r's sizes mean, and each that does not follow from its length and thresholds.
func describeSizes(out io.Writer, r *roster.Roster) {
	s, n := r.Sizes, r.Len()
	if err := s.Validate(n); err != nil {
		fmt.Fprintf(out, "  its sizes are not valid: %v\n", err)
		return
	}
	popular, rare := float64(s.PopularPPM)/roster.Million, float64(s.RarePPM)/roster.Million
	fmt.Fprintf(out, "  %d peers; committees of %d; juries: %d of %d\n", n, s.CommitteeSize, s.Juries, s.JurySize)
	fmt.Fprintf(out, "  popular from %.3g%% of honest peers, rare below %.3g%%: a listing takes %d holders\n", 100*popular, 100*rare, s.Threshold())
	if s.RatePPM < roster.Million {
		odds := s.Odds(n)
		fmt.Fprintf(out, "  %.3g%% of holders report: the odds are %.1g of missing a popular item, and %.1g of listing a rare one\n",
			100*float64(s.RatePPM)/roster.Million, odds.MissPopular, odds.ListRareWithLiars)
	}
	defaults := roster.DefaultSizes(n, popular, rare)
	usual := defaults.Fields()
	for i, f := range s.Fields() {
		if *f.Value != *usual[i].Value {
			fmt.Fprintf(out, "  %s is %d, where the default is %d\n", f.Name, *f.Value, *usual[i].Value)
		}
	}
}
