package gossip

// This file tells partners of what has been added to a set, and hears what they have added.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// news is a name that not all partners have been told, and those that need not be.
type news struct {
	id      ID
	knownTo []roster.ID
}

// maxNoted is how many of the latest names are looked for in an announcement. Of earlier ones, a partner may be told needlessly.
const maxNoted = 16

func (s *chapter) latest() []news {
	if s == nil {
		return nil
	}
	return s.news[max(0, len(s.news)-maxNoted):]
}

// learn notes that a partner knows of a thing.
func (n *news) learn(peer roster.ID) {
	if !slices.Contains(n.knownTo, peer) {
		n.knownTo = append(n.knownTo, peer)
	}
}

func (s *Set) takeAnnouncement(now time.Duration, from roster.ID, m wire.Message) {
	latest := s.chapters[m.Period].latest()
	for rest := m.Body[1:]; len(rest) >= len(ID{}); rest = rest[len(ID{}):] {
		o := Offer{Period: m.Period, ID: ID(rest), Since: now}
		if i := slices.IndexFunc(latest, func(n news) bool { return n.id == o.ID }); i >= 0 {
			latest[i].learn(from)
		} else if s.wanted(o) && !s.Offered(from, o) {
			s.Doubt(now, from)
			return
		}
	}
}

// Tell announces a period's latest things to some partners, in their next frames, and to all guests at once: nothing is pushed to those.
func (s *Set) Tell(period wire.Period, peers []roster.ID) []wire.Message {
	peers = slices.Clip(peers)
	for _, p := range s.partners.Values {
		if p.following && p.peer >= params.FirstGuest {
			peers = append(peers, p.peer)
		}
	}
	out, latest := make([]wire.Message, 0, len(peers)), s.chapters[period].latest()
	for _, peer := range peers {
		out = s.tell(out, period, latest, peer)
		for i := range latest {
			latest[i].learn(peer)
		}
	}
	return out
}

// announce tells those who follow the set of all that has been added, in their next frames.
func (s *Set) announce() (out []wire.Message) {
	for _, period := range s.Periods() {
		chapter := s.chapters[period]
		for some := range slices.Chunk(chapter.news, params.MaxOffers) {
			out = slices.Grow(out, len(s.partners.Values))
			for _, p := range s.partners.Values {
				if p.following {
					out = s.tell(out, period, some, p.peer)
				}
			}
		}
		chapter.news = nil
	}
	return out
}

func (s *Set) tell(out []wire.Message, period wire.Period, some []news, peer roster.ID) []wire.Message {
	ids := make([]ID, 0, maxNoted)
	for _, n := range some {
		if !slices.Contains(n.knownTo, peer) {
			ids = append(ids, n.id)
		}
	}
	if len(ids) == 0 {
		return out
	}
	m := Names(wire.Announce, s.topic, period, ids)
	m.Lazy = peer < params.FirstGuest
	return append(out, m.For(peer))
}
