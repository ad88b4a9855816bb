//go:build growth

package growth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/e2e/traffic"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

const (
	messageEvery = 50 * time.Millisecond
	watchEvery   = time.Second
	maxHolders   = 8
	askers       = 3
)

// mail delivers messages all along, and checks the promises by what the peers' APIs answer.
type mail struct {
	*network
	*traffic.Load

	outageMu sync.Mutex
	// From outageFrom to outageTo over a third of the roster is down. Listings and receipts are not
	// promised then, and peers may be stale. No answer may be false, even so.
	outageFrom, outageTo float64
}

func startTraffic(n *network) *mail {
	tr := &mail{network: n, Load: traffic.New(n.t)}
	tr.Every(messageEvery, func() { tr.Go(tr.message) })
	epochs := map[*machine]uint64{}
	tr.Every(watchEvery, func() { tr.watch(epochs) })
	return tr
}

// finish also makes sure that the promises, and any other kinds of check, were checked.
func (tr *mail) finish(kinds ...string) {
	checked := tr.Finish()
	for _, what := range append(kinds, "listed", "not listed", "count", "saved", "once", "epoch", "current") {
		if checked[what] == 0 {
			tr.t.Errorf("%q was never checked", what)
		}
	}
}

func (tr *mail) setOutage(from, to float64) {
	tr.outageMu.Lock()
	defer tr.outageMu.Unlock()
	tr.outageFrom, tr.outageTo = from, to
}

// outageSince reports whether the time since then overlaps the outage, and whether it all comes after.
func (tr *mail) outageSince(then float64) (during, after bool) {
	tr.outageMu.Lock()
	defer tr.outageMu.Unlock()
	begun := tr.outageFrom > 0
	return begun && then < tr.outageTo, begun && then >= tr.outageTo
}

// expect counts a check of what m said, unless the test has killed m.
func (tr *mail) expect(what string, m *machine, ok bool, format string, args ...any) {
	if ok || m.up.Load() {
		tr.Expect(what, fmt.Sprintf("epoch %.2f, %s", tr.now(), m.name), ok, format, args...)
	}
}

func pick(peers []*machine, most int) []*machine {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(most, len(peers))]
}

// message delivers a new one to some peers, and asks about it an epoch later. By then a listing must be scored, and after the lease it must be shown.
func (tr *mail) message() {
	fingerprint := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
	began, first := tr.now(), tr.epoch()
	holders := pick(tr.serving(first, first), 1+rand.IntN(maxHolders))
	var staying []*machine // the holders that accepted it, and are members for as long as it counts
	calledIn, reportedIn := map[*machine]uint64{}, map[*machine]uint64{}
	for _, m := range holders {
		calledIn[m] = tr.epoch()
		answer, err := m.api.Observe(tr.Ctx, []client.Observation{{Fingerprint: fingerprint}}, client.WaitDisk)
		accepted := err == nil && answer.Results[0].Error == ""
		if outage, _ := tr.outageSince(began); !outage && slices.Contains(tr.serving(first, tr.epoch()), m) {
			tr.expect("accepted", m, accepted, "%+v, %v", answer, err)
		}
		if accepted && slices.Contains(tr.serving(first, first+2), m) {
			staying, reportedIn[m] = append(staying, m), answer.Results[0].ReportEpoch
		}
	}
	if !tr.sleep(tr.period) {
		return
	}
	for _, m := range pick(tr.serving(tr.epoch(), tr.epoch()+1), 1) {
		tr.Go(func() { tr.audit(m, fingerprint, began, holders) })
	}
	for _, m := range pick(staying, 1) {
		tr.Go(func() {
			dated := tr.dateOf(m, fingerprint, calledIn[m], reportedIn[m])
			for later := range uint64(rules.Hold) {
				tr.Go(func() { tr.awaitSaved(m, fingerprint, began, dated+later) })
			}
		})
	}
	ask := func(mayBeHeld bool) {
		for _, m := range pick(tr.serving(tr.epoch(), tr.epoch()+1), askers) {
			tr.lookUp(m, fingerprint, began, len(staying), len(holders), mayBeHeld)
		}
	}
	tr.Go(func() { ask(true) })
	if tr.sleep(params.Lease(tr.period)) {
		ask(false)
	}
}

// sleep says whether the traffic is still wanted after so long.
func (tr *mail) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-tr.Ctx.Done():
		return false
	}
}

