package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// snapshot copies a peer's disk, and returns what starts the peer from that copy.
func (a *arena) snapshot(id roster.ID) (restore func()) {
	p := &arenaPeer{up: map[roster.ID]bool{}}
	rulestest.Must(a.peers[id].log.Replay(func(epoch uint64, _ int64, record []byte) { rulestest.Must(p.log.Append(epoch, record)) }))
	return func() {
		a.kill(id)
		p.started, a.peers[id] = a.elapsed, p
		p.Peer = rulestest.Must(peer.New(peer.Config{
			Genesis: a.Genesis, Network: a.Network.Network, Rosters: []*roster.Roster{a.Roster},
			Keys: []*sig.PrivateKey{a.Key(id)}, Log: &p.log, Seed: [32]byte{byte(id), byte(id >> 8), 1},
		}, a.now(id)))
	}
}

// rollBack has every peer lose power, with an item listed. Some come back from disks that are
// older than that listing. Each of the others has a function that starts it from the disk that it had.
func rollBack(t *testing.T, old int) (a *arena, lost evidence.Item, back []roster.ID, late []func()) {
	a = newArena(t, 36, 20*time.Second)
	all := a.Roster.IDs()
	a.deliver(a.item(evidence.Stamp), all...)
	a.run(5 * time.Second)
	var early []func()
	for _, id := range all[:old] {
		early = append(early, a.snapshot(id))
	}
	lost = a.item(evidence.Stamp)
	a.deliver(lost, all...)
	if a.run(12 * time.Second); !a.flagged(lost, all...) {
		t.Fatalf("before the outage they say %v", a.verdicts(lost, all...))
	}
	for _, id := range all[old:] {
		late = append(late, a.snapshot(id))
	}
	a.kill(all...)
	for _, restore := range early {
		restore()
	}
	return a, lost, all[:old], late
}

func (a *arena) denyNothing(d time.Duration, item evidence.Item, ids []roster.ID) {
	a.Helper()
	if a.until(d, func() bool { return a.verdicts(item, ids...)["not_popular"] > 0 }) {
		a.Fatalf("of an item that they had listed, the peers with old disks say %v", a.verdicts(item, ids...))
	}
}

func TestPeersWithOldDisksDenyNothingThatTheAbsentHave(t *testing.T) {
	a, lost, back, late := rollBack(t, 24)
	a.denyNothing(10*time.Second, lost, back)
	fresh := a.item(evidence.Stamp)
	a.deliver(fresh, back...)
	if a.denyNothing(5*time.Second, lost, back); !a.flagged(fresh, back...) {
		t.Errorf("meanwhile they say %v of a new item", a.verdicts(fresh, back...))
	}
	for _, restore := range late {
		restore()
	}
	a.denyNothing(10*time.Second, lost, back)
	if rare := a.verdicts(a.item(evidence.Stamp), back...); !a.flagged(lost, back...) || rare["not_popular"] != len(back) {
		t.Errorf("with all back they say %v, and of an item that nobody has %v", a.verdicts(lost, back...), rare)
	}
}

func TestPeersThatNeverComeBackAreNotAwaitedForEver(t *testing.T) {
	a, lost, back, _ := rollBack(t, 24)
	a.denyNothing(a.Genesis.StartOf(2+rules.Retain).Sub(a.wall()), lost, back)
	if !a.until(a.Genesis.Epoch+5*time.Second, func() bool { return a.verdicts(lost, back...)["not_popular"] == len(back) }) {
		t.Errorf("once the entry has expired they say %v", a.verdicts(lost, back...))
	}
}

// So few are absent that they are not waited for: some always are.
func TestPeersThatNearlyAllHaveOldDisksDenyNothingThatTheAbsentHave(t *testing.T) {
	if knownbug.Open(t, "P7", `the peers with old disks say map\[.*not_popular`) {
		return
	}
	a, lost, back, _ := rollBack(t, 34)
	a.denyNothing(10*time.Second, lost, back)
}
