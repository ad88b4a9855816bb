//go:build growth

package growth

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/node/home"
)

var (
	size  = flag.Int("peers", 20, "the size to which the network grows")
	epoch = flag.Duration("epoch", 6*time.Second, "the length of an epoch")
)

func TestNetworkOutlivesItsFounders(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, *epoch)
	n.trusting = true // One authority at a time invites three quarters of the roster.
	founders := n.found(4, 5)
	n.await("the founders to be ready", 5, n.allReady)
	traffic := startTraffic(n)

	grow(n, *size+len(founders))
	replaceFounders(n, founders)
	dropped := loseHalf(n, traffic)
	bringBack(n, dropped[0])

	traffic.finish("listed after the outage")
	checkOneChain(n)
}

// grow quadruples the network again and again. One authority is down for the first step, and learns of it afterwards.
func grow(n *network, target int) {
	sleeper := n.authorities[3]
	sleeper.kill()
	for peers := n.latest().Len(); peers < target; peers = n.latest().Len() {
		next := min(4*peers, target)
		invitations := n.invite(n.authorities[peers%3], next-peers)
		var joiners []*machine
		for _, invitation := range invitations {
			m := n.newMachine("peer")
			n.start(m, joinCommand(m, invitation)...)
			joiners = append(joiners, m)
		}
		for _, m := range joiners {
			n.enrol(m)
		}
		n.say("%d apply", len(joiners))
		n.awaitRoster(next, 15)
		if !sleeper.up.Load() {
			n.start(sleeper, "authority", "run")
			refuseStrangers(n, invitations[0])
		}
	}
	n.sleepUntil(n.latest().FromEpoch)
}

func refuseStrangers(n *network, used string) {
	m := n.newMachine("stranger")
	n.refused("has been used", append(joinCommand(m, used), "--dir", m.dir)...)
	n.refused("not an invitation", "join", n.link, "--dir", m.dir)
	fresh := n.invite(n.authorities[0], 1)[0]
	n.refused("cannot reach you", "join", fresh, "--dir", m.dir, "--address", m.host+":1", "--listen", m.address())
}

// replaceFounders has all the founding peers leave and an authority replaced, while one peer changes its key and another its address.
func replaceFounders(n *network, founders []*machine) {
	retired, successor := n.authorities[1], n.newAuthority()
	n.start(successor, "authority", "run", "--network", n.link)
	for _, a := range []*machine{n.authorities[0], n.authorities[2], n.authorities[3]} {
		n.tallyfold("authority", "vote", "--dir", a.dir, "add-authority", successor.card())
		n.tallyfold("authority", "vote", "--dir", a.dir, "remove-authority", retired.card())
	}
	rekeyer, mover := n.peers[len(founders)], n.peers[len(founders)+1]
	// An IPv4 address written as IPv6 is new to the roster, and leads to the same socket.
	commands := [][]string{{"rekey", "--dir", rekeyer.dir}, {"move", fmt.Sprintf("[::ffff:%s]:17400", mover.host), "--dir", mover.dir}}
	for _, m := range founders {
		commands = append(commands, []string{"leave", "--dir", m.dir})
	}
	var asking sync.WaitGroup
	for _, args := range commands {
		asking.Go(func() {
			if output, err := n.run(args...); err != nil {
				n.t.Errorf("tallyfold %v: %v\n%s", args, err, output)
			}
		})
	}
	n.await("the new key", 1, func() bool {
		keys, _ := home.ReadKeys(rekeyer.dir)
		return len(keys) == 2
	})
	n.enrol(rekeyer)
	asking.Wait()
	n.awaitSuccession(successor, retired)
	retired.kill()
	n.sleepUntil(n.awaitRoster(*size, 1).FromEpoch + 3)
	for _, m := range founders {
		m.kill()
	}
	n.say("the founding peers and one authority are gone")
}

// awaitSuccession waits until one authority has taken another's place.
func (n *network) awaitSuccession(successor, retired *machine) {
	in, err := home.ReadKeys(successor.dir)
	n.check(err)
	out, err := home.ReadKeys(retired.dir)
	n.check(err)
	voted := false
	n.await("the change of authority", 15, func() bool {
		authorities := n.latest().PolicyUnder(n.genesis).Authorities
		added, removed := slices.Contains(authorities, in[0].Public()), !slices.Contains(authorities, out[0].Public())
		// A version can fall between the two motions. There are then five authorities, and a quorum is four.
		if added && !removed && !voted {
			n.tallyfold("authority", "vote", "--dir", successor.dir, "remove-authority", retired.card())
			voted = true
		}
		return added && removed
	})
}

// loseHalf kills half of the peers, and an authority, so that the newest one must help to drop them. No operator does anything.
func loseHalf(n *network, traffic *mail) (dropped []*machine) {
	began := n.now()
	traffic.setOutage(began, math.Inf(1))
	lost := pick(n.serving(n.epoch(), n.epoch()), *size/2)
	for _, m := range lost {
		m.kill()
	}
	n.authorities[2].kill()
	n.say("killed %d peers, and an authority", len(lost))

	n.await("the list of the absent", absenceEpochs, func() bool {
		return strings.Count(n.tallyfold("authority", "absent", "--dir", n.authorities[0].dir), "\n") == 1+len(lost)
	})
	r := n.awaitRoster(2*(*size/3), absenceEpochs+10) // So many are left that a lying third could not be most of them.
	if survivors := n.serving(r.FromEpoch, r.FromEpoch); len(survivors) != *size-len(lost) {
		n.t.Fatalf("%d peers are alive, and the roster has only %d of them", *size-len(lost), len(survivors))
	}
	traffic.setOutage(began, float64(r.FromEpoch+1))
	n.sleepUntil(r.FromEpoch)
	n.await("the survivors to be ready", 1, n.allReady)
	n.say("the survivors are ready, %.1f epochs after the loss", n.now()-began)
	return slices.DeleteFunc(lost, func(m *machine) bool {
		_, stays := n.idIn(r, m)
		return stays
	})
}

// bringBack only starts a dropped peer, which must return by itself.
func bringBack(n *network, m *machine) {
	n.start(m, "run")
	n.sleepUntil(n.awaitRoster(n.latest().Len()+1, 5).FromEpoch + 1)
	n.await("all to be ready", 1, n.allReady)
}

// checkOneChain checks that every folder, even of the dead, has a true chain, and the same one.
func checkOneChain(n *network) {
	for _, m := range slices.Concat(n.peers, n.authorities) {
		_, chain, err := home.ReadChain(m.dir)
		n.check(err)
		if r := chain.Latest(); r.Digest() != n.versions[r.Version-1].Digest() {
			n.t.Errorf("%s has another version %d", m.name, r.Version)
		}
	}
}
