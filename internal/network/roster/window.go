package roster

import (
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

// WindowEpochs returns in how many epochs after its own a report counts.
func (r *Roster) WindowEpochs(epoch time.Duration) uint64 {
	if r.Sizes.Window.Seconds == 0 {
		return 1
	}
	return epochsIn(r.Sizes.Window.Chosen(), epoch)
}

func epochsIn(window, epoch time.Duration) uint64 { return uint64(max(1, (window+epoch-1)/epoch)) }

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
