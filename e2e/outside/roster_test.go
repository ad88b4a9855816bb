package outside

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

const shortEpoch = 5 * time.Second

// F1. A roster is submitted in time to a peer that has just been cut off. Until
// the cut heals, the others are a network that never learns it.
func TestARosterThatSpreadsLate(t *testing.T) {
	t.Parallel()
	for _, late := range []uint64{0, 2} {
		t.Run(fmt.Sprintf("%d epochs after its first", late), func(t *testing.T) {
			t.Parallel()
			const bearer, restarted, wiped = 0, 10, 11
			n, c := start(t, 12, shortEpoch)
			others, holders, item := n.allBut(bearer), span(1, 1+popularAt), fingerprintOf("during the cut")
			file, err := n.signRoster(bearer)
			n.must(err)
			n.must(c.Partition([][]int{{bearer}, others}))
			from, err := n.submit(bearer, file)
			n.must(err)

			epoch := from + late
			n.awaitEpoch(epoch, others)
			n.must(n.deliverAll(holders, item, client.WaitSaved))
			n.must(within(patience, others, n.lists(item)))
			n.must(c.Heal())

			n.must(throughout(shortEpoch, n.all(), func(peer int) error {
				if slices.Contains(holders, peer) {
					return errors.Join(n.staysSaved(peer, item, epoch), n.neverDenies(item, epoch+2)(peer))
				}
				return n.neverDenies(item, epoch+2)(peer)
			}))
			// What became of the roster must outlast a crash, and be learnt again after the loss of a disk.
			n.must(errors.Join(c.Restart(restarted), c.Wipe(wiped)))
			n.must(within(patience, []int{bearer, restarted, wiped}, n.lists(item)))
			n.must(within(patience, []int{bearer, restarted, wiped}, n.countsAll(item, epoch, len(holders))))

			n.must(within(patience, n.all(), n.currentUnder(2)))
			n.must(n.flags("after the heal", span(0, popularAt), n.all(), patience))
		})
	}
}

// staysSaved checks a report that has been saved. Only a stale peer may say otherwise.
func (n *network) staysSaved(peer int, fingerprint string, epoch uint64) error {
	report, err := n.client(peer).Report(n.t.Context(), fingerprint, "", epoch)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Stale {
		return nil
	}
	if err == nil && !report.Stale && report.State != client.Saved {
		err = fmt.Errorf("its saved report is %s again", report.State)
	}
	return err
}

// countsAll checks that a peer gets a tally with a majority for the right count.
func (n *network) countsAll(fingerprint string, epoch uint64, holders int) func(peer int) error {
	return func(peer int) error {
		got, err := n.client(peer).Tally(n.t.Context(), fingerprint, "", epoch)
		if err == nil && (got.Count == nil || *got.Count != holders || len(got.Holders) != holders) {
			err = fmt.Errorf("the tally should count %d, and has holders %v and %d signed counts", holders, got.Holders, len(got.Tallies))
		}
		return err
	}
}

const founders, grownTo = 5, 15

// F5. The three are a fifth of the network by then.
func TestMostFoundersQuit(t *testing.T) {
	t.Parallel()
	n := found(t, founders, shortEpoch)
	n.grow(grownTo)
	quitters := []int{2, 3, 4}
	rest, epoch := n.allBut(quitters...), n.status(0).Epoch
	n.must(each(quitters, n.stop))

	goesOn := within(4*shortEpoch, rest, n.reached(epoch+2))
	if goesOn == nil {
		goesOn = n.flags("after they quit", rest, rest, patience)
	}
	file, replaceable := n.signRoster(0, "--leave", "2", "--leave", "3", "--leave", "4")
	if replaceable == nil {
		_, replaceable = n.submit(0, file)
	}
	n.must(errors.Join(goesOn, replaceable))
}

// F6. A network that has grown must be as keen, and as hard to capture, as one founded at that size.
func TestSizesGrowWithTheRoster(t *testing.T) {
	t.Parallel()
	grown := found(t, founders, shortEpoch)
	grown.grow(grownTo)
	got, want := grown.sizes(), found(t, grownTo, shortEpoch).sizes()

	var verdict error
	if got.threshold > want.threshold || got.committee < want.committee || got.jury < want.jury {
		verdict = fmt.Errorf("it has %+v, where one founded at its size has %+v", got, want)
	}
	keen := grown.flags("just popular", span(0, popularAt), grown.all(), 2*shortEpoch)
	grown.must(errors.Join(verdict, keen))
}

type sizes struct{ threshold, committee, jury int }

func (n *network) sizes() sizes {
	n.t.Helper()
	const message = "held by all"
	n.must(n.flags(message, n.all(), n.all(), patience))
	tally, err := n.client(0).Tally(n.t.Context(), fingerprintOf(message), "", 0)
	n.must(err)
	return sizes{n.status(0).Threshold, len(tally.Committee), n.jurors(fingerprintOf(message))}
}
