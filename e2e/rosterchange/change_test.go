package rosterchange

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/cluster/clustertest"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

var founders = flag.Int("peers", min(40, max(16, 2*clustertest.MachineCores())), "the size of the network in TestRosterChangesUnderLoad")

// The founders with a part to play. Two more peers join.
const (
	steady = iota // takes the operators' commands
	leaver
	mover
	rekeyer
	sleeper // is down from before version 3 is submitted until it is in effect
)

// TestRosterChangesUnderLoad changes the members in version 2, and only the seed in
// version 3, while mail is delivered and every answer is checked.
func TestRosterChangesUnderLoad(t *testing.T) {
	n := startNetwork(t, *founders)
	traffic := startTraffic(n)

	second := changeMembers(n)
	third := reseed(n, second)
	n.sleepUntil(third.FromEpoch+3, 0)
	traffic.finish(second.FromEpoch, third.FromEpoch)

	n.refused("roster is old", "roster", "submit", n.file("2.roster"))
	n.refused("conflicts", "roster", "submit", n.file("rival.roster"))
	late := third.Next(n.epoch() + roster.Notice - 2)
	n.refused("notice", "roster", "submit", n.forge("late.roster", late))
	for _, p := range n.serving(n.epoch()) {
		status, err := p.api.Status(t.Context())
		if err != nil || status.RosterVersion != 3 || status.Peers != *founders+1 {
			t.Errorf("peer %d ends with roster %d of %d peers (%v)", p.id, status.RosterVersion, status.Peers, err)
		}
	}
}

func changeMembers(n *network) *roster.Roster {
	rekeyed, _ := n.Roster().Member(rekeyer)
	n.tallyfold("keygen", "--dir", n.peer(rekeyer).dir, "--rotate", "--address", rekeyed.Address)
	moved := n.spareAddress()
	draft := []string{
		"--leave", strconv.Itoa(leaver), "--move", fmt.Sprintf("%d=%s", mover, moved),
		"--rekey", fmt.Sprintf("%d=%s", rekeyer, filepath.Join(n.peer(rekeyer).dir, "card.json")),
	}
	joiners := []string{n.file("joiner-0"), n.file("joiner-1")}
	for _, dir := range joiners {
		address := n.spareAddress()
		n.tallyfold("keygen", "--dir", dir, "--address", address, "--listen", address, "--api", n.spareAddress())
		draft = append(draft, "--join", filepath.Join(dir, "card.json"))
	}
	r := n.enact(n.draft("2.roster", draft...))
	n.update(leaver, func(p *peer) { p.until = r.FromEpoch })

	rival := n.Roster().Next(r.FromEpoch + 100)
	n.refused("conflicts", "roster", "submit", n.forge("rival.roster", rival))

	for _, dir := range joiners {
		n.tallyfold("install", "--dir", dir, n.authority(0))
		n.join(dir, r.FromEpoch)
	}

	n.sleepUntil(r.FromEpoch-1, 0.3)
	n.stopNode(mover)
	config, err := home.ReadConfig(n.peer(mover).dir)
	n.check(err)
	config.Listen = moved
	n.check(home.WriteConfig(n.peer(mover).dir, config))
	n.restartNode(mover)

	n.sleepUntil(r.FromEpoch, 0.5)
	return r
}

func reseed(n *network, previous *roster.Roster) *roster.Roster {
	n.stopNode(sleeper)
	r := n.enact(n.draft("3.roster"))

	n.sleepUntil(r.FromEpoch, 0.5)
	status, err := n.peer(steady).api.Status(n.t.Context())
	n.check(err)
	if bytes.Equal(r.Seed, previous.Seed) || status.RosterVersion != r.Version {
		n.t.Errorf("epoch %d is under roster %d, and should have a new seed from roster %d", status.Epoch, status.RosterVersion, r.Version)
	}
	n.stopNode(leaver)
	n.restartNode(sleeper)

	n.stopNode(rekeyer)
	oldKey, _ := n.Roster().Key(rekeyer)
	n.check(os.Remove(home.KeyPath(n.peer(rekeyer).dir, oldKey)))
	n.restartNode(rekeyer)
	return r
}
