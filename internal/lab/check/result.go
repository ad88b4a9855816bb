package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Key names one of the seven things checked, as the summary spells it.
type Key string

// The keys of promise 1 (two), 2, 3 (two) and 4 (two).
const (
	Listed    Key = "listed"
	Count     Key = "count"
	NotListed Key = "not_listed"
	Saved     Key = "saved"
	Once      Key = "once"
	Epoch     Key = "epoch"
	Stale     Key = "stale"
)

// Keys is every key, in the summary's order.
var Keys = []Key{Listed, Count, NotListed, Saved, Once, Epoch, Stale}

var claims = map[Key]string{
	Listed:    "a popular item is listed by 95% of reachable honest peers within two epochs, and stays listed",
	Count:     "its count is within 25%",
	NotListed: "no honest peer lists an item with fewer holders than the threshold",
	Saved:     "a saved report has a majority's receipts, and survives a crash",
	Once:      "a report is counted at most once an epoch",
	Epoch:     "a peer's epoch never goes backward",
	Stale:     "a peer cut off from most neighbours says stale within 5 s; others seldom do",
}

// Claim says in a line what a key stands for.
func (k Key) Claim() string { return claims[k] }

// Counts has a number for each key.
type Counts struct {
	Listed    int `json:"listed"`
	Count     int `json:"count"`
	NotListed int `json:"not_listed"`
	Saved     int `json:"saved"`
	Once      int `json:"once"`
	Epoch     int `json:"epoch"`
	Stale     int `json:"stale"`
}

// Of returns one key's number.
func (c Counts) Of(k Key) int { return *c.field(k) }

func (c *Counts) field(k Key) *int {
	switch k {
	case Listed:
		return &c.Listed
	case Count:
		return &c.Count
	case NotListed:
		return &c.NotListed
	case Saved:
		return &c.Saved
	case Once:
		return &c.Once
	case Epoch:
		return &c.Epoch
	case Stale:
		return &c.Stale
	}
	panic("check: no such key: " + k)
}

// Percentiles describes durations.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Spread describes a cost over the honest peers.
type Spread struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// Costs are those of an honest peer.
type Costs struct {
	CPUPercent Spread `json:"cpu_percent"`
	RxKBPerS   Spread `json:"rx_kb_s"`
}

// Summary is the last line that tallylab prints.
type Summary struct {
	Nodes        int         `json:"nodes"`
	Liars        int         `json:"liars"`
	Checked      Counts      `json:"checked"`
	Violations   Counts      `json:"violations"`
	FlagS        Percentiles `json:"flag_s"`
	ScoreS       Percentiles `json:"score_s"`
	SavedS       Percentiles `json:"saved_s"`
	SavedShare   float64     `json:"saved_share"`
	AfterHealS   Percentiles `json:"after_heal_s"`
	JunkListed   int         `json:"junk_listed"`
	Shed         int         `json:"shed"`
	OfferedPerS  float64     `json:"offered_per_s"`
	AcceptedPerS float64     `json:"accepted_per_s"`
	StaleShare   float64     `json:"stale_share"`
	LinksMax     int         `json:"links_max"`
	RSSMiB       Spread      `json:"rss_mib"`
	Costs                    // over the whole watch

	// Loaded is the costs from the trace's first delivery to its last.
	Loaded Costs `json:"loaded"`

	// Audits is how many of the saved cases crashed a third of a committee and
	// kept the sender down.
	Audits int `json:"audits"`
	// LookupMS is how long honest peers took over a lookup while the trace played, as the lab saw it.
	LookupMS Percentiles `json:"lookup_ms"`
	// Heals is how many times a peer that had been cut off was held to the full list.
	Heals int `json:"heals"`
	// Withheld is how many answers came from peers whose neighbours all withheld.
	Withheld int `json:"withheld"`
	// Lapsed is how many items became popular but were never due: their holders
	// went out of reach, or the watch ended first.
	Lapsed int `json:"lapsed"`
	// NeverListed is how many of the items in FlagS never reached 95% of the peers.
	NeverListed int `json:"never_listed"`
	// ListingsPerS is how many popular items a second did, while the trace played.
	ListingsPerS float64 `json:"listings_per_s"`
	// UnexplainedStaleShare is the part of the honest peers' time spent stale with no fault to explain it.
	UnexplainedStaleShare float64 `json:"unexplained_stale_share"`
	// RosterChanges is how many versions followed the first. Nodes counts only the founders.
	RosterChanges int `json:"roster_changes"`
	// LostPeers is how many peers ran on machines that were lost.
	LostPeers int `json:"lost_peers"`
	// Attack is set if liars ran on real machines.
	Attack *Attack `json:"attack,omitempty"`
	// Sampling is set if listings or counts rest on a sample.
	Sampling *Sampling `json:"sampling,omitempty"`

	// The popular items that are reported apart, by Reason.
	Apart    Group         `json:"apart"`
	Loud     Group         `json:"loud"`
	Overload OverloadGroup `json:"overload,omitzero"`
}

// Sampling describes the sample against which a run was judged.
type Sampling struct {
	Rate   float64      `json:"rate"`
	Need   int          `json:"need"`
	Sample int          `json:"sample"`
	Odds   history.Odds `json:"odds"`
}

