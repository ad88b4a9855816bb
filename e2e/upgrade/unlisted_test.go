package upgrade

// This file writes and opens folders in which a release has saved all of some campaigns' reports, and given up on listing them.

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	// forgetful is the release that forgot, at a restart, the late mail which it had yet to prove.
	forgetful      = "255bbc7b"
	unlistedFolder = forgetful + "-unlisted"
)

func TestWriteGoldenUnlistedFolders(t *testing.T) {
	if *write != forgetful {
		t.Skip("it is run once, with -write " + forgetful)
	}
	n := newNetwork(t)
	n.found(*write, 20*time.Second, "--size", "planned_listings=1") // So that proofs wait.
	n.stop(follower)
	for _, m := range lapsed {
		n.deliver(m, client.WaitSaved, 0, 1, 2, 3)
		n.awaitListed(m, founders...)
	}
	mail := lo.Times(30, func(i int) message { return message{fmt.Sprint("late ", i), []string{"stamp", "claim"}[i%2]} })
	n.saveLate(mail)
	n.stop(founders...)
	n.must(os.RemoveAll(home.DataDir(n.dir(peers[0])))) // Its log would have it prove them.
	for _, m := range founders {
		n.start(m, "run")
	}
	n.awaitReady(founders...)
	n.awaitEpochs(5)
	said := answers{Unlisted: lo.Filter(mail, func(m message, _ int) bool {
		item := n.lookUp(m, founders[0])
		return item.Status == client.NotPopular && item.Remembered == nil
	})}
	if t.Logf("%d of %d are unlisted", len(said.Unlisted), len(mail)); len(said.Unlisted) == 0 {
		t.Fatal("setting up: all were proved before the restart")
	}
	n.stop(founders...)
	n.stop(authorities...)
	said.Killed = time.Now()
	n.pack(unlistedFolder, said)
}

func (n *network) awaitEpochs(more uint64) {
	g := n.genesis()
	time.Sleep(time.Until(g.StartOf(g.EpochAt(time.Now()) + more)))
}

// saveLate has peer 0 confirm its copies alone, and save them epochs after peers 1 to 3 have saved theirs.
func (n *network) saveLate(mail []message) {
	deliver := func(ids ...int) {
		for _, m := range mail {
			n.deliver(m, client.WaitDisk, ids...)
		}
	}
	n.pause(founders[1:]...)
	deliver(0)
	n.pause(founders[0])
	for _, m := range founders[1:] {
		n.wake(m)
	}
	n.awaitReady(founders[1:]...)
	deliver(1, 2, 3)
	n.awaitEpochs(5)
	time.Sleep(aWhile)
	n.wake(founders[0])
	n.awaitStatus(founders[0], func(s client.Status) error {
		return same("its saved reports", s.Counters["reports_saved"], uint64(len(lapsed)+len(mail)))
	})
}

func (n *network) lookUp(m message, node machine) client.Item {
	n.Helper()
	item, err := node.api().Lookup(n.Context(), m.fingerprint(), m.Scheme)
	n.must(err)
	return item
}

func TestWhatAReleaseLeftUnlistedIsListedAndNothingElse(t *testing.T) {
	n, said := unpack(t, unlistedFolder)
	n.resume(said.Killed, founders...)
	n.awaitReady(founders...)
	for _, node := range founders {
		owed := slices.Clone(said.Unlisted)
		n.within(patience, func() error {
			for _, m := range lapsed {
				item := n.lookUp(m, node)
				n.must(errors.Join(same("a lapsed campaign's count", item.Count, 0), same("it is certified", item.Certified(), false)))
			}
			owed = slices.DeleteFunc(owed, func(m message) bool { return n.lookUp(m, node).Status == client.Popular })
			return same("those that "+node.name+" has not listed", len(owed), 0)
		})
	}
}
