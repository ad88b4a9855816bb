package roster

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Limits on the counting window.
const (
	MaxWindow = 7 * day
	// DefaultDailyMail is 2,000 messages, of three fingerprints each.
	DefaultDailyMail = 6000
	// WindowBytes is the most memory that a member gives to the window's reports, and ReportBytes the most that one takes.
	WindowBytes = 768 << 20
	ReportBytes = 320
	// plannedReports fill a quarter of that. Half is shared out among holders, for when liars
	// have filled the rest; and around a change of roster a member has two committees' reports.
	plannedReports = WindowBytes / 4 / ReportBytes

	day = 24 * time.Hour
)

// Window is for how long copies of a message count together. Later versions keep it. The zero value is one epoch.
type Window struct {
	Seconds int
	// DailyMail is the fingerprints a day at the mean peer that it is planned for, or 0 for DefaultDailyMail.
	DailyMail int
}

// Chosen returns the window that the authorities asked for.
func (w Window) Chosen() time.Duration { return time.Duration(w.Seconds) * time.Second }

func (w *Window) fields() []SizeField {
	return []SizeField{
		{"window", &w.Seconds, 0, int(MaxWindow / time.Second)},
		{"daily_mail", &w.DailyMail, 0, 100 * Million},
	}
}

// WindowEpochs returns in how many epochs after its own a report counts. A network that has outgrown its window has the longest that fits.
func (r *Roster) WindowEpochs(epoch time.Duration) uint64 {
	if r.Sizes.Window.Seconds == 0 {
		return 1
	}
	return epochsIn(r.Sizes.windowAmong(r.Len()), epoch)
}

func (s Sizes) windowAmong(n int) time.Duration { return min(s.Window.Chosen(), s.LongestWindow(n)) }

func epochsIn(window, epoch time.Duration) uint64 { return uint64(max(1, (window+epoch-1)/epoch)) }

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

// WindowFlag is a window on a command line, where it may also be in days.
type WindowFlag time.Duration

// Set reads it.
func (w *WindowFlag) Set(text string) error {
	days, inDays := strings.CutSuffix(text, "d")
	length, err := time.ParseDuration(text)
	if inDays {
		length, err = time.ParseDuration(days + "h")
		length = 24 * max(0, min(length, MaxWindow))
	}
	if err != nil || length <= 0 || length > MaxWindow {
		return errors.New("a window is a time of up to a week, such as 90m, 12h or 7d")
	}
	*w = WindowFlag(length)
	return nil
}

func (w *WindowFlag) String() string {
	return strings.TrimPrefix(FormatWindow(time.Duration(*w)), "0s")
}

// Type names the value in a command's help.
func (*WindowFlag) Type() string { return "time" }

// FormatWindow writes a window in its largest whole unit.
func FormatWindow(w time.Duration) string {
	for i, unit := range []time.Duration{day, time.Hour, time.Minute} {
		if w > 0 && w%unit == 0 {
			return fmt.Sprintf("%d%c", w/unit, "dhm"[i])
		}
	}
	return w.String()
}
