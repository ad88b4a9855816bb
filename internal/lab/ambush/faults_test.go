package ambush

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// kill stops peers, which lose what they had not synced.
func (w *world) kill(ids ...roster.ID) {
	for _, id := range ids {
		p := w.peers[id]
		if w.meshed && !p.down {
			w.link(id, false)
		}
		p.log.Crash()
		p.down, p.dials, p.up, p.unread = true, nil, map[roster.ID]bool{}, nil
	}
	w.relink()
}

// restart starts peers again, each with its disk, its rosters and its clock.
func (w *world) restart(ids ...roster.ID) {
	w.kill(ids...)
	for _, id := range ids {
		w.peers[id].starts++
		w.launch(w.peers[id])
	}
}

// trustDisksOnce is what the manual asks of all operators after a general reboot.
func (w *world) trustDisksOnce() {
	w.trustDisks = true
	w.restart(w.running()...)
	w.trustDisks = false
}

// wipe restarts peers with empty disks.
func (w *world) wipe(ids ...roster.ID) {
	for _, id := range ids {
		w.peers[id].log = &rulestest.Log{}
	}
	w.restart(ids...)
}

// boot starts a founder on a new machine: it has an empty disk, the first roster and a true clock.
func (w *world) boot(id roster.ID) { w.bootAhead(id, 0) }

// bootAhead is boot with a clock that is fast, or slow.
func (w *world) bootAhead(id roster.ID, ahead time.Duration) {
	p := newNode(id, w.Key(id), w.Roster)
	p.ahead = ahead
	w.replace(p)
}

// snapshot copies a founder's disk, and returns what boots it from that copy.
func (w *world) snapshot(id roster.ID) (restore func()) {
	p := newNode(id, w.Key(id), w.Roster)
	p.log, p.backup = w.backUp([]roster.ID{id})[id], 1
	return func() { w.replace(p) }
}

func (w *world) replace(p *node) {
	if !w.meshed { // There the new links take the place of the old.
		w.kill(p.id)
	}
	w.peers[p.id], p.booted = p, true
	w.launch(p)
}

// backUp returns copies of some peers' logs.
func (w *world) backUp(ids []roster.ID) map[roster.ID]*rulestest.Log {
	backups := map[roster.ID]*rulestest.Log{}
	for _, id := range ids {
		backups[id] = w.peers[id].log.Snapshot()
		w.backups[backups[id]] = true
	}
	return backups
}

// pause stops or resumes peers' ticks. Their links stay up, so a pause should be under the 3 s after which a silent one is closed.
func (w *world) pause(paused bool, ids ...roster.ID) {
	for _, id := range ids {
		w.peers[id].paused = paused
	}
}

// link brings all of a peer's links in a mesh up, or takes them down.
func (w *world) link(id roster.ID, up bool) {
	change := peer.Machine.LinkDown
	if up {
		change = peer.Machine.LinkUp
	}
	for _, other := range w.peers {
		if other.id != id && !other.down {
			change(w.peers[id], w.now(id), other.id)
			change(other, w.now(other.id), id)
		}
	}
}

// silence loses every message between some pairs of peers, as a cut does before anyone has noticed it.
func (w *world) silence(apart func(a, b roster.ID) bool) {
	w.Drop(scene.If(func(from, to roster.ID, _ wire.Message) bool { return apart(from, to) }))
}

// mute has peers send nothing but what keeps their links alive, and what the test says for them.
func (w *world) mute(ids ...roster.ID) *scene.Rule {
	return w.Drop(scene.Not(scene.Heartbeats), scene.From(ids...))
}

// add starts the peer with the next id.
func (w *world) add(key *sig.PrivateKey, rosters ...*roster.Roster) roster.ID {
	id := roster.ID(len(w.peers))
	w.peers = append(w.peers, newNode(id, key, rosters...))
	w.restart(id)
	return id
}