func (tr *mail) lookUp(m *machine, fingerprint string, began float64, least, most int, mayBeHeld bool) {
	item, err := m.api.Lookup(tr.Ctx, fingerprint, "")
	outage, after := tr.outageSince(began)
	needThen, needNow := tr.at(uint64(began)).Sizes.Need, tr.at(tr.epoch()).Sizes.Need
	complaint := fmt.Sprintf("%.8s, with %d to %d holders since %.2f, gave %+v (%v)", fingerprint, least, most, began, item, err)
	if item.Status == client.Popular {
		tr.expect("count", m, item.Count <= most && (outage || 4*item.Count >= 3*least), "%s", complaint)
	}
	listed := item.Status == client.Popular || mayBeHeld && item.Certified()
	switch {
	case most < min(needThen, needNow):
		tr.expect("not listed", m, item.Status != client.Popular && !item.Certified() && (outage || err == nil), "%s", complaint)
	case least >= max(needThen, needNow) && after:
		tr.expect("listed after the outage", m, listed, "%s", complaint)
	case least >= max(needThen, needNow) && !outage:
		tr.expect("listed", m, listed, "%s", complaint)
	}
}

// audit checks that a committee counts only true holders, and each once.
func (tr *mail) audit(m *machine, fingerprint string, began float64, holders []*machine) {
	epoch := uint64(began) + 1
	var may []uint32
	for _, holder := range holders {
		id, ok := tr.idIn(tr.at(epoch), holder)
		if !ok { // A report of a leaver's last epoch counts in the next one too.
			id, ok = tr.idIn(tr.at(epoch-1), holder)
		}
		if ok {
			may = append(may, uint32(id))
		}
	}
	tally, err := m.api.Tally(tr.Ctx, fingerprint, "", epoch)
	if err != nil {
		return // A peer that is an instant behind does not know that epoch yet.
	}
	stranger := slices.ContainsFunc(tally.Holders, func(id uint32) bool { return !slices.Contains(may, id) })
	twice := len(slices.Compact(slices.Sorted(slices.Values(tally.Holders)))) < len(tally.Holders)
	tr.expect("once", m, !stranger && !twice && (tally.Count == nil || *tally.Count <= len(may)), "%.8s has holders %v, and may have %v", fingerprint, tally.Holders, may)
}

// dateOf returns the epoch of a claim's date. A call that waits at the node across an epoch's end
// is dated by its arrival, though its answer names the epoch in which it was taken.
func (tr *mail) dateOf(m *machine, fingerprint string, calledIn, reportedIn uint64) uint64 {
	if calledIn >= reportedIn {
		return reportedIn
	}
	report, err := m.api.Report(tr.Ctx, fingerprint, "", reportedIn)
	if err != nil || report.ReportEpoch != reportedIn-1 {
		return reportedIn
	}
	tr.say("%s dated %.8s in epoch %d, and took it in %d", m.name, fingerprint, report.ReportEpoch, reportedIn)
	return report.ReportEpoch
}

// awaitSaved checks that a report has receipts from most of an epoch's committee, two epochs after its mail came.
func (tr *mail) awaitSaved(m *machine, fingerprint string, began float64, epoch uint64) {
	report, err := m.api.Report(tr.Ctx, fingerprint, "", epoch)
	for report.State != client.Saved && tr.now() < began+2 && tr.Ctx.Err() == nil {
		time.Sleep(watchEvery / 4)
		report, err = m.api.Report(tr.Ctx, fingerprint, "", epoch)
	}
	if outage, _ := tr.outageSince(began); !outage || report.State == client.Saved {
		saved := report.State == client.Saved && 2*len(report.Receipts) > len(report.Committee)
		tr.expect("saved", m, saved, "%.8s of %.2f is %q with %d receipts (%v)", fingerprint, began, report.State, len(report.Receipts), err)
	}
}

// watch asks every serving peer for its standing once.
func (tr *mail) watch(epochs map[*machine]uint64) {
	began := tr.now()
	peers := tr.serving(tr.epoch(), tr.epoch()+1)
	var stale []string
	for _, m := range peers {
		// Clocks may be 2 s apart, so a peer may be that late with an epoch.
		due := tr.genesis.EpochAt(time.Now().Add(-2 * time.Second))
		status, err := m.api.Status(tr.Ctx)
		if (err != nil || status.Stale) && m.up.Load() {
			stale = append(stale, fmt.Sprintf("%s: %s (%v)", m.name, status.Why, err))
		}
		if outage, _ := tr.outageSince(began); outage {
			due = 0
		}
		if err == nil {
			due, epochs[m] = max(due, epochs[m]), status.Epoch
			tr.expect("epoch", m, status.Epoch >= due, "it is in epoch %d, and should be in %d", status.Epoch, due)
		}
	}
	if outage, _ := tr.outageSince(began); !outage {
		tr.ExpectNoWave(fmt.Sprintf("epoch %.2f", tr.now()), stale, len(peers))
	}
}
