package upgrade

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/home"
)

const trustAnyone = "trust_anyone = true\n"

// acceptUnnamedTrust is the upgrade step for a network whose roster names none.
func (n *network) acceptUnnamedTrust(all ...machine) {
	if n.genesis().NamesTrust() {
		return
	}
	for _, m := range all {
		path := home.ConfigPath(n.dir(m))
		n.must(os.WriteFile(path, append([]byte(trustAnyone), n.read(path)...), 0o644))
	}
}

// undoAcceptance takes that line out again.
func (n *network) undoAcceptance(all ...machine) {
	for _, m := range all {
		path := home.ConfigPath(n.dir(m))
		n.must(os.WriteFile(path, bytes.TrimPrefix(n.read(path), []byte(trustAnyone)), 0o644))
	}
}

// The operators do only what the refusals tell them.
func TestANetworkThatNamedNoTrustStartsOnceItHas(t *testing.T) {
	n, serving := newNetwork(t), append(slices.Clone(founders), follower)
	n.found(unmarked, 4*time.Second)
	n.stop(serving...)
	n.stop(authorities...)
	released := n.program
	n.useTodaysProgram()
	for _, m := range serving {
		n.expectRefusal(m, "`tallyfold authority vote trust one-source`", "run")
	}

	today := n.program
	n.program = released
	for _, m := range serving {
		n.start(m, "run")
	}
	n.awaitReady(serving...)
	n.program = today
	for _, m := range authorities {
		n.start(m, "authority", "run")
		n.on(m, "authority", "vote", "trust", "one-source")
	}
	named := n.awaitVersion(2, authorities...)
	n.stop(serving...)
	for _, m := range serving {
		n.on(m, "install", n.link)
	}
	n.expectRefusal(founders[0], "Start again at", "run")
	time.Sleep(time.Until(n.genesis().StartOf(named.FromEpoch)))
	for _, m := range serving {
		n.start(m, "run")
	}
	n.awaitReady(serving...)
	campaign := message{"a campaign", "stamp"}
	n.deliver(campaign, client.WaitSaved, 0, 1, 2, 3)
	for _, m := range serving {
		n.awaitListedOrRemembered(campaign, m)
	}
}
