package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// Bytes change in the logs of running peers, while clients ask for tallies. No member may sign a
// count below the reports that it gave receipts for.
func TestNoCountIsBelowItsSignersReceipts(t *testing.T) {
	t.Parallel()
	for _, tc := range []rot{{victims: 8, bytes: 4}, {victims: 8, bytes: 40}, {victims: 24, bytes: 10}} {
		for seed := range size(1, 3) {
			t.Run(fmt.Sprintf("%d bytes at %d peers, seed %d", tc.bytes, tc.victims, seed), func(t *testing.T) {
				t.Parallel()
				header := trace.Header{Nodes: rotPeers, Epoch: 20, Epochs: 1, Popular: 5.0 / rotPeers, Rare: 2.0 / rotPeers}
				w, err := newWorld(Options{Header: header, Seed: seed})
				if err != nil {
					t.Fatal(err)
				}
				run := &rotRun{world: w, rot: tc}
				if err := run.simulate(); err != nil {
					t.Fatal(err)
				}
				if run.compared < rotItems {
					t.Fatalf("only %d counts were compared with receipts", run.compared)
				}
			})
		}
	}
}

const rotPeers, rotItems, rotHolders, rotRounds = 24, 40, 3, 8

// rot is how many bytes change at how many peers, before each round of questions.
type rot struct{ victims, bytes int }

type rotRun struct {
	*world
	rot
	running  int // tasks that it has started
	compared int
}

// receipted is an item, with how many of its reports each member gave a receipt for.
type receipted struct {
	item     history.Item
	epoch    uint64
	byMember map[uint32]int
}

func (r *rotRun) simulate() error {
	done := false
	r.Go(func() {
		r.fail(r.script())
		done = true
	})
	r.runUntil(func() bool { return done || r.err != nil })
	err := r.err
	for r.stopped = true; r.due.len() > 0; {
		r.runUntil(func() bool { return false })
	}
	r.endIdleTasks()
	return err
}

func (r *rotRun) script() error {
	for _, n := range r.nodes {
		if err := n.start(); err != nil {
			return err
		}
		n.keepTicking()
	}
	if err := r.awaitCurrent(r.nodes); err != nil {
		return err
	}
	g := r.founded.Genesis
	epoch := g.EpochAt(r.wall()) + 1
	r.Sleep(g.StartOf(epoch).Sub(r.wall()) + time.Second)

	items := make([]*receipted, rotItems)
	for i := range items {
		item := history.Item{Scheme: "stamp", Fingerprint: fmt.Sprintf("%032x", i)}
		items[i] = &receipted{item: item, epoch: epoch, byMember: map[uint32]int{}}
	}
	r.forEach(items, r.save)
	for range rotRounds {
		for _, n := range r.nodes[:r.victims] {
			for range r.bytes {
				n.disk.Damage(r.random.IntN(n.disk.Size()))
			}
		}
		r.forEach(items, r.compare)
	}
	return nil
}

// forEach does something for all items, each at a random moment of the next few seconds, and waits until it is done.
func (r *rotRun) forEach(items []*receipted, do func(*receipted) error) {
	for _, it := range items {
		r.running++
		r.Go(func() {
			r.Sleep(r.between(0, 4*time.Second))
			r.fail(do(it))
			r.running--
		})
	}
	for r.running > 0 && r.Sleep(peer.TickEvery) {
	}
}

func (r *rotRun) save(it *receipted) error {
	holders := r.random.Perm(len(r.nodes))[:rotHolders]
	for _, holder := range holders {
		if _, err := r.nodes[holder].Deliver([]history.Item{it.item}); err != nil {
			return err
		}
	}
	for _, holder := range holders {
		report, err := r.nodes[holder].Report(it.item, it.epoch)
		for err == nil && report.State != client.Saved && r.Sleep(peer.TickEvery) {
			report, err = r.nodes[holder].Report(it.item, it.epoch)
		}
		if err != nil {
			return err
		}
		for _, receipt := range report.Receipts {
			it.byMember[receipt.Member]++
		}
	}
	return nil
}

func (r *rotRun) compare(it *receipted) error {
	tally, err := oneOf(r.world, r.nodes...).Tally(it.item, it.epoch)
	if _, refused := errors.AsType[*client.Error](err); refused {
		return nil
	}
	for _, signed := range tally.Tallies {
		owed := it.byMember[signed.Member]
		if signed.Count < owed {
			return fmt.Errorf("at %v member %d counts %d of item %s, and gave receipts for %d", r.now, signed.Member, signed.Count, it.item.Fingerprint, owed)
		}
		if owed > 0 && int(signed.Member) < r.victims {
			r.compared++
		}
	}
	return err
}
