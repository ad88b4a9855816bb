package outside

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/cluster"
)

// F2. The network is idle, so that nothing else makes the peers sync.
func TestListingsSurviveAPowerCut(t *testing.T) {
	t.Parallel()
	const message = "listed before the cut"
	n, c := start(t, 24, 30*time.Second)
	epoch := n.awaitNextEpoch()
	n.must(n.flags(message, span(0, popularAt), n.all(), patience))
	n.must(each(n.all(), c.Kill))
	n.must(each(n.all(), c.Restart))

	item := fingerprintOf(message)
	n.must(within(patience, n.all(), func(peer int) error {
		if denial := n.neverDenies(item, epoch+2)(peer); denial != nil {
			t.Errorf("peer %d: %v", peer, denial)
			return nil
		}
		return n.reached(epoch)(peer)
	}))
	n.must(throughout(time.Second, n.all(), n.neverDenies(item, epoch+2)))
	n.must(within(patience, n.all(), n.lists(item)))
}

// F3. Twelve peers make one committee. The seven that end up running are a
// majority of it, and none of them has the reports.
func TestMembersThatLackSavedReportsSignNoCount(t *testing.T) {
	t.Parallel()
	const blindFor = 20 * time.Second
	n, c := start(t, 12, time.Minute)
	senders, paused, wiped, absent := span(0, 3), span(0, 5), span(5, 7), span(7, 12)
	blind, item := slices.Concat(wiped, absent), fingerprintOf("saved by a bare majority")
	epoch := n.awaitNextEpoch()
	n.must(each(absent, c.Kill))
	n.must(n.deliverAll(senders, item, client.WaitSaved))

	n.must(each(paused, c.Pause))
	n.must(errors.Join(each(wiped, c.Wipe), each(absent, c.Restart)))
	noLowCount := func(peer int) error {
		got, _ := n.client(peer).Tally(t.Context(), item, "", epoch) // It may refuse.
		for _, signed := range got.Tallies {
			if signed.Count < len(senders) {
				return fmt.Errorf("member %d signs a count of %d, with %d reports saved", signed.Member, signed.Count, len(senders))
			}
		}
		if got.Count != nil && *got.Count < len(senders) {
			return fmt.Errorf("the tally's count is %d, with %d reports saved", *got.Count, len(senders))
		}
		return nil
	}
	notReady := func(peer int) error {
		if n.client(peer).Ready(t.Context()) == nil {
			return errors.New("it says that it is ready, and cannot have caught up")
		}
		return nil
	}
	readiness := make(chan error, 1)
	go func() { readiness <- throughout(blindFor, blind, notReady) }()
	n.must(errors.Join(throughout(blindFor, blind, noLowCount), <-readiness))

	n.must(each(paused, c.Resume))
	n.must(throughout(5*time.Second, blind, noLowCount))
	n.must(within(patience, blind, n.countsAll(item, epoch, len(senders))))
	n.must(within(patience, n.all(), func(peer int) error { return n.client(peer).Ready(t.Context()) }))
}

// F4. The committee is a third of the network, which promise 1 allows to be unreachable.
func TestNoCommitteeCanStopTheRest(t *testing.T) {
	t.Parallel()
	n, c := start(t, 36, 20*time.Second)
	epoch := n.awaitNextEpoch() + 1
	n.goesOnWithout(c, mostNeeded(c, epoch), epoch)
}

// F4. The attacker knows the seed, and so pauses each epoch's first proposers before it begins.
func TestNoProposersCanStopTheRest(t *testing.T) {
	t.Parallel()
	const epochs = 2
	n, c := start(t, 36, 20*time.Second)
	first := n.awaitNextEpoch() + 1
	for epoch := first; epoch < first+epochs; epoch++ {
		paused := firstProposers(c, epoch)
		n.goesOnWithout(c, paused, epoch)
		n.must(each(paused, c.Resume))
	}
}

// goesOnWithout pauses some peers before an epoch. The epoch must begin, and list
// an item of every committee's, with time to spare before the next would, but for the lease.
func (n *network) goesOnWithout(c *cluster.Cluster, paused []int, epoch uint64) {
	n.t.Helper()
	if len(paused) == 0 || 3*len(paused) > len(n.all()) {
		n.t.Fatalf("that would pause %d of %d peers", len(paused), len(n.all()))
	}
	n.must(each(paused, c.Pause))
	rest := n.allBut(paused...)

	deadline := c.Genesis().StartOf(epoch).Add(n.epoch * 3 / 4)
	n.must(within(time.Until(deadline), rest, n.reached(epoch)))
	messages := oneForEachCommittee(c, fmt.Sprint("in epoch ", epoch))
	n.must(each(span(0, len(messages)), func(i int) error {
		return n.flags(messages[i], rest[:popularAt], rest, time.Until(deadline)+params.Lease(n.epoch))
	}))
}
