package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// distrustful returns a world that takes nobody's word alone, once all are current. It has three sources, and its last third lie.
func distrustful(t *testing.T, peers roster.ID, changes ...func(*roster.Sizes)) *world {
	t.Parallel()
	w := newWorld(t, setting{readsAtTick: true}, rulestest.NewDistrustful(sigtest.Backend{}, int(peers), changes...))
	w.honest, w.liars = span(0, peers-peers/3), span(peers-peers/3, peers)
	w.restart(w.Roster.IDs()...)
	w.awaitTheStart()
	return w
}

// stampFor has a source stamp an item for some holders, who report it.
func (w *world) stampFor(source int, item evidence.Item, holders ...roster.ID) (reports []evidence.Report) {
	for _, holder := range holders {
		r := w.StampBy(source, item, holder, w.epoch())
		rulestest.Must(w.peers[holder].Observe(w.now(holder), item, r.Evidence))
		reports = append(reports, r)
	}
	return reports
}

func (w *world) allSay(status string, item evidence.Item) bool {
	return w.verdicts(item, w.honest...)[status] == len(w.honest)
}

// The liars report what their source has stamped, and also hand every juror proofs of their own.
func TestALyingSourceAndAThirdOfTheMembersListNothing(t *testing.T) {
	w := distrustful(t, 36)
	reported, pressed := w.item(evidence.Stamp), w.item(evidence.Stamp)
	w.stampFor(0, reported, w.liars...)
	w.await("the reports to be saved", 20*time.Second, func() bool { return w.saved(reported, w.liars[0]) })

	press := func(liar roster.ID, reports []evidence.Report) {
		proof := rules.Proof{Item: pressed, CountedIn: w.epoch(), Reports: reports}
		for _, juror := range w.honest {
			_, seat := w.place(juror)
			w.say(liar, w.Message(proof, w.epoch()).Along(seat, liar, juror), juror)
		}
	}
	var stamps []evidence.Report
	for _, liar := range w.liars {
		stamps = append(stamps, w.StampBy(0, pressed, liar, w.epoch()))
	}
	members, _ := w.split(w.Assign(pressed).Home)
	press(members[0], stamps[:w.Roster.Sizes.Need])
	press(members[0], stamps)
	unlisted := func() bool { return w.allSay(client.NotPopular, reported) && w.allSay(client.NotPopular, pressed) }
	if w.within(20*time.Second, func() bool { return !unlisted() }) {
		t.Fatalf("honest peers say %v and %v", w.verdicts(reported, w.honest...), w.verdicts(pressed, w.honest...))
	}

	// With a second source both ways work, so it was for the sources that they failed.
	w.stampFor(1, reported, w.honest[0])
	stamps[0] = w.StampBy(1, pressed, w.liars[0], w.epoch())
	press(members[1], stamps[:w.Roster.Sizes.Need])
	w.await("both listings", 10*time.Second, func() bool { return w.allSay(client.Popular, reported) && w.allSay(client.Popular, pressed) })
}

// The ladder leaves some of 59 holders out of a recount, and a first proof all but four.
func TestTheOnlyStampOfASecondSourceIsInEveryProof(t *testing.T) {
	w := distrustful(t, 60)
	var items []evidence.Item
	for lone := range roster.ID(20) {
		item := w.item(evidence.Stamp)
		w.stampFor(0, item, slices.Delete(span(0, 59), int(lone), int(lone)+1)...)
		w.stampFor(2, item, lone)
		items = append(items, item)
	}
	w.await("the listings", 5*time.Second, func() bool {
		return !slices.ContainsFunc(items, func(item evidence.Item) bool { return w.certifiedAt(item, w.honest...) < len(w.honest) })
	})
	w.await("the recounts", 20*time.Second, func() bool {
		return !slices.ContainsFunc(items, func(item evidence.Item) bool { return w.shownCount(item) != 57 })
	})
	w.wantShown(w.honest, items...)
}

// Among 100 the bar is 35, and the rungs are 32, 34 and 36. The last holder comes when the members have just recounted.
func TestClaimsArePopularAsSoonAsLiarsCouldNotHaveMadeThem(t *testing.T) {
	w := distrustful(t, 100)
	item := w.item(evidence.Claim)
	for i, holders := range [][]roster.ID{w.liars, w.honest[:1]} {
		w.deliver(item, holders...)
		w.await("the recount", params.RecountEvery(rulestest.Epoch)+5*time.Second, func() bool {
			if said := w.verdicts(item, w.honest...); w.certifiedAt(item, w.honest...) > 0 {
				t.Fatalf("with all the liars and %d other holders, honest peers say %v", i, said)
			}
			return w.count(item) == 32+2*i && w.allSay(client.Reported, item)
		})
	}
	w.deliver(item, w.honest[1])
	came := w.elapsed
	w.await("it to be popular", params.RecountEvery(rulestest.Epoch)/3, func() bool { return w.certifiedAt(item, w.honest...) == len(w.honest) })
	t.Logf("that took %v", w.elapsed-came)
	w.wantShown(w.honest, item)
}
