package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/lab/check"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/lab/workload"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// These tests set up hardships that the built-in workloads meet only by luck,
// and judge them by the history alone. Package planted shows that each can fail.

// hardship is a trace that a test can add to.
type hardship struct {
	header   trace.Header
	lines    []trace.Line
	pursue   func(history.Report) bool
	revisit  bool
	overhear func(at time.Duration, from, to roster.ID, frame []byte)
	ticked   func(at time.Duration, id roster.ID, l *list.List)
	seed     uint64 // 1 if unset
}

func newHardship(t *testing.T, name string, o workload.Options) *hardship {
	o.Epoch, o.Seed = cmp.Or(o.Epoch, 10*time.Second), 1
	w, err := workload.New(name, o)
	if err != nil {
		t.Fatal(err)
	}
	hs := &hardship{header: w.Header}
	if err := w.Generate(func(l trace.Line) error { hs.add(l); return nil }); err != nil {
		t.Fatal(err)
	}
	return hs
}

func (hs *hardship) add(lines ...trace.Line) { hs.lines = append(hs.lines, lines...) }

func (hs *hardship) lies(peer int) bool { return slices.Contains(hs.header.Liars, peer) }

// run simulates the trace, which must break no promise that the checker knows.
func (hs *hardship) run(t *testing.T) (*history.History, check.Summary) {
	slices.SortStableFunc(hs.lines, func(a, b trace.Line) int { return cmp.Compare(a.T, b.T) })
	h, err := Run(t.Context(), Options{Header: hs.header, Next: linesOf(hs.lines), Seed: cmp.Or(hs.seed, 1), Pursue: hs.pursue, Revisit: hs.revisit, Overhear: hs.overhear, Ticked: hs.ticked})
	if err != nil {
		t.Fatal(err)
	}
	res := check.Run(h)
	for _, v := range res.Violations {
		t.Error(v)
	}
	return h, res.Summary
}

// needCases fails a test that met too little of its hardship to mean anything.
func needCases(t *testing.T, what string, cases, least int) {
	t.Logf("%d %s", cases, what)
	if cases < least {
		t.Errorf("only %d %s; the test needs %d", cases, what, least)
	}
}

func TestACutOffPeerCatchesUp(t *testing.T) {
	t.Parallel()
	_, summary := newHardship(t, "partition", workload.Options{Nodes: int(size(12, 48)), Rate: 2}).run(t)
	needCases(t, "heals", summary.Heals, 1)
}

// The brief's own case. Liars give receipts, and keep the reports from honest members.
func TestPromiseOneHoldsWhileAThirdLieAndFivePercentRestart(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "churn", workload.Options{Nodes: 60, Epochs: int(size(1, 3)), Rate: 1})
	for _, l := range hs.lines {
		if l.Fault == trace.Kill && (len(l.Peers) != 3 || slices.ContainsFunc(l.Peers, hs.lies)) {
			t.Fatalf("%v are not three honest peers", l.Peers)
		}
	}
	hs.dropping()
	campaigns := hs.campaigns(rand.New(rand.NewPCG(1, 1)))
	_, summary := hs.run(t)
	needCases(t, "items that fell due", summary.Checked.Listed, campaigns)
	if summary.Apart.Items > 0 {
		t.Errorf("%d items were set apart", summary.Apart.Items)
	}
}

// Every other peer of a small network is a neighbour, and goes on sending heartbeats.
func TestAStarvedPeerSaysStale(t *testing.T) {
	t.Parallel()
	others := []int{1, 2, 3, 4, 5, 6, 7}
	hs := &hardship{header: trace.Header{Nodes: 8, Epoch: 10, Epochs: 1, Popular: 0.625, Rare: 0.25, Liars: others}}
	hs.add(trace.Line{T: 3, Attack: trace.Eclipse, Victims: []int{0}, By: others})
	h, summary := hs.run(t)
	needCases(t, "answers of a starved peer", summary.Withheld, 10)
	for _, s := range h.Statuses {
		if s.Received < h.Watched && 2*s.Links <= len(others) {
			t.Errorf("it had only %d links at %v, so this was a cut", s.Links, s.Received)
		}
	}
}

func TestReportsAreSavedWhileLiarsAreSilent(t *testing.T) {
	t.Parallel()
	h, summary := newHardship(t, "silent", workload.Options{Nodes: int(size(30, 120)), Epochs: int(size(5, 3)), Rate: 1}).run(t)
	needCases(t, "followed reports", len(followed(h)), 100)
	if t.Log(summary.SavedShare, "saved"); summary.SavedShare < 0.99 {
		t.Errorf("only %v of reports were saved", summary.SavedShare)
	}
}

