//go:build !streams

package roster

// This file is how long a window can be where members keep its reports in memory.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// plannedReports fill a quarter of WindowBytes. Half is shared out among holders, for when liars
// have filled the rest; and around a change of roster a member has two committees' reports.
const plannedReports = WindowBytes / 4 / ReportBytes

// windowAmong returns the window of n peers. A network that has outgrown its own has the longest that fits.
func (s Sizes) windowAmong(n int) time.Duration { return min(s.Window.Chosen(), s.LongestWindow(n)) }

// LongestWindow returns the longest that fits n peers, in whole days, hours or minutes. It is 0 if they can count only over an epoch.
func (s Sizes) LongestWindow(n int) time.Duration {
	if s.checkKeepsReports(n) != nil {
		return 0
	}
	fits := time.Duration(min(plannedReports*int64(day/time.Second)/s.dailyReports(n), int64(MaxWindow/time.Second))) * time.Second
	return cmp.Or(fits.Truncate(day), fits.Truncate(time.Hour), fits.Truncate(time.Minute))
}

// dailyReports returns how many a member gets in a day. Two committees get each.
func (s Sizes) dailyReports(n int) int64 {
	committees := max(2, n/max(1, s.CommitteeSize))
	return int64(cmp.Or(s.Window.DailyMail, DefaultDailyMail)) * int64(2*n/committees)
}

// checkKeepsReports returns why the reports of n peers could not be handed from one version's committees to the next.
func (s Sizes) checkKeepsReports(n int) error {
	switch {
	case s.RatePPM < Million || s.Sample < n:
		return errors.New("its counts rest on a sample, which each roster draws anew")
	case s.Hops > 1:
		return errors.New("its committees are over one hop apart")
	}
	return nil
}

// CheckWindow returns why the chosen window does not fit n peers, or nil.
func (s Sizes) CheckWindow(n int) error {
	chosen, longest := s.Window.Chosen(), s.LongestWindow(n)
	if chosen <= longest {
		return nil
	}
	if err := s.checkKeepsReports(n); err != nil {
		return fmt.Errorf("this network of %d peers can count only over one epoch: %w", n, err)
	}
	needed := float64(s.dailyReports(n)) * chosen.Hours() / 24 / plannedReports * (WindowBytes >> 20)
	return fmt.Errorf("a window of %s does not fit %d peers with %d fingerprints a day each: a member would need %.0f MiB for it, and has %d; choose %s or less, or plan for less mail",
		FormatWindow(chosen), n, cmp.Or(s.Window.DailyMail, DefaultDailyMail), needed, WindowBytes>>20, FormatWindow(longest))
}

func (r *Roster) namesOutgrownOf(previous *Roster) bool {
	return r.Outgrown == nil || slices.Equal(r.Outgrown, previous.outgrownAfter(r.Sizes, r.Len())) // Earlier releases named none.
}
