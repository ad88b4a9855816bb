package timing

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/node/stopwatch"
)

func TestTheTablesOfOneItem(t *testing.T) {
	const ms, fingerprint = time.Millisecond, "00112233445566778899aabbccddee00"
	zero := time.Unix(1e9, 0)
	file := func(records ...stopwatch.Record) (lines []byte) {
		for _, r := range records {
			line, _ := json.Marshal(r)
			lines = append(append(lines, line...), '\n')
		}
		return lines
	}
	passed := func(stage stopwatch.Stage, at time.Duration) stopwatch.Record {
		return stopwatch.Record{At: zero.Add(at), Stage: stage, Fingerprint: fingerprint}
	}
	spent := stopwatch.Record{At: zero.Add(2000 * ms), Spent: &stopwatch.Spent{Computing: 40 * ms, Late: 60 * ms, Asleep: 1900 * ms, Ticks: 40}}
	h := &history.History{
		Header:  history.Header{Nodes: 3, Liars: []int{2}, Epochs: 1, Epoch: 20 * time.Second, Zero: zero},
		Watched: 30 * time.Second,
		Items:   []history.Item{{Fingerprint: fingerprint}},
		Entries: []history.Entry{{Count: 3}},
		Offers:  []history.Offer{{At: 1000 * ms, To: []int{0, 2}}},
		Posts:   []history.Post{{Answer: history.Answer{Sent: 1100 * ms, Received: 1150 * ms}, Accepted: []history.ItemID{0}}},
		Certified: []history.List{
			{Answer: history.Answer{Peer: 0, Received: 1800 * ms}, Entries: []history.EntryID{0}},
			{Answer: history.Answer{Peer: 1, Received: 1900 * ms}, Entries: []history.EntryID{0}},
		},
		Lists: []history.List{{Answer: history.Answer{Peer: 0, Received: 9000 * ms}, Entries: []history.EntryID{0}}, {Answer: history.Answer{Peer: 1}}},
		Timings: []history.Timing{
			{Peer: 0, File: file(passed(stopwatch.Gathered, 1200*ms), passed(stopwatch.Proved, 1210*ms), spent)},
			{Peer: 1, File: file(passed(stopwatch.AtJury, 1300*ms), passed(stopwatch.Proposed, 1500*ms), passed(stopwatch.Certified, 1650*ms), spent)},
			{Peer: 2, File: file(passed(stopwatch.Gathered, 1101*ms))},
		},
	}
	var out strings.Builder
	if err := Write(&out, h, &check.Result{Flags: []check.Flag{{From: 1000 * ms, Scored: 900 * ms}}}); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"|at the committee|1|0.20 / 0.20|",
		"|scored|2|0.80 / 0.80|0.80 / 0.80|0.90 / 0.90|0.90 / 0.90|",
		"|listed|2|8.00 / 8.00|8.00 / 8.00|29.00 / 29.00|", // One never did.
		"|all items|100|100|10|90|200|150|250|",
		"|last node|100|2.00|0.00|0.00|0.00|3.00|95.00|0.00|20.0|",
	} {
		if !strings.Contains(out.String(), row) {
			t.Errorf("no row %s in\n%s", row, &out)
		}
	}
	if h.Timings = nil; Write(&out, h, &check.Result{}) == nil {
		t.Error("a run that was not timed has tables")
	}
}
