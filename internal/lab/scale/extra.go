package scale

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/peer"
	"tallyfold.org/tallyfold/internal/wire"
)

// link is a node's link, with what the extra at the other end would remember.
type link struct {
	changes int32 // the neighbour's, when the link came up
	echoAt  time.Duration
	offered int // how many of the editions
}

// playExtra answers a message as a neighbour that is no node would.
func (n *node) playExtra(id roster.ID, k wire.Kind) {
	l := n.links[id]
	var answer []byte
	switch m := k.(type) {
	case *wire.Message_Pulse:
		if l != nil && n.now() >= l.echoAt {
			l.echoAt = n.now() + time.Duration(post.Lazy) - peer.TickEvery
			echo := &wire.Pulse{SentMs: uint64(n.now().Milliseconds()) + 1, EchoMs: m.Pulse.SentMs, BeaconEpoch: n.w.newest, RosterVersion: 1}
			answer = wire.Append(n.offers(id, l), wire.Encode(&wire.Message_Pulse{Pulse: echo}))
		}
	case *wire.Message_Ask:
		for asked := range slices.Chunk(m.Ask.Ids, len(pull.ID{})) {
			if e := n.w.byID[pull.ID(asked)]; e != nil && n.w.serves(id) {
				answer = append(answer, e.frame...)
			}
		}
	}
	if answer != nil {
		n.post(n.now()+2*n.w.latency(n.id, id)+n.wait(post.Now), event{what: frameComes, to: n.id, from: id, bytes: answer})
	}
}

// offers returns an extra's offers of the editions that it has had since its last.
func (n *node) offers(id roster.ID, l *link) (frame []byte) {
	for ; n.w.serves(id) && l.offered < len(n.w.editions); l.offered++ {
		e := n.w.editions[l.offered]
		if n.w.reaches(e, id) > n.now() {
			break
		}
		frame = append(frame, e.offer...)
	}
	return frame
}
