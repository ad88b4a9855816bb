package feed_test

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// The only head came as its epoch ended. In a short epoch, every head is as new as that.
func TestNoWitnessThatHoldsAParentVotesForABreak(t *testing.T) {
	disk, always := store.New(&rulestest.Log{}), func(wire.Period) bool { return true }
	book := feed.Book{Feed: feed.New(disk, feed.Owner{Genesis: network.Genesis, Rosters: chainOf(network), Wants: always})}
	came := role.Moment{Time: clock.Time{Wall: network.Genesis.StartOf(2).Add(-params.Tick), Mono: time.Minute}, Epoch: 1}
	parent := network.Head(rules.FirmHead, came.Wall)
	parent.Past = book.Past(parent)
	book.Take(came, network.Update(parent), juries)
	disk.StartSync(came.Mono)
	disk.EndSync(nil)
	book.Synced()

	continues := func(after time.Duration, names ...rules.Name) bool {
		head := network.Head(rules.FirmHead, came.Wall.Add(after), names...)
		head.Past = book.Past(head)
		return book.Continues(came.Mono+after-params.OweAfter, head)
	}
	for _, held := range []time.Duration{params.Tick, 3 * time.Second, 5 * time.Second, 10 * time.Second} {
		if orphan, child := continues(held), continues(held, parent.Name()); orphan || !child {
			t.Errorf("after %v it votes for a break: %v, and for a child: %v", held, orphan, child)
		}
	}
	if !continues(rulestest.Epoch + time.Second) {
		t.Error("after an epoch with no head it refuses a break, so no head can follow")
	}
}

func TestTheSummariesOfAHeadAreHandedOverInItsOwnForm(t *testing.T) {
	at := network.Genesis.StartOf(2)
	listing := network.Update(network.Proposal(at, rules.Entry{Item: rulestest.Item(1), Count: 9, CountedIn: 2}))
	named := rules.SummaryOf(listing.Update().Proposal, rules.Bars{})
	for _, want := range []rules.Summary{named, named.Unnamed()} {
		var got []rules.Ref
		disk := store.New(&rulestest.Log{})
		f := feed.New(disk, feed.Owner{
			Genesis: network.Genesis, Rosters: chainOf(network), Wants: func(wire.Period) bool { return true },
			Summed: func(_ rules.Update, summaries []rules.Summary) {
				for _, s := range summaries {
					got = append(got, s.Ref())
				}
			},
		})
		head := network.Head(rules.FirmHead, at, listing.Name())
		head.Past, _ = rules.Sum(nil, []rules.Ref{want.Ref()}, at)
		now := role.Moment{Time: clock.Time{Wall: at, Mono: time.Minute}, Epoch: 2}
		f.Take(now, listing, juries)
		f.Take(now, network.Update(head), juries)
		disk.StartSync(now.Mono)
		disk.EndSync(nil)
		if f.Synced(); !slices.Equal(got, []rules.Ref{head.Past[0], want.Ref()}) {
			t.Errorf("for a head with the notes %+v it handed over %v", want.Notes, got)
		}
	}
}
