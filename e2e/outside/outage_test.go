package outside

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallyfold.org/tallyfold/client"
)

// The outage is longer than any count of epochs in the protocol.
func TestANetworkThatWasSwitchedOffResumes(t *testing.T) {
	t.Parallel()
	const length, offFor = 2 * time.Second, 20
	for name, rosterDue := range map[string]bool{"with the same roster": false, "with a roster that one peer had": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, c := start(t, 12, length)
			n.must(n.flags("before", span(0, popularAt), n.all(), patience))
			last, version := n.status(0).Epoch, uint64(1)
			n.must(each(n.allBut(0), c.Kill))
			if rosterDue {
				file, err := n.signRoster(0)
				n.must(err)
				_, err = n.submit(0, file)
				n.must(err)
				version++
			}
			n.must(c.Kill(0))
			time.Sleep(offFor * length)

			n.must(each(n.all(), c.Restart))
			n.must(within(patience, n.all(), n.reached(last+offFor)))
			n.must(n.flags("after", span(0, popularAt), n.all(), patience))
			n.must(within(patience, n.all(), n.currentUnder(version)))
		})
	}
}

// currentUnder checks that a peer is not stale, and has a roster version in force.
func (n *network) currentUnder(version uint64) func(peer int) error {
	return func(peer int) error {
		s, err := n.client(peer).Status(n.t.Context())
		if err == nil && (s.Stale || s.RosterVersion != version) {
			err = fmt.Errorf("it has roster %d, stale %v %s %s", s.RosterVersion, s.Stale, s.Why, s.DiskError)
		}
		return err
	}
}

// Those who stay are too few to go on. The new roster goes to one that has restarted, and so has no epoch.
func TestAnExodusIsSurvivedWithANewRoster(t *testing.T) {
	t.Parallel()
	const before = 14
	for _, tc := range []struct{ stay, join int }{{5, 0}, {1, 4}} {
		t.Run(fmt.Sprintf("%d stay and %d join", tc.stay, tc.join), func(t *testing.T) {
			t.Parallel()
			n, quitters := found(t, before, shortEpoch), span(tc.stay, before)
			n.must(each(quitters, n.stop))
			n.must(within(patience, span(1, tc.stay), n.isStale))
			n.restart(0)
			n.must(within(patience, []int{0}, n.takesWithoutAnEpoch("meanwhile")))

			from := n.change(quitters, tc.join)
			rest := n.allBut(quitters...)
			n.must(within(patience, rest, n.reached(from)))
			n.must(n.flags("after the exodus", rest, rest, patience))
		})
	}
}

func (n *network) isStale(peer int) error {
	s, err := n.client(peer).Status(n.t.Context())
	if err == nil && !s.Stale {
		err = errors.New("it is not stale")
	}
	return err
}

// takesWithoutAnEpoch checks that a peer answers a message with 503.
func (n *network) takesWithoutAnEpoch(message string) func(peer int) error {
	return func(peer int) error {
		_, err := n.deliver(peer, fingerprintOf(message), client.WaitDisk)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusServiceUnavailable {
			return nil
		}
		return fmt.Errorf("it should answer 503, and gave %v", err)
	}
}

// The message is never sent again, and the holders are killed once more before they have an epoch.
func TestMailIsKeptByANodeWithNoEpoch(t *testing.T) {
	t.Parallel()
	const message = "too early"
	n, c := start(t, 12, time.Minute)
	holders := span(0, popularAt)
	n.must(each(n.all(), c.Kill))
	n.must(each(holders, c.Restart))
	n.must(within(patience, holders, n.takesWithoutAnEpoch(message)))
	n.must(each(n.all(), c.Restart))
	n.must(within(patience, n.all(), n.lists(fingerprintOf(message))))
}

// The mail lasts for longer than a node's burst would cover. Some of it needs only that peer's report to be listed.
func TestMailIsTakenDuringACut(t *testing.T) {
	t.Parallel()
	const (
		relay, length  = 0, 30 * time.Second
		batches, every = 150, 100 * time.Millisecond
		batchSize      = 100
	)
	n, c := start(t, 12, length)
	others := span(1, n.status(relay).Threshold)
	n.must(c.Partition([][]int{{relay}, n.allBut(relay)}))
	n.must(within(patience, []int{relay}, n.isStale))

	var campaigns []string
	var offers errgroup.Group
	pace := time.Tick(every)
	for b := range batches {
		var batch []client.Observation
		for i := range batchSize {
			batch = append(batch, n.observation(relay, fingerprintOf(fmt.Sprint(b, " ", i))))
		}
		campaign := batch[b%batchSize].Fingerprint
		campaigns = append(campaigns, campaign)
		<-pace
		offers.Go(func() error {
			_, err := n.client(relay).Observe(t.Context(), batch, client.WaitDisk)
			return errors.Join(err, n.deliverAll(others, campaign, client.WaitDisk))
		})
	}
	n.must(offers.Wait())
	if held, listed := n.status(relay).Held, n.status(1).Listed; held != batches*batchSize || listed != 0 {
		t.Fatalf("before the heal, the relay holds %d of %d messages, and %d are listed", held, batches*batchSize, listed)
	}

	n.must(c.Heal())
	deadline := time.Now().Add(2 * length)
	for _, campaign := range campaigns {
		n.must(within(time.Until(deadline), n.all(), n.lists(campaign)))
	}
}
