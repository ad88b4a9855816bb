package feed_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

var few = rulestest.New(3)

// A desk is a book whose disk syncs at once.
type desk struct {
	feed.Book
	disk  *store.Disk
	now   role.Moment
	items int
}

func newDesk() *desk {
	disk, always := store.New(&rulestest.Log{}), func(wire.Period) bool { return true }
	book := feed.Book{Feed: feed.New(disk, feed.Owner{Genesis: few.Genesis, Rosters: chainOf(few), Wants: always})}
	return &desk{Book: book, disk: disk, now: role.Moment{Time: clock.Time{Wall: few.Genesis.Start}, Epoch: 1}}
}

func (d *desk) listing() rules.Proposal {
	d.items++
	return few.Proposal(d.now.Wall, rules.Entry{Item: rulestest.Item(d.items), Count: 4, CountedIn: 1})
}

func (d *desk) head(names ...rules.Name) rules.Proposal {
	d.now.Time = d.now.Add(time.Millisecond)
	return few.Head(rules.FirmHead, d.now.Wall, names...)
}

func (d *desk) take(p rules.Proposal) rules.Name {
	d.Take(d.now, few.Update(p), 1)
	d.disk.Await()
	d.disk.StartSync(d.now.Mono)
	d.disk.EndSync(nil)
	d.Synced()
	return p.Name()
}

// Heads fork and join at random, and updates come a little out of order.
func TestAHeadIsApprovedExactlyIfItLeadsToEveryListing(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(30) {
		d, random := newDesk(), rand.New(rand.NewPCG(seed, 0))
		var made []rules.Proposal
		listings := map[rules.Name]uint64{} // A bit for each that a name leads to.
		covered := func(names []rules.Name) (bits uint64) {
			for _, n := range names {
				bits |= listings[n]
			}
			return bits
		}
		someHead := func() rules.Proposal {
			var names []rules.Name
			for _, p := range made[max(0, len(made)-8):] {
				if random.IntN(3) > 0 {
					names = append(names, p.Name())
				}
			}
			return d.head(names...)
		}
		for range 15 {
			for range 2 {
				u := d.listing()
				made, listings[u.Name()] = append(made, u), 1<<(d.items-1)
				h := someHead()
				made, listings[h.Name()] = append(made, h), covered(h.Names)
			}
			for _, i := range random.Perm(4) {
				d.take(made[len(made)-1-i])
			}
			all, h := uint64(1)<<d.items-1, someHead()
			approved := d.Approve(d.now.Mono, h)
			if verdicts[approved]++; approved != (covered(h.Names) == all) {
				t.Fatalf("seed %d: a head that covers %b is approved: %v", seed, covered(h.Names), approved)
			}
			if own := covered(d.Names(d.now.Mono, 1)); own != all {
				t.Fatalf("seed %d: its own head covers %b", seed, own)
			}
		}
	}
	if min(verdicts[true], verdicts[false]) < 50 {
		t.Errorf("setting up: the verdicts were %v", verdicts)
	}
}

func BenchmarkApprove(b *testing.B) {
	for _, heads := range []int{40, 600} {
		d := newDesk()
		var names []rules.Name
		for range heads {
			for range 6 {
				names = append(names, d.take(d.listing()))
			}
			names = []rules.Name{d.take(d.head(names...))}
		}
		b.Run(fmt.Sprint(heads), func(b *testing.B) {
			for next := d.head(names...); b.Loop(); {
				if !d.Approve(d.now.Mono, next) {
					b.Fatal("refused")
				}
			}
		})
	}
}

func chainOf(n *rulestest.Network) *roster.Chain {
	return rulestest.Must(roster.NewChain(n.Genesis, n.Network, n.Roster))
}