// holding names a holder's report.
type holding struct {
	peer int
	item history.ItemID
}

// followed says of each report asked after during the watch whether it was seen saved.
func followed(h *history.History) map[holding]bool {
	saved := map[holding]bool{}
	for _, r := range h.Reports {
		if id := (holding{r.Peer, r.Item}); r.Code == http.StatusOK && r.Sent < h.Watched {
			saved[id] = saved[id] || r.Body.State == "saved"
		}
	}
	return saved
}

// honestSigners returns the honest members among a report's receipts.
func (hs *hardship) honestSigners(r history.Report) (signers []int) {
	for _, receipt := range r.Body.Receipts {
		if !hs.lies(receipt.Member) {
			signers = append(signers, receipt.Member)
		}
	}
	return signers
}

// pursued requires every pursued report to be in its tally, and returns them.
func pursued(t *testing.T, h *history.History) (reports []history.Report) {
	for _, a := range h.Audits {
		if r := a.Report; r.Received < h.Watched {
			reports = append(reports, r)
			if last := a.Tallies[len(a.Tallies)-1]; !slices.Contains(last.Body.Holders, r.Peer) {
				t.Errorf("peer %d's report of %v, saved at %v, was not counted by %v", r.Peer, h.Items[r.Item], r.Received, last.Received)
			}
		}
	}
	return reports
}

// dropping has liars give receipts and keep the reports from honest members.
func (hs *hardship) dropping() { hs.add(trace.Line{Attack: trace.Drop, By: hs.header.Liars}) }

// A first run shows who is on a committee. In the second, a third of all peers lie, and all sit there.
func TestAReportThatOnlyLiarsSignedIsCounted(t *testing.T) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: 45, Epochs: 2, Rate: 1})
	h, _ := hs.run(t)
	committee := h.Audits[0].Report.Body.Committee
	hs.header.Liars = slices.Sorted(slices.Values(committee))[:min(len(committee)-1, hs.header.Nodes/3)]
	hs.dropping()
	hs.pursue = func(r history.Report) bool { return len(hs.honestSigners(r)) == 0 }
	h, _ = hs.run(t)
	needCases(t, "reports with liars' receipts alone", len(pursued(t, h)), 5)
}

// A first run finds the reports that the fewest honest members signed. One of them
// alone would show little: another copy of it may have reached the rest by luck.
func TestAReportOutlivesItsSignersDisks(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{24, 21}[:size(1, 2)] { // Among 21, more reports have only one honest signer.
		t.Run(fmt.Sprint(nodes), func(t *testing.T) { testAReportOutlivesItsSignersDisks(t, nodes) })
	}
}

func testAReportOutlivesItsSignersDisks(t *testing.T, nodes int) {
	t.Parallel()
	hs := newHardship(t, "steady", workload.Options{Nodes: nodes, Epochs: 2, Rate: 1, Liars: new(1.0 / 3)})
	hs.dropping()
	h, _ := hs.run(t)
	saved := slices.DeleteFunc(slices.Clone(h.Reports), func(r history.Report) bool {
		signers := len(hs.honestSigners(r))
		return signers == 0 || signers > len(r.Body.Committee)/3 ||
			r.Body.State != "saved" || r.Received > hs.header.Length() || slices.Contains(r.Body.Committee, r.Peer)
	})
	needCases(t, "saved reports to choose from", len(saved), int(size(1, 4)))
	slices.SortStableFunc(saved, func(a, b history.Report) int { return len(hs.honestSigners(a)) - len(hs.honestSigners(b)) })
	for _, target := range saved[:min(len(saved), int(size(1, 8)))] {
		t.Run(fmt.Sprint(target.Received), func(t *testing.T) {
			t.Parallel()
			(&hardship{header: hs.header, lines: slices.Clone(hs.lines)}).wipeSigners(t, target)
		})
	}
}

// wipeSigners runs as before until a report is saved, and then wipes its honest signers, with others up to a third.
func (hs *hardship) wipeSigners(t *testing.T, target history.Report) {
	wiped, third := hs.honestSigners(target), len(target.Body.Committee)/3
	for _, member := range target.Body.Committee {
		if len(wiped) < third && !hs.lies(member) && !slices.Contains(wiped, member) {
			wiped = append(wiped, member)
		}
	}
	if len(wiped) != third {
		t.Fatalf("%v are not a third of %v", wiped, target.Body.Committee)
	}
	hs.add(trace.Line{T: (target.Received + time.Millisecond).Seconds(), Fault: trace.Wipe, Peers: wiped})
	hs.pursue = func(r history.Report) bool { return r.Received <= target.Received && !slices.Contains(wiped, r.Peer) }
	h, _ := hs.run(t)
	reports := pursued(t, h)
	needCases(t, "reports saved before the wipe", len(reports), 1)
	if !slices.ContainsFunc(reports, func(r history.Report) bool { return r.Answer == target.Answer }) {
		t.Error("the second run did not save the report as the first did")
	}
}

