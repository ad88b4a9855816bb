package sim

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// junkSeed is the simulator's, and so decides the roster.
const junkSeed = 1

func junkWorkload(t *testing.T, name string, o workload.Options) *workload.Workload {
	o.Epoch, o.Rate, o.Seed = 10*time.Second, 4, 1
	w, err := workload.New(name, o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func playJunk(t *testing.T, name string, o workload.Options) (*history.History, *check.Result) {
	w := junkWorkload(t, name, o)
	next, stop := w.Lines()
	defer stop()
	h, err := Run(t.Context(), Options{Header: w.Header, Next: next, Seed: junkSeed})
	if err != nil {
		t.Fatal(err)
	}
	return h, check.Run(h)
}

// Six liars make 1,500 true items a second, which is what 333 make at 18 a second each.
func TestJunkBuriesNoRealCampaign(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"stamp", "claim"}[:size(0, 2)] {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			_, res := playJunk(t, "junk", workload.Options{Nodes: 18, Epochs: 3, Junk: 1000, Scheme: scheme})
			needCases(t, "real campaigns", res.Summary.Checked.Listed, 10)
			if err := firstViolation(res); err != nil {
				t.Error(err)
			}
		})
	}
}

func firstViolation(res *check.Result) error {
	if len(res.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("%+v; the first: %v", res.Summary.Violations, res.Violations[0])
}

// So few liars cannot fill a jury. This shows that each variant does what it says.
func TestEveryKindOfJunkReachesTheNetwork(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"junk-aimed", "junk-hoarded", "junk-victims", "junk-paced", "junk"}[:size(1, 5)] {
		for _, scheme := range []string{"stamp", "claim"}[:size(1, 2)] {
			t.Run(name+" "+scheme, func(t *testing.T) {
				t.Parallel()
				o := workload.Options{Nodes: 12, Epochs: 1, Scheme: scheme}
				if name == "junk-aimed" {
					o.Nodes = 24 // Enough for several committees.
				}
				h, res := playJunk(t, name, o)
				if err := firstViolation(res); err != nil {
					t.Error(err)
				}
				junk := junkOf(h)
				listed := junkListedBy(h, junk, h.Watched)
				needCases(t, "listings of junk", listed, 50)
				if early := junkListedBy(h, junk, h.Header.Epoch/3); name == "junk-hoarded" && early > listed/50 {
					t.Errorf("%d hoarded items were listed well before the middle of the epoch", early)
				}
				if name == "junk-aimed" {
					needOneCommittee(t, junkWorkload(t, name, o).Header, h, junk)
				}
			})
		}
	}
}

// junkOf returns the items that reached four peers in one line, three or more of them liars.
func junkOf(h *history.History) map[history.ItemID]bool {
	junk := map[history.ItemID]bool{}
	for _, o := range h.Offers {
		honest := slices.DeleteFunc(slices.Clone(o.To), func(peer int) bool { return slices.Contains(h.Header.Liars, peer) })
		if len(o.To) == 4 && len(honest) <= 1 {
			junk[o.Item] = true
		}
	}
	return junk
}

// junkListedBy counts the items of junk that some peer had listed by a time.
func junkListedBy(h *history.History, junk map[history.ItemID]bool, until history.Time) int {
	listed := map[history.ItemID]bool{}
	for _, l := range h.Lists {
		for _, id := range l.Entries {
			if item := h.Entries[id].Item; junk[item] && l.Received <= until {
				listed[item] = true
			}
		}
	}
	return len(listed)
}

// needOneCommittee requires that all junk has one home, and that the tallies of junk which were asked for while it arrived came from there.
func needOneCommittee(t *testing.T, header trace.Header, h *history.History, junk map[history.ItemID]bool) {
	founded := rulestest.Must(newWorld(Options{Header: header, Seed: junkSeed})).founded
	v := &rules.Version{Genesis: founded.Genesis, Roster: founded.Roster, Layout: overlay.New(founded.Genesis.ID(), founded.Roster)}
	committees := map[string]bool{}
	for id := range junk {
		scheme := rulestest.Must(evidence.ParseScheme(h.Items[id].Scheme))
		item := rulestest.Must(evidence.NewItem(scheme, rulestest.Must(hex.DecodeString(h.Items[id].Fingerprint))))
		members := v.Layout.Members(v.Assign(item).Home)
		committees[fmt.Sprint(slices.Sorted(slices.Values(members)))] = true
	}
	for _, tally := range h.Tallies {
		if junk[tally.Item] && tally.Sent < h.Header.Epoch {
			committees[fmt.Sprint(slices.Sorted(slices.Values(tally.Body.Committee)))] = true
		}
	}
	needCases(t, "items of junk", len(junk), 50)
	if len(committees) != 1 {
		t.Errorf("the junk has %d committees", len(committees))
	}
}
