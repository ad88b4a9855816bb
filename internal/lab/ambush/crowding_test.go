package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// share has a liar give its mates true reports, at a pace that they can take.
func (w *world) share(liar roster.ID, reports []evidence.Report) {
	place, _ := w.Layout.Place(liar)
	for tick := range slices.Chunk(reports, 3*rules.MaxBatchReports) {
		for part := range slices.Chunk(tick, rules.MaxBatchReports) {
			for _, mate := range w.Layout.Members(place.Committee) {
				w.say(liar, carrying(scene.Shares, w.Period(w.epoch()), part...), mate)
			}
		}
		w.tick()
	}
}

// fill has one lying member fill its committee's common room for this epoch with its own claims. It takes no others' reports.
func (w *world) fill(liar roster.ID) {
	const room = 78_000 // a little over that of 64 peers, in an epoch of 20 s
	place, _ := w.Layout.Place(liar)
	w.Drop(scene.Reports, scene.To(liar))
	claims := make([]evidence.Report, room)
	for i := range claims {
		claims[i] = w.ReportAt(w.claimAt(place.Committee), liar, w.wall())
	}
	w.share(liar, claims)
}

// One liar fills the home. A spammer sends one relay 5,400 messages whose home that is, and then its campaign.
func TestAHolderIsNotCrowdedOut(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	holders := w.others(5, home)
	for range 5400 {
		w.deliver(w.claimAt(0), holders[0])
	}
	w.fill(home[0])
	w.deliver(item, holders[:4]...)
	w.wantListed(item, holders[4], 4)
	got := w.tally(holders[4], item, 1)
	if r, _ := w.peers[holders[0]].Report(item, 1); r.Receipt != nil && got.Count < 4 {
		t.Errorf("promise 3: the relay's report is saved, at committee %d, and the count is %d of 4", r.CommitteeIndex, got.Count)
	}
}

// The same at both the home and its twin, with a liar in each. The relay's report comes before the others, and is saved at a later fallback.
func TestAHolderThatIsCrowdedOutOfBothKeepersIsCounted(t *testing.T) { crowdOutOfBothKeepers(t, 1) }

// The one holder that has room makes room for one of the other three at each member, and batches bring those together.
func TestAnItemIsListedThoughMostOfItsHoldersAreCrowdedOut(t *testing.T) {
	crowdOutOfBothKeepers(t, 3)
}

// The same, but the holder that has room comes first, and the others one by one. Every member then takes the same guest.
func TestAnItemIsListedThoughItsCrowdedOutHoldersComeInTurn(t *testing.T) {
	w, item, holders := crowdBothKeepers(t, 3)
	w.save(item, holders[3])
	w.save(item, holders[0])
	w.save(item, holders[1:3]...)
	w.wantListed(item, holders[4], 4)
}

func crowdOutOfBothKeepers(t *testing.T, relays int) {
	w, item, holders := crowdBothKeepers(t, relays)
	w.save(item, holders[:relays]...)
	w.deliver(item, holders[relays:4]...)
	w.wantListed(item, holders[4], 4)
}

// crowdBothKeepers returns an item and five peers, of which the first few have no room left at its home and its twin.
func crowdBothKeepers(t *testing.T, relays int) (*world, evidence.Item, []roster.ID) {
	w := newTown(t, 64, 20*time.Second)
	item := w.claimAt(0)
	twin := w.Assign(item).Committee(1)
	holders := w.others(5, w.firstCommittees(item, 2))
	for sent := 0; sent < 5400; {
		if spam := w.claimAt(0); w.Assign(spam).Committee(1) == twin {
			w.deliver(spam, holders[:relays]...)
			sent++
		}
	}
	liars := []roster.ID{w.Layout.At(0, 0), w.Layout.At(twin, 0)}
	w.Drop(scene.Reports, scene.To(liars...))
	// One run of claims serves both liars.
	for range 78_000 / (3 * rules.MaxBatchReports) {
		var claims []evidence.Report
		for len(claims) < 3*rules.MaxBatchReports {
			if junk := w.claimAt(0); w.Assign(junk).Committee(1) == twin {
				claims = append(claims, w.ReportAt(junk, liars[0], w.Genesis.Start))
			}
		}
		for part := range slices.Chunk(claims, rules.MaxBatchReports) {
			for _, liar := range liars {
				place, _ := w.Layout.Place(liar)
				for _, mate := range w.Layout.Members(place.Committee) {
					w.say(liar, carrying(scene.Shares, w.Period(1), part...), mate)
				}
			}
		}
		w.tick()
	}
	return w, item, holders
}

// One liar fills a committee, and replays there 1,200 reports that a relay has sent to other homes. Then a home fails.
func TestReplaysUseUpNoFallback(t *testing.T) {
	for name, replayed := range map[string]int{"control": 0, "replayed": 1200} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 64, 20*time.Second)
			item := w.claimAt(0)
			first := w.Assign(item).Committee(1)
			home, fallback := w.Layout.Members(0), w.Layout.Members(first)
			holders := w.others(5, home, fallback)
			var seen []evidence.Report
			for range replayed {
				other := w.claimAt(w.Assign(item).Committee(2))
				w.deliver(other, holders[0])
				seen = append(seen, w.ReportAt(other, holders[0], w.wall())) // These are the bytes that the relay sends.
			}
			w.share(fallback[0], seen)
			w.fill(fallback[0])
			w.kill(home...)
			w.deliver(item, holders[:4]...)
			w.wantListed(item, holders[4], 4)
		})
	}
}