// campaigns adds an item that only just has to be listed every other second, to the trace's end.
func (hs *hardship) campaigns(random *rand.Rand) (added int) {
	for at := 1.0; at < hs.header.Length().Seconds(); at, added = at+2, added+1 {
		honest := slices.DeleteFunc(random.Perm(hs.header.Nodes), hs.lies)
		popular := int(math.Ceil(hs.header.Popular * float64(len(honest))))
		hs.add(trace.Line{T: at, Deliver: fmt.Sprintf("%032x", added), To: honest[:popular]})
	}
	return added
}

// listedFakes counts the items delivered to nobody that were listed while the trace still had campaigns to come.
func (hs *hardship) listedFakes(h *history.History) int {
	fakes := map[history.ItemID]bool{}
	for _, l := range h.Lists {
		for _, id := range l.Entries {
			if l.Received < hs.header.Length()-2*time.Second {
				fakes[h.Entries[id].Item] = true
			}
		}
	}
	for _, o := range h.Offers {
		delete(fakes, o.Item)
	}
	return len(fakes)
}

// Liars flood with shared, distinct and aimed fakes, and bury half the
// campaigns, while one relay gets 30 times the average relay's mail.
func TestFloodsTakeNothingFromRealMail(t *testing.T) {
	t.Parallel()
	// True claims cost two signatures' work each, so that network is small, and all its liars share a flood.
	// Their fakes are listed at a trickle, so it takes longer epochs for many to pile up well before any expires;
	// and a flood just too small to be blamed, as a larger one gets less of the jury.
	for _, tc := range []struct {
		name, scheme  string
		nodes         uint64
		epoch         time.Duration
		claims, fakes int
	}{
		{"stamp", "stamp", size(12, 30), 10 * time.Second, 10_000, 0},
		{"claim", "claim", 12, 10 * time.Second, 10_000, 1},
		{"long", "claim", 12, 20 * time.Second, 10_000, 1},
		{"pile-up", "claim", 12, 20 * time.Second, 3000, 1200},
	}[:size(1, 4)] {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			hs := newHardship(t, "siege", workload.Options{Nodes: int(tc.nodes), Epoch: tc.epoch, Epochs: 2, Rate: 2, Scheme: tc.scheme})
			flood := trace.Line{Attack: trace.Grind, Count: tc.claims, By: hs.header.Liars[:len(hs.header.Liars)/3]}
			if tc.scheme == "claim" {
				hs.lines = slices.DeleteFunc(hs.lines, func(l trace.Line) bool { return l.Attack == trace.Flood })
				flood.Attack, flood.Shared, flood.By = trace.Flood, true, hs.header.Liars
			}
			hs.add(flood)
			giant, random := hs.firstHonest(), rand.New(rand.NewPCG(1, 1))
			hs.relay(giant, 30*workload.DefaultRate, random)
			campaigns := hs.campaigns(random)
			hs.pursue = func(r history.Report) bool { return r.Peer == giant }

			h, summary := hs.run(t)
			needCases(t, "popular items", summary.Checked.Listed, campaigns+5)
			needCases(t, "listed fakes", hs.listedFakes(h), tc.fakes)
			needCases(t, "of the large relay's reports", len(pursued(t, h)), 25)
			for id, saved := range followed(h) {
				if id.peer == giant && !saved {
					t.Errorf("the large relay's report of %v was never saved", h.Items[id.item])
				}
			}
			for _, p := range h.Posts {
				if p.Peer == giant && len(p.Others) > 0 {
					t.Errorf("the large relay refused %d deliveries at %v, with code %d", len(p.Others), p.Received, p.Code)
				}
			}
		})
	}
}

func (hs *hardship) firstHonest() (peer int) {
	for hs.lies(peer) {
		peer++
	}
	return peer
}

// relay gives a peer so many messages of its own a second, to the trace's end.
func (hs *hardship) relay(peer, perSecond int, random *rand.Rand) {
	for i := range int(hs.header.Length().Seconds()) * perSecond {
		hs.add(trace.Line{T: float64(i) / float64(perSecond), Deliver: fmt.Sprintf("%016x%016x", random.Uint64(), i), To: []int{peer}})
	}
}
