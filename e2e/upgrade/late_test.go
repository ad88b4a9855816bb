package upgrade

// This file writes and opens folders in which confirmed mail is epochs late, in each way that a release keeps such mail.

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	lateEpoch = 30 * time.Second
	// aWhile outlasts a link to a paused node, and a sync.
	aWhile = 4 * time.Second
)

var (
	// lateReleases are the commits that have such folders, and windows has the options of init for each kind of folder.
	lateReleases = []string{"546f15f5"}
	windows      = map[string][]string{"window": {"--window", "1h"}, "no-window": {"--window", lateEpoch.String()}}

	// Each of these has just enough holders, and none is listed.
	// The reports of peers 1 to 3 are saved, and that of peer 0 is in its arrears.
	inArrears = []message{{"in arrears", "stamp"}, {"in arrears", "claim"}}
	// Likewise, but peer 4 takes the place of peer 3, and its report was saved only as a renewal.
	renewed = []message{{"renewed", "stamp"}, {"renewed", "claim"}}
	// Peer 1 has the reports of peers 1 to 4 as a debt, since no jury was at work.
	owed = []message{{"owed", "stamp"}, {"owed", "claim"}}
)

func lateName(release, window string) string { return release + "-late-" + window }

func TestWriteGoldenLateFolders(t *testing.T) {
	if *write == "" {
		t.Skip("it is run once for each release, with -write")
	}
	for window, options := range windows {
		t.Run(window, func(t *testing.T) {
			n := newNetwork(t)
			n.found(*write, lateEpoch, options...)
			n.stop(follower)
			first := n.genesis().EpochAt(time.Now()) + 1
			n.strandMail(first)
			n.renewMail(first + 3)
			n.runIntoDebt(first + 4)
			n.wake(peers[0])
			n.stopOnce(peers[0], func(s client.Status) error { return same("its arrears", s.HeldBack, len(inArrears)+len(renewed)) })
			n.stop(authorities...)
			n.pack(lateName(*write, window), answers{Killed: time.Now(), Epoch: first})
		})
	}
}

// pause stops some processes until their links have ended. Unlike a node that restarts, one that wakes alone confirms mail.
func (n *network) pause(all ...machine) {
	for _, m := range all {
		n.must(n.running[m].Signal(syscall.SIGSTOP))
	}
	time.Sleep(aWhile)
}

func (n *network) wake(m machine) { n.must(n.running[m].Signal(syscall.SIGCONT)) }

func (n *network) deliverAll(mail []message, wait client.Wait, epoch uint64, ids ...int) {
	n.Helper()
	for _, m := range mail {
		n.must(same("the epoch of its report", n.deliver(m, wait, ids...), epoch))
	}
}

// strandMail has peers 4 and 0 confirm mail while each is alone. Peers 1 to 3 then save their copies, and go on running.
func (n *network) strandMail(epoch uint64) {
	time.Sleep(time.Until(n.genesis().StartOf(epoch)))
	n.stop(peers[1:4]...)
	n.pause(peers[0])
	n.deliverAll(renewed, client.WaitDisk, epoch, 4)
	n.stop(peers[4])
	n.wake(peers[0])
	n.deliverAll(slices.Concat(inArrears, renewed), client.WaitDisk, epoch, 0)
	n.pause(peers[0])
	for _, m := range peers[1:4] {
		n.start(m, "run")
	}
	for _, m := range peers[1:4] {
		n.awaitStatus(m, func(s client.Status) error { return same("its epoch", s.Epoch, epoch) })
	}
	n.deliverAll(inArrears, client.WaitSaved, epoch, 1, 2, 3)
	n.deliverAll(renewed, client.WaitSaved, epoch, 1, 2)
}

// renewMail brings peer 4 back once its mail's epoch has closed.
func (n *network) renewMail(epoch uint64) {
	time.Sleep(time.Until(n.genesis().StartOf(epoch)))
	n.start(peers[4], "run")
	n.awaitStatus(peers[4], func(s client.Status) error {
		return errors.Join(same("its epoch", s.Epoch, epoch), same("its saved renewals", s.Counters["reports_saved"], uint64(len(renewed))))
	})
}

// runIntoDebt has peer 1 meet the other holders one at a time, and then wait alone until that epoch has closed.
func (n *network) runIntoDebt(epoch uint64) {
	time.Sleep(time.Until(n.genesis().StartOf(epoch).Add(-aWhile)))
	n.pause(peers[2:5]...)
	n.deliverAll(owed, client.WaitDisk, epoch, 1)
	for id := 2; id < 5; id++ {
		n.wake(peers[id])
		n.deliverAll(owed, client.WaitDisk, epoch, id)
		time.Sleep(2 * aWhile)
		n.stop(peers[id])
	}
	time.Sleep(time.Until(n.genesis().StartOf(epoch + 3)))
	n.stopOnce(peers[1], func(s client.Status) error {
		debts, _ := lo.Find(s.Queues, func(q client.Queue) bool { return q.Name == "to_prove_late" })
		return same("its debts", debts.Waiting, len(owed))
	})
}

// stopOnce kills a peer once its status is as wanted, and that has had time to reach its disk.
func (n *network) stopOnce(m machine, check func(client.Status) error) {
	time.Sleep(aWhile)
	n.awaitStatus(m, check)
	time.Sleep(aWhile)
	n.stop(m)
}

func (n *network) awaitStatus(m machine, check func(client.Status) error) {
	n.Helper()
	n.within(patience, func() error {
		status, _ := m.api().Status(n.Context()) // It comes with a refusal, if the node has no epoch.
		return check(status)
	})
}

func TestLateMailIsListedAfterTheUpgrade(t *testing.T) {
	for _, release := range lateReleases {
		for window := range windows {
			t.Run(lateName(release, window), func(t *testing.T) {
				n, said := unpack(t, lateName(release, window))
				// Their reports are then only in the others' renewals, batches and debts.
				for _, wiped := range peers[3:5] {
					n.must(os.RemoveAll(home.DataDir(n.dir(wiped))))
				}
				n.resume(said.Killed, founders...)
				for _, m := range slices.Concat(inArrears, renewed, owed) {
					for _, node := range founders {
						n.awaitListed(m, node)
					}
				}
			})
		}
	}
}
