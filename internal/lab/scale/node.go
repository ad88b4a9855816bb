package scale

import (
	"encoding/binary"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scale/props"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// node is a whole peer. Its own mail goes to its reporter, as everyone's does.
type node struct {
	*shard
	id        roster.ID
	committee int
	log       props.Log
	signer    props.Signer
	account   account
	// answered is the highest epoch that it has answered with.
	answered uint64

	process
}

// process is what a crash loses.
type process struct {
	peer    *peer.Peer
	started time.Duration
	inbox   []event
	syncing bool
	beacons uint64 // that it has been given

	neighbours []roster.ID
	links      map[roster.ID]*link
	changes    int // of the world's, that its links allow for
}

func (n *node) crash() { n.process = process{} }

func (n *node) start() (err error) {
	w := n.w
	config := peer.Config{
		Genesis: w.genesis, Network: sig.NewNetworkWith(w.network.ID, &n.signer), Beacon: beacon.BLS,
		Rosters: []*roster.Roster{w.founded.Roster}, Keys: []*sig.PrivateKey{w.founded.Keys[n.id]}, Log: &n.log,
		Layout: func(*genesis.Genesis, [32]byte, *roster.Roster) *overlay.Layout { return w.layout },
	}
	binary.BigEndian.PutUint64(config.Seed[:], n.random.Uint64())
	n.process = process{started: n.now(), neighbours: w.layout.Neighbours(n.id), links: map[roster.ID]*link{}, changes: -1}
	n.peer, err = peer.New(config, w.timeSince(n.started))
	return err
}

func (n *node) tick() {
	if n.peer == nil {
		if err := n.start(); err != nil {
			n.err = fmt.Errorf("starting peer %d: %w", n.id, err)
			return
		}
	}
	n.giveBeacons()
	for _, e := range n.inbox {
		if n.countReceived(e.bytes); e.what == fakesCome && n.w.peers[e.from].liar {
			n.account.fakes += int64(len(e.bytes))
		}
	}
	began := props.ThreadTime()
	effects := n.work()
	n.account.computing += props.ThreadTime() - began
	for _, f := range effects.Frames {
		n.send(f)
	}
	n.watchStanding()
}

// work is what the daemon does in a tick. A sync takes until the next.
func (n *node) work() peer.Effects {
	now := n.w.timeSince(n.started)
	if n.syncing {
		n.log.Sync()
		n.peer.Synced(nil)
		n.account.syncs++
	}
	n.relink()
	for _, e := range n.inbox {
		if err := n.peer.Receive(now, e.from, e.bytes); err != nil {
			n.err = fmt.Errorf("peer %d refused a frame from %d: %w", n.id, e.from, err)
		}
	}
	clear(n.inbox)
	n.inbox = n.inbox[:0]
	effects := n.peer.Tick(now)
	n.syncing = effects.Sync
	return effects
}

// relink resets the links to neighbours that have started or stopped.
func (n *node) relink() {
	if n.changes == n.w.changes {
		return
	}
	n.changes = n.w.changes
	for _, id := range n.neighbours {
		now, p := n.w.timeSince(n.started), &n.w.peers[id]
		if l := n.links[id]; l != nil && l.changes != p.changes {
			n.peer.LinkDown(now, id)
			delete(n.links, id)
		}
		if n.links[id] == nil && !p.down {
			n.links[id] = &link{changes: p.changes}
			n.peer.LinkUp(now, id)
		}
	}
}

func (n *node) giveBeacons() {
	for n.beacons < n.w.newest {
		n.beacons++
		b := &wire.Beacon{Epoch: n.beacons, Value: n.w.juries[n.beacons].Beacon, RosterVersion: 1}
		from := n.neighbours[n.random.IntN(len(n.neighbours))]
		n.inbox = append(n.inbox, event{from: from, bytes: frameOf(&wire.Message_Beacon{Beacon: b})})
	}
}

func frameOf(k wire.Kind) []byte { return wire.Append(nil, wire.Encode(k)) }

// send gives a frame to a node whole, but for the replies in it, and otherwise plays the neighbour.
func (n *node) send(f peer.Frame) {
	n.account.frames++
	toNode := n.w.peers[f.To].node != nil
	var rest []byte
	_ = wire.Each(f.Bytes, func(k wire.Kind, encoded []byte) error { // An honest peer made it.
		if m, ok := k.(*wire.Message_Notice); ok {
			n.notice(m.Notice)
		}
		switch m, isParcel := k.(*wire.Message_Parcel); {
		case isParcel && (!toNode || cargoes[m.Parcel.Message[0]].isReply()):
			n.carry(n.now(), n.id, f.To, m.Parcel, encoded)
		case !toNode:
			n.playExtra(f.To, k)
		case rest == nil:
			rest = wire.Append(make([]byte, 0, len(f.Bytes)), encoded)
		default:
			rest = wire.Append(rest, encoded)
		}
		return nil
	})
	if rest != nil {
		n.post(n.now()+n.w.latency(n.id, f.To), event{what: frameComes, to: f.To, from: n.id, bytes: rest})
	}
}

// watchStanding notes what the node would tell a client.
func (n *node) watchStanding() {
	standing := n.peer.Standing()
	n.account.ticks++
	if standing.Stale(n.w.timeSince(n.started)) != "" {
		n.account.staleTicks++
	}
	if standing.Epoch != 0 && standing.Epoch < n.answered {
		n.err = fmt.Errorf("peer %d went back from epoch %d to %d", n.id, n.answered, standing.Epoch)
	}
	n.answered = max(n.answered, standing.Epoch)
}
