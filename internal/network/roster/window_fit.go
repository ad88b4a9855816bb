package roster

// This file is how long a window can be. That depends on the members' mail, and hardly on their number.

import (
	"cmp"
	"fmt"
	"time"
)

// plannedReports is the most that a member is planned to keep for a window. They take 120 MB of memory, and a few GB of disk.
const plannedReports = 10 * Million

// LongestWindow returns the longest that may be chosen for n peers, in whole days, hours or minutes.
func (s Sizes) LongestWindow(n int) time.Duration {
	fits := time.Duration(min(plannedReports*int64(day/time.Second)/s.dailyReports(n), int64(MaxWindow/time.Second))) * time.Second
	return cmp.Or(fits.Truncate(day), fits.Truncate(time.Hour), fits.Truncate(time.Minute))
}

// dailyReports returns how many a member gets in a day. Two committees get each that is sampled.
func (s Sizes) dailyReports(n int) int64 {
	committees := max(2, n/max(1, s.CommitteeSize))
	return max(1, int64(cmp.Or(s.Window.DailyMail, DefaultDailyMail))*int64(2*n/committees)*int64(s.RatePPM)/Million)
}

// CheckWindow returns why the chosen window does not fit n peers, or nil.
func (s Sizes) CheckWindow(n int) error {
	chosen, longest := s.Window.Chosen(), s.LongestWindow(n)
	if chosen <= longest {
		return nil
	}
	needed := float64(s.dailyReports(n)) * chosen.Hours() / 24 / Million
	return fmt.Errorf("a window of %s does not fit %d peers with %d fingerprints a day each: a member would keep %.0f million reports for it, and is planned for %d million; choose %s or less, or plan for less mail",
		FormatWindow(chosen), n, cmp.Or(s.Window.DailyMail, DefaultDailyMail), needed, plannedReports/Million, FormatWindow(longest))
}
