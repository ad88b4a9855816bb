package ambush

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// The home fails, but for one liar: the member that made the early holder's receipt. It sends that receipt again and again.
func TestOneLiarCannotHideAFailedHome(t *testing.T) {
	for name, replays := range map[string]bool{"control": false, "replayed": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item, home := w.claimAt(0), w.Layout.Members(0)
			holders := w.others(5, home)
			receipt := w.first(scene.Receipts)
			w.save(item, holders[0])
			w.run(time.Second)
			liar := receipt.Origin
			w.kill(slices.DeleteFunc(home, func(id roster.ID) bool { return id == liar })...)
			w.Drop(scene.Routed, scene.To(liar))
			w.acts = func() {
				if replays && w.elapsed%time.Second == 0 {
					w.say(liar, *receipt, holders[0])
				}
			}
			w.save(item, holders[1:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}

// A real reporter among 400,000 peers, with the default sizes, the planned mail and epochs of five minutes. Every home
// gives receipts at once, but one in ten fails for good just after its first. Their reports should all reach another committee.
func TestAHolderInALargeNetworkFollowsItsFailedHomes(t *testing.T) {
	t.Parallel()
	w := townRules(400_000, 5*time.Minute)
	failed, signedFor, followed := map[int]bool{}, map[evidence.Item]bool{}, map[evidence.Item]bool{}
	loneReporter(w, w.Roster.Sizes.PlannedMail, 3*w.Genesis.Epoch, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		if failed[committee] || item == "" {
			return !failed[committee]
		}
		atHome := w.Assign(item).Home == committee
		followed[item] = followed[item] || !atHome
		if atHome && committee%10 == 0 && at < w.Genesis.Epoch {
			failed[committee], signedFor[item] = true, true
		}
		return true
	})
	all := len(signedFor)
	maps.DeleteFunc(signedFor, func(item evidence.Item, _ bool) bool { return followed[item] })
	if len(signedFor) > 0 || all == 0 {
		t.Errorf("of %d reports whose homes failed in epoch 1, %d have reached no other committee by the end of epoch 3", all, len(signedFor))
	}
}

// The first report is saved, and its home and twin then fail. It counts for only another epoch, so its holder cannot wait for its links to drain.
func TestACongestedHolderFollowsItsFailedKeepersWithinAnEpoch(t *testing.T) {
	const epoch, failure = 20 * time.Second, 8 * time.Second
	w, first, followed := townRules(1000, epoch), rulestest.Item(0), false
	loneReporter(w, 1, failure+epoch, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		choice, belongs := w.Assign(first).Choice(committee)
		followed = followed || item == first && choice >= rules.Keepers
		return at < failure || !belongs || choice >= rules.Keepers
	}, func(now *role.Moment) { now.Pressed = true })
	if !followed {
		t.Error("an epoch after its keepers failed, the report has reached no other committee")
	}
}

// Its home is down, and its links have a long queue, but it has sent them little.
func TestAHolderWithSlowLinksRetriesAboutAsSoonAsOthers(t *testing.T) {
	retriedAt := func(congested bool) time.Duration {
		return firstRetry(func(now *role.Moment) { now.Pressed = congested })
	}
	if slow, usual := retriedAt(true), retriedAt(false); slow == 0 || slow > usual*3/2 {
		t.Errorf("it tries again after %v, and others after %v", slow, usual)
	}
}

// firstRetry returns when a holder first tries again with a report whose home is down.
func firstRetry(change func(*role.Moment)) (retried time.Duration) {
	w, first := townRules(1000, 20*time.Second), rulestest.Item(0)
	loneReporter(w, 1, 30*time.Second, 0, func(at time.Duration, item evidence.Item, committee int) bool {
		if item == first && at > 2*time.Second && retried == 0 {
			retried = at
		}
		return committee != w.Assign(first).Home
	}, change)
	return retried
}

// No peer lies. One holder once had three timeouts from a committee, which has long been well again.
// When another committee fails, that holder skips the first as a fallback, and the other holders do not.
func TestHoldersMeetAtOneFallback(t *testing.T) {
	for name, outage := range map[string]bool{"control": false, "after an outage": true} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item := w.claimAt(0)
			first := w.Assign(item).Committee(1)
			home, fallback := w.Layout.Members(0), w.Layout.Members(first)
			holders := w.others(5, home, fallback)
			if outage {
				w.kill(fallback...)
				for range 3 {
					w.deliver(w.claimAt(first), holders[0])
				}
				w.run(5 * w.Genesis.Epoch)
				w.restart(fallback...)
			}
			w.run(3 * w.Genesis.Epoch)
			w.kill(home...)
			w.save(item, holders[:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}
