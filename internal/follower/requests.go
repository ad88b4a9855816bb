package follower

import (
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/wire"
)

// Requests returns the part of a follower's frame that a member may be given: heartbeats, and requests
// for updates and roster versions. So a follower can ask, but can put nothing into the network.
//
// A frame may have a few Fetches, and one of each other kind, which bounds its answer.
func Requests(frame []byte) (allowed []byte) {
	room := map[wire.Kind]int{wire.Heartbeat: 1, wire.Summary: 1, wire.Roster: 1, wire.Fetch: 2}
	_ = wire.Each(frame, func(m wire.Message) { // What follows a malformed message is dropped.
		if room[m.Kind] > 0 && isRequest(m) {
			room[m.Kind]--
			allowed = m.AppendTo(allowed)
		}
	})
	return allowed
}

func isRequest(m wire.Message) bool {
	switch {
	case m.Routed:
		return false
	case m.Kind == wire.Roster:
		return len(m.Body) == 0
	case m.Kind == wire.Summary, m.Kind == wire.Fetch:
		return gossip.TopicOf(m) == gossip.Updates
	default:
		return m.Kind == wire.Heartbeat
	}
}
