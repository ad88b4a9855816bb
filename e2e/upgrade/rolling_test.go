package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/e2e/traffic"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/home"
)

const (
	messageEvery = 100 * time.Millisecond
	upgradeEvery = 3 * time.Second
)

// The two programs have no link with each other, so the network is split until the last node has been upgraded.
func TestARunningNetworkIsUpgradedNodeByNode(t *testing.T) {
	eachRelease(t, aRunningNetworkIsUpgradedNodeByNode)
}

func aRunningNetworkIsUpgradedNodeByNode(t *testing.T, release string) {
	n, serving := newNetwork(t), append(slices.Clone(founders), follower)
	n.found(release, 30*time.Second)
	campaign, rare := message{"a campaign", "stamp"}, message{"rare", "stamp"}
	n.deliver(rare, client.WaitSaved, 0, 1, 2)
	epoch := n.deliver(campaign, client.WaitSaved, 0)
	n.deliver(campaign, client.WaitSaved, 1, 2, 3)
	n.awaitListed(campaign, serving...)
	vote := func(m machine) { n.on(m, "authority", "vote", "size", "planned_mail=99") }
	vote(authorities[0])
	vote(authorities[1])

	load := traffic.New(t)
	var sent []message
	load.Every(messageEvery, func() {
		m := message{fmt.Sprint("message ", len(sent)), []string{"stamp", "claim"}[len(sent)%2]}
		sent = append(sent, m)
		for _, id := range rand.Perm(len(founders))[:threshold] {
			load.Go(func() { n.queue(m, id) })
		}
	})
	for _, m := range serving {
		load.Every(messageEvery, func() {
			if item, err := m.api().Lookup(load.Ctx, campaign.fingerprint(), ""); err == nil && item.Epoch <= epoch+2 {
				load.Expect("listed", m.name, item.Status != client.NotPopular, "%+v", item)
			}
			if item, err := m.api().Lookup(load.Ctx, rare.fingerprint(), ""); err == nil {
				load.Expect("not listed", m.name, item.Count == 0, "%+v", item)
			}
		})
	}

	released, sameFormats := n.program, n.hasTodaysFormats(founders[0])
	n.useTodaysProgram()
	for i, m := range serving {
		time.Sleep(upgradeEvery)
		n.stop(m)
		n.acceptUnnamedTrust(m)
		n.start(m, "run")
		if i < len(authorities) {
			n.stop(authorities[i])
			n.start(authorities[i], "authority", "run")
		}
	}
	n.awaitReady(serving...)
	if checked := load.Finish(); checked["listed"] == 0 || checked["not listed"] == 0 {
		t.Error("no answer was checked")
	}
	for _, m := range sent {
		for _, node := range serving {
			n.awaitListedOrRemembered(m, node)
		}
	}
	next := uint64(2)
	if release == unmarked { // Its networks name no trust, so the upgrade needs a version.
		for _, m := range authorities {
			n.on(m, "authority", "vote", "trust", "one-source")
		}
		safe := n.awaitVersion(next, serving...)
		n.must(same("any claims are trusted", safe.Policy.Trusts(genesis.AnyClaims), false))
		g, err := home.ReadGenesis(n.dir(authorities[0]))
		n.must(err)
		time.Sleep(time.Until(g.StartOf(safe.FromEpoch)))
		n.undoAcceptance(serving...)
		next++
	}
	vote(authorities[2])
	n.must(same("the size that was voted for", n.awaitVersion(next, serving...).Sizes.PlannedMail, 99))

	if sameFormats {
		return
	}
	// The release would skip the records that it does not know, and the first one all that a crash leaves in the ring.
	n.stop(serving...)
	n.stop(authorities...)
	n.program = released
	for _, m := range serving {
		n.expectRefusal(m, "a newer tallyfold", "run")
	}
	if release != unmarked {
		n.expectRefusal(authorities[0], "a newer tallyfold", "authority", "run")
	}
}

func (n *network) hasTodaysFormats(m machine) bool {
	var marks map[string]int
	text, err := os.ReadFile(filepath.Join(n.dir(m), "formats.json"))
	return err == nil && json.Unmarshal(text, &marks) == nil && maps.Equal(marks, home.Formats())
}

// queue tries to deliver a message until the peer has accepted it, as a mail server would.
func (n *network) queue(m message, id int) {
	deadline := time.Now().Add(patience)
	for _, err := n.offer(m, client.WaitDisk, id); err != nil; _, err = n.offer(m, client.WaitDisk, id) {
		if n.Context().Err() != nil {
			return
		}
		if time.Now().After(deadline) {
			n.Errorf("peer %d never took %v: %v", id, m, err)
			return
		}
		time.Sleep(messageEvery)
	}
}

func (n *network) awaitListedOrRemembered(m message, node machine) {
	n.Helper()
	n.within(patience, func() error {
		item, err := node.api().Lookup(n.Context(), m.fingerprint(), m.Scheme)
		if item.Remembered != nil {
			return nil
		}
		return errors.Join(err, same(fmt.Sprintf("the count of %v at %s", m, node.name), item.Count, threshold))
	})
}
