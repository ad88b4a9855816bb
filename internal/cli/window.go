package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// keysPerMessage is about how many fingerprints a relay reports of a message.
const keysPerMessage = 3

type windowOptions struct {
	length   roster.WindowFlag
	messages uint32
}

func windowFlags(cmd *cobra.Command, o *windowOptions, usual string) {
	cmd.Flags().Var(&o.length, "window", "for how long copies of a message count together, from one epoch to 7d (default: "+usual+")")
	cmd.Flags().Uint32Var(&o.messages, "daily-messages", 0, fmt.Sprintf("the messages a day at the mean relay that the window is planned for (at first %d)", roster.DefaultDailyMail/keysPerMessage))
}

// choose adds what the flags say to some choices.
func (o windowOptions) choose(c roster.Choices, epoch time.Duration) (roster.Choices, error) {
	if o.messages > 0 {
		c = c.Override("daily_mail", keysPerMessage*int(o.messages))
	}
	if o.length == 0 {
		return c, nil
	}
	seconds, err := windowSize(o.length, epoch)
	return c.Override("window", seconds), err
}

// windowSize returns a window as a roster has it.
func windowSize(length roster.WindowFlag, epoch time.Duration) (seconds int, err error) {
	switch window := time.Duration(length); {
	case window < epoch:
		return 0, errors.New("a window is at least one epoch, which is " + roster.FormatWindow(epoch))
	case window == epoch:
		return 0, nil
	default:
		return int((window + time.Second - 1) / time.Second), nil
	}
}

// foundingSizes gives a new network the longest window that fits, unless one is chosen.
func (o initOptions) foundingSizes(peers int) (roster.Sizes, error) {
	chosen, err := o.window.choose(o.sizes, o.epoch)
	if err != nil {
		return roster.Sizes{}, err
	}
	sizes, err := chosen.Sizes(peers)
	if _, isChosen := chosen.Overrides["window"]; err == nil && !isChosen && sizes.LongestWindow(peers) > o.epoch {
		sizes.Window.Seconds = int(sizes.LongestWindow(peers) / time.Second)
	}
	return sizes, err
}

func describeWindow(out io.Writer, s roster.Sizes, peers int) {
	chosen, longest := s.Window.Chosen(), s.LongestWindow(peers)
	length, planned := "one epoch", fmt.Sprintf("%d messages a day at each relay", cmp.Or(s.Window.DailyMail, roster.DefaultDailyMail)/keysPerMessage)
	if chosen > 0 {
		length = roster.FormatWindow(chosen)
	}
	switch fmt.Fprintf(out, "  copies count together for a window of %s", length); {
	case chosen > longest:
		fmt.Fprintf(out, ", but %v\n", s.CheckWindow(peers))
	case longest == 0:
		fmt.Fprintln(out, ", the longest that these sizes allow")
	case chosen == longest:
		fmt.Fprintf(out, ", the longest that fits %s\n", planned)
	default:
		fmt.Fprintf(out, "; %s would fit %s\n", roster.FormatWindow(longest), planned)
	}
}
