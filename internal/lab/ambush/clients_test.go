package ambush

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// item returns a new item. If a home is given, it has that one.
func (w *world) item(scheme evidence.Scheme, home ...int) evidence.Item {
	for {
		w.items++
		if item := rulestest.ItemOf(scheme, w.items); len(home) == 0 || w.Assign(item).Home == home[0] {
			return item
		}
	}
}

// claimAt returns a new claimed item with the given home.
func (w *world) claimAt(home int) evidence.Item { return w.item(evidence.Claim, home) }

// deliver has peers see an item.
func (w *world) deliver(item evidence.Item, holders ...roster.ID) {
	w.Helper()
	for _, holder := range holders {
		var stamp []byte
		if item.Scheme() == evidence.Stamp {
			stamp = w.ReportAt(item, holder, w.wall()).Evidence
		}
		if _, err := w.peers[holder].Observe(w.now(holder), item, stamp); err != nil {
			w.Fatal(err)
		}
	}
}

// deliverOne has one peer see an item, and returns its report.
func (w *world) deliverOne(item evidence.Item, holder roster.ID) evidence.Report {
	w.Helper()
	w.deliver(item, holder)
	return w.report(item, holder)
}

func (w *world) stale(id roster.ID) bool { return w.peers[id].Standing().Stale(w.now(id)) != "" }

func (w *world) status(id roster.ID) peer.Status { return w.peers[id].Status(w.now(id)) }

// countStale counts those of some peers that are.
func (w *world) countStale(ids ...roster.ID) (count int) {
	for _, id := range ids {
		if w.stale(id) {
			count++
		}
	}
	return count
}

// verdicts counts what some peers answer a lookup with.
func (w *world) verdicts(item evidence.Item, ids ...roster.ID) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		p := w.peers[id]
		counts[string(answer.Verdict(answer.Standing(p.Standing(), w.now(id)), p.List(), item).Status)]++
	}
	return counts
}

// flagged is promise 1: 95% of some peers answer that an item is popular.
func (w *world) flagged(item evidence.Item, ids ...roster.ID) bool {
	return 100*w.verdicts(item, ids...)["popular"] >= 95*len(ids)
}

// certifiedAt counts the peers that call an item popular, or are current and wait only for the lease on its denials to end.
func (w *world) certifiedAt(item evidence.Item, ids ...roster.ID) (peers int) {
	for _, id := range ids {
		l := w.peers[id].List()
		if e, has := l.Certified(item); has && !l.Bars().Reported(e) && !w.stale(id) {
			peers++
		}
	}
	return peers
}

// certified is flagged for a test that times a jury, or strikes before the lease is over.
func (w *world) certified(item evidence.Item, ids ...roster.ID) bool {
	return 100*w.certifiedAt(item, ids...) >= 95*len(ids)
}

// lease returns the longest that a calm network holds a certified entry.
func (w *world) lease() time.Duration {
	if !w.Layout.Meshed() && w.Genesis.Epoch >= params.LongLeaseEpoch {
		return params.LongLease + params.NameAfter
	}
	return params.Lease(w.Genesis.Epoch) + params.HeadSpread + params.NameAfter
}

// count returns the highest count of an item that the last peer has a certificate for, or 0.
func (w *world) count(item evidence.Item) int {
	entry, _ := w.peers[len(w.peers)-1].List().Certified(item)
	return entry.Count
}

// awaitTallied waits until a member has so many reports.
func (w *world) awaitTallied(member roster.ID, reports int, limit time.Duration) {
	w.Helper()
	w.await(fmt.Sprintf("member %d to have %d reports", member, reports), limit, func() bool {
		return w.status(member).TalliedReports >= reports
	})
}

func (w *world) saved(item evidence.Item, holder roster.ID) bool {
	r, _ := w.peers[holder].Report(item, w.epoch())
	return r.State == peer.Saved
}

// save delivers an item, and waits until each holder calls its report saved.
func (w *world) save(item evidence.Item, holders ...roster.ID) {
	w.Helper()
	w.deliver(item, holders...)
	for _, id := range holders {
		w.await(fmt.Sprintf("peer %d's report to be saved", id), 20*time.Second, func() bool { return w.saved(item, id) })
	}
}

// ask starts a question.
func (w *world) ask(asker roster.ID, item evidence.Item, epoch uint64) {
	w.Helper()
	if w.stale(asker) {
		w.Fatalf("setting up: the asker, peer %d, is stale", asker)
	}
	w.peers[asker].tallies = nil
	rulestest.Must(w.peers[asker].AskTally(w.now(asker), item, epoch))
}

// answer waits for the end of a question.
func (w *world) answer(asker roster.ID) peer.Tally {
	w.await("the tally", 10*time.Second, func() bool { return len(w.peers[asker].tallies) > 0 })
	return w.peers[asker].tallies[0]
}

func (w *world) tally(asker roster.ID, item evidence.Item, epoch uint64) peer.Tally {
	w.Helper()
	w.ask(asker, item, epoch)
	return w.answer(asker)
}

func townHolders(t peer.Tally) (ids []roster.ID) {
	for _, r := range t.Reports {
		ids = append(ids, r.Holder)
	}
	return ids
}

// townCounts returns the counts that members other than liars signed.
func townCounts(t peer.Tally, liars []roster.ID) (counts []int) {
	for _, signed := range t.Tallies {
		if !slices.Contains(liars, signed.Member) {
			counts = append(counts, signed.Count)
		}
	}
	return counts
}

// wantListed gives an item the two epochs of promise 1.
func (w *world) wantListed(item evidence.Item, at roster.ID, holders int) {
	w.Helper()
	listed := func() bool { _, listed := w.peers[at].List().Lookup(item); return listed }
	if !w.within(2*w.Genesis.Epoch, listed) {
		w.Errorf("promise 1: an item with %d honest, running holders is not listed after two epochs (need is %d; stale: %v)",
			holders, w.Roster.Sizes.Need, w.stale(at))
	}
}

// wantHolder holds a tally to promise 3.
func (w *world) wantHolder(asker roster.ID, item evidence.Item, epoch uint64, holder roster.ID) {
	w.Helper()
	if got := townHolders(w.tally(asker, item, epoch)); !slices.Contains(got, holder) {
		w.Errorf("promise 3: peer %d's report was saved, and the holders of epoch %d are %v", holder, epoch, got)
	}
}
