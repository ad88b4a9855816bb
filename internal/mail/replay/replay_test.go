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
		"too far apart":      {mailing("shop.example", "none", 0, 3, 6, 9), "...."},
		"a known sender":     {mailing("shop.example", "pass", monthThenBurst...), ".....EEEE"},
		"a forged sender":    {mailing("shop.example", "fail", monthThenBurst...), ".......MM"},
		"a shared domain":    {mailing("gmail.com", "pass", monthThenBurst...), ".......MM"},
		"signed clones":      {slices.Concat(mailing("shop.example", "pass", 0, 20), mailing("clone.example", "pass", 19, 19, 19, 19)), "....M."},
		"an unsigned clone":  {append(mailing("shop.example", "none", 0, 0, 0, 0), mailing("shop.example", "pass", 1)...), "...M."},
	} {
		Run(c.messages, Rule{Copies: 3, Within: 7 * day})
		got := ""
		for _, m := range c.messages {
			got += map[Outcome]string{Unmarked: ".", Marked: "M", Exempt: "E"}[m.Outcome]
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestACampaignIsJoinedThroughOthers(t *testing.T) {
	messages := []*Message{{keys: []key{{1}}}, {keys: []key{{2}}}, {keys: []key{{3}}}, {keys: []key{{2}, {1}}}, {}}
	if got := Campaigns(messages, 1); len(got) != 1 || len(got[0]) != 3 {
		t.Errorf("got %v", got)
	}
}
