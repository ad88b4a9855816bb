package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/mail/mailbox"
)

const day = 24 * time.Hour

// mailing returns a copy of one text for each of the days.
func mailing(domain, dkim string, days ...int) (copies []*Message) {
	for _, d := range days {
		arrived := time.Date(2026, 1, 1+d, 9, 0, 0, 0, time.UTC).Format(time.RFC1123Z)
		copies = append(copies, Read(mailbox.Message{Raw: fmt.Appendf(nil,
			"Authentication-Results: mx.example; dkim=%s header.d=%s\nFrom: news@%[2]s\nDate: %s\n\n"+
				"Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price.", dkim, domain, arrived)}))
	}
	return copies
}

func TestOutcomes(t *testing.T) {
	monthThenBurst := []int{0, 10, 20, 30, 40, 41, 41, 41, 41}
	for name, c := range map[string]struct {
		messages []*Message
		want     string
	}{
		"three copies":       {mailing("shop.example", "none", 0, 0, 0), "..."},
		"five, out of order": {mailing("shop.example", "none", 4, 3, 2, 1, 0), "...MM"},
		"remembered a week":  {mailing("shop.example", "none", 0, 0, 5, 11, 30), "...M."},
		"too far apart":      {mailing("shop.example", "none", 0, 4, 8, 12), "...."},
		"a known sender":     {mailing("shop.example", "pass", monthThenBurst...), "UUUUUEEEE"},
		"a forged sender":    {mailing("shop.example", "fail", monthThenBurst...), ".......MM"},
		"a shared domain":    {mailing("gmail.com", "pass", monthThenBurst...), "UUUUUUUUU"},
		"signed clones":      {slices.Concat(mailing("shop.example", "pass", 0, 20), mailing("clone.example", "pass", 19, 19, 19, 19)), "UUUUUU"},
		"an unsigned clone":  {append(mailing("shop.example", "none", 0, 0, 0, 0), mailing("shop.example", "pass", 1)...), "...MU"},
	} {
		Run(c.messages, Rule{Copies: 3, Within: 7 * day})
		got := ""
		for _, m := range c.messages {
			got += map[Outcome]string{Unmarked: ".", Marked: "M", Exempt: "E", Uncounted: "U"}[m.Outcome]
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// A network of seven relays did just this with copies two minutes apart, and three and a half.
func TestTheDefaultRuleIsTheNetworks(t *testing.T) {
	for gap, want := range map[time.Duration]int{2 * time.Minute: 4, 210 * time.Second: 0, time.Hour: 0} {
		copies := mailing("shop.example", "none", make([]int, 8)...)
		for i, m := range copies {
			m.Arrived = m.Arrived.Add(time.Duration(i) * gap)
		}
		if Run(copies, Rule{Copies: NetworkCopies}); Count(copies, Marked) != want {
			t.Errorf("of copies %v apart, %d are marked, want %d", gap, Count(copies, Marked), want)
		}
	}
}

func TestAWindowIsRoundedUpToEpochs(t *testing.T) {
	for window, want := range map[time.Duration]int{3 * day: 1, 3*day - time.Minute: 1, 3*day - 5*time.Minute: 0} {
		copies := mailing("shop.example", "none", 0, 1, 2, 3, 4)
		if Run(copies, Rule{Copies: NetworkCopies, Window: window}); Count(copies, Marked) != want {
			t.Errorf("with a window of %v, %d are marked, want %d", window, Count(copies, Marked), want)
		}
	}
}

func TestACampaignIsTheMessagesOfOneKey(t *testing.T) {
	messages := slices.Concat(mailing("a.example", "none", 0, 1), mailing("a.example", "pass", 2), mailing("b.example", "none", 3))
	if got := Campaigns(append(messages, &Message{}), 1); len(got) != 1 || len(got[0]) != 3 {
		t.Errorf("got %v", got)
	}
}
