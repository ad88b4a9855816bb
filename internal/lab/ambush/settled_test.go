package ambush

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig/sigtest"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

var (
	settledFrom  = flag.Uint64("from", 1, "the first seed of TestAllMailCountsOnceLongFaultsAreOver")
	settledSeeds = flag.Uint64("seeds", 12, "how many seeds it plays")
)

// A mailing is what an item's relays have taken, and the most that any peer has listed of it.
type mailing struct {
	item    evidence.Item
	holders map[roster.ID]bool
	sources map[int]bool
	listed  int
	popular bool
}

// An ordeal is a network with a window and the default trust, under random faults that last for many epochs.
type ordeal struct {
	*world
	random   *rand.Rand
	latest   *rulestest.Network
	mailings []*mailing
}

// Once the network has settled, every delivery that was taken is in its tally, and the list has agreed with that in count and status.
func TestAllMailCountsOnceLongFaultsAreOver(t *testing.T) {
	for seed := *settledFrom; seed < *settledFrom+*settledSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &ordeal{random: rand.New(rand.NewPCG(seed, 0))}
			o.latest = rulestest.NewDistrustful(sigtest.Backend{}, []int{5, 7, 9, 12}[seed%4], withAnHour)
			o.world = newWorld(t, setting{readsAtTick: true}, o.latest)
			o.restart(o.Roster.IDs()...)
			o.awaitTheStart()
			o.mailFor(2, func() {})
			o.cutFor(4 + o.random.IntN(27))
			o.mailFor(o.random.IntN(2), func() {})
			o.watch(6 * o.Genesis.Epoch)
			for _, m := range o.mailings {
				o.judge(m)
			}
		})
	}
}

func (o *ordeal) anyone() roster.ID { return roster.ID(o.random.IntN(len(o.peers))) }

// cutFor parts up to half of the peers from the rest. Meanwhile peers stop and start, and the roster changes.
func (o *ordeal) cutFor(epochs int) {
	apart := o.random.Perm(len(o.peers))[:1+o.random.IntN(len(o.peers)/2)]
	o.Logf("epoch %d: %v of %d are cut off for %d epochs", o.epoch(), apart, len(o.peers), epochs)
	o.parted = func(a, b roster.ID) bool { return slices.Contains(apart, int(a)) != slices.Contains(apart, int(b)) }
	o.relink()
	o.mailFor(epochs, func() {
		switch id, fault := o.anyone(), o.random.IntN(8); {
		case o.peers[id].down || fault < 2:
			o.Logf("epoch %d: peer %d starts again", o.epoch(), id)
			o.restart(id)
		case fault == 2:
			o.Logf("epoch %d: peer %d stops", o.epoch(), id)
			o.kill(id)
		case fault == 3 && o.latest.Roster.FromEpoch < o.epoch() && !slices.Contains(apart, int(id)) && o.peers[id].Roster(0).Version == o.latest.Roster.Version:
			o.latest = o.latest.Next(o.epoch() + roster.Notice)
			o.Logf("epoch %d: peer %d gets version %d", o.epoch(), id, o.latest.Roster.Version)
			rulestest.Must(0, o.peers[id].AddRoster(o.latest.Roster))
		}
	})
	o.parted = nil
	for _, p := range o.peers {
		if p.down {
			o.restart(p.id)
		}
	}
	o.relink()
}

// mailFor delivers new items and more copies of old ones, and calls strike once in each epoch.
func (o *ordeal) mailFor(epochs int, strike func()) {
	const turns = 6
	for range epochs {
		item := o.item([]evidence.Scheme{evidence.Claim, evidence.Stamp}[o.random.IntN(2)])
		o.mailings = append(o.mailings, &mailing{item: item, holders: map[roster.ID]bool{}, sources: map[int]bool{}})
		strikeIn := o.random.IntN(turns)
		for turn := range turns {
			if turn == strikeIn {
				strike()
			}
			o.offer(o.mailings[len(o.mailings)-1-o.random.IntN(1+o.random.IntN(len(o.mailings)))], o.anyone())
			o.watch(o.Genesis.Epoch / turns)
		}
	}
}

func (o *ordeal) offer(m *mailing, relay roster.ID) {
	if o.peers[relay].down {
		return
	}
	var stamp []byte
	source := o.random.IntN(2)
	if m.item.Scheme() == evidence.Stamp {
		stamp = o.StampBy(source, m.item, relay, o.epoch()).Evidence
	}
	if _, err := o.peers[relay].Observe(o.now(relay), m.item, stamp); err == nil {
		o.peers[relay].Appended() // as for a client that waits for the disk
		m.holders[relay], m.sources[source] = true, true
	}
}

func (o *ordeal) watch(d time.Duration) {
	for end := o.elapsed + d; o.elapsed < end; {
		o.run(min(d, o.Genesis.Epoch/2))
		for _, p := range o.peers {
			for _, m := range o.mailings {
				if e, listed := p.List().Lookup(m.item); listed {
					m.listed, m.popular = max(m.listed, e.Count), m.popular || !p.List().Bars().Reported(e)
				}
			}
		}
	}
}

func (o *ordeal) judge(m *mailing) {
	asker, holders := o.anyone(), slices.Sorted(maps.Keys(m.holders))
	tally := o.tally(asker, m.item, o.peers[asker].Standing().Epoch)
	if got := slices.Sorted(slices.Values(townHolders(tally))); !slices.Equal(got, holders) || !tally.Majority {
		o.Errorf("%v took %v, and its tally has %v (by a majority: %v)", holders, m.item, got, tally.Majority)
	}
	due := len(holders) >= o.Roster.Sizes.Need && (m.item.Scheme() == evidence.Claim || len(m.sources) > 1)
	popular := due && !o.peers[asker].List().Bars().Reported(rules.Entry{Item: m.item, Count: len(holders), CountedIn: o.epoch()})
	if m.listed > len(holders) || due && 4*m.listed < 3*len(holders) || due != (m.listed > 0) || m.popular != popular {
		o.Errorf("%v took %v, and it was listed with %d at most; popular: %v, want %v", holders, m.item, m.listed, m.popular, popular)
	}
}