// Group describes some popular items.
type Group struct {
	Items  int         `json:"items"`
	Listed int         `json:"listed"`
	FlagS  Percentiles `json:"flag_s"`
	ScoreS Percentiles `json:"score_s"`
}

// OverloadGroup describes those of a declared overload.
type OverloadGroup struct {
	Group
	ListingsPerS float64 `json:"listings_per_s"` // until the relief
}

// Violation is one broken promise, with its item, peers and times.
type Violation struct {
	Key  Key
	Text string
}

// maxViolations bounds those kept for each key. The summary counts them all.
const maxViolations = 20

// Result is the verdict on a run, and the measurements behind its summary.
type Result struct {
	Summary    Summary
	Violations []Violation
	Finished   bool // the run reached the end of its watch
	// MailUnknown says that T peers or more were lost, and may have held anything.
	MailUnknown bool

	Threshold int    // T
	Needed    int    // the H at which an item must be listed
	Unchecked []Span // when promise 1 was not checked
	Owed      Owed
	Flags     []Flag
	Presence  []Presence
	Loads     []Load
	Machines  []Machine // busiest first
	Queues    []Queue
}

// judge counts a case, which is a violation unless the text is empty.
func (res *Result) judge(k Key, violation string) {
	*res.Summary.Checked.field(k)++
	res.blame(k, violation)
}

func (res *Result) blame(k Key, violation string) {
	if violation == "" {
		return
	}
	n := res.Summary.Violations.field(k)
	if *n++; *n <= maxViolations {
		res.Violations = append(res.Violations, Violation{k, violation})
	}
}

// Verdict is what a run shows about one key.
type Verdict string

// Only Kept is a pass.
const (
	Kept     Verdict = "kept"
	Broken   Verdict = "BROKEN"
	Untested Verdict = "UNTESTED"
)

// Verdict judges one key. Valid receipts alone do not show that a report survives.
func (res *Result) Verdict(k Key) Verdict {
	switch s := res.Summary; {
	case s.Violations.Of(k) > 0:
		return Broken
	case s.Checked.Of(k) == 0, k == Saved && s.Audits == 0, k == NotListed && res.MailUnknown:
		return Untested
	}
	return Kept
}

// Err is nil only if the run finished and every promise was checked and kept.
func (res *Result) Err() error {
	var faults []string
	for _, k := range Keys {
		switch res.Verdict(k) {
		case Broken:
			faults = append(faults, fmt.Sprintf("%s was broken (%d of %d cases)", k, res.Summary.Violations.Of(k), res.Summary.Checked.Of(k)))
		case Untested:
			faults = append(faults, fmt.Sprintf("the run did not test %s", k))
		}
	}
	if !res.Finished {
		faults = append(faults, "the history ends before the watch did")
	}
	if len(faults) > 0 {
		return errors.New(strings.Join(faults, "; "))
	}
	return nil
}

// Print writes the violations, a verdict for each key and, last, the summary.
func (res *Result) Print(w io.Writer) error {
	var out strings.Builder
	s := res.Summary
	for _, v := range res.Violations {
		fmt.Fprintf(&out, "VIOLATION %s: %s\n", v.Key, v.Text)
	}
	for _, k := range Keys {
		fmt.Fprintf(&out, "%-10s %-8s %8d cases %5d violations  %s\n", k, res.Verdict(k), s.Checked.Of(k), s.Violations.Of(k), k.Claim())
	}
	fmt.Fprintln(&out, res.Owed)
	if by := s.Sampling; by != nil {
		fmt.Fprintf(&out, "judged by the tickets: %.0f%% of holders report, and a listing takes %d reports; by luck a popular item is missed with odds %.2g, and a rare one listed with %.2g\n",
			100*by.Rate, by.Need, by.Odds.MissPopular, by.Odds.ListRareWithLiars)
	}
	if s.Apart.Items > 0 {
		fmt.Fprintf(&out, "%d popular items overlap a period with too many peers lying or unreachable; %d of them were listed\n", s.Apart.Items, s.Apart.Listed)
	}
	if s.Loud.Items > 0 {
		fmt.Fprintf(&out, "%d popular items were held mostly by loud relays under true junk; %d of them were listed\n", s.Loud.Items, s.Loud.Listed)
	}
	if o := s.Overload; o.Items > 0 {
		fmt.Fprintf(&out, "%d popular items overlap the declared overload; %d of them were listed, %.1f a second while it lasted\n", o.Items, o.Listed, o.ListingsPerS)
	}
	if s.LostPeers > 0 {
		fmt.Fprintf(&out, "%d peers were lost with their machines: they count as unreachable, and their mail is in doubt\n", s.LostPeers)
	}
	if res.MailUnknown {
		fmt.Fprintln(&out, "those peers are enough to list anything, so promise 2 cannot be judged; give the trace with --trace")
	}
	res.printMachines(&out)
	res.printQueues(&out)
	if err := json.NewEncoder(&out).Encode(s); err != nil {
		return err
	}
	_, err := io.WriteString(w, out.String())
	return err
}
