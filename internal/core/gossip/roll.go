package gossip

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// The second byte of a Roll.
const (
	rollCall byte = iota
	rollAnswer
)

// CallRoll asks each partner to announce at once all that it has not yet. Being Level leaves
// out the last few seconds, and says nothing of a link that has only just fallen silent.
func (s *Set) CallRoll(now time.Duration) (out []wire.Message) {
	for _, p := range s.partners {
		if p.followed {
			out = append(out, s.roll(rollCall, now).For(p.peer))
		}
	}
	return out
}

func (s *Set) roll(part byte, calledAt time.Duration) wire.Message {
	body := binary.AppendUvarint([]byte{byte(s.topic), part}, uint64(calledAt))
	return wire.Message{Kind: wire.Roll, Period: wire.Period{Version: s.version}, Body: body}
}

func (s *Set) takeRoll(now time.Duration, from *partner, m wire.Message) []wire.Message {
	in := wire.NewReader(m.Body[1:])
	part, calledAt := in.Byte(), time.Duration(in.Uint64())
	if part == rollCall {
		return append(s.announce(), s.roll(rollAnswer, calledAt).For(from.peer))
	}
	if calledAt > from.echo && calledAt <= now {
		from.echo, from.echoAt = calledAt, now
	}
	return nil
}

// Answered says whether a partner has answered a roll that was called at some time
// or later; and if so, whether this peer has fetched all that it had then.
func (s *Set) Answered(peer roster.ID, since time.Duration) (answered, fetched bool) {
	i, found := s.find(peer)
	if !found || !s.partners[i].listed || s.partners[i].echo < since {
		return false, false
	}
	offers := s.fetcher.source(peer).offers
	return true, len(offers) == 0 || offers[0].Since > s.partners[i].echoAt
}

// PassOver has others asked too for what is awaited from partners that have answered no roll since some time. They may be gone.
func (s *Set) PassOver(since time.Duration) {
	for _, p := range s.partners {
		asks := s.fetcher.source(p.peer).asks
		for i, a := range asks {
			if a.exclusive && p.echo < since {
				s.fetcher.release(a)
				asks[i].exclusive = false
				s.fetcher.chanced[a.stem]++
			}
		}
	}
}
