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
	for _, p := range s.partners.Values {
		if p.followed {
			out = append(out, s.roll(rollCall, uint64(now)).For(p.peer))
		}
	}
	return out
}

func (s *Set) roll(part byte, value uint64) wire.Message {
	body := binary.AppendUvarint([]byte{byte(s.topic), part}, value)
	return wire.Message{Kind: wire.Roll, Period: wire.Period{Version: s.version}, Body: body}
}

func (s *Set) takeRoll(now time.Duration, from *partner, m wire.Message) []wire.Message {
	in := wire.NewReader(m.Body[1:])
	part, value := in.Byte(), in.Uint64()
	switch calledAt := time.Duration(value); {
	case part == rollCall:
		return append(s.announce(), s.roll(rollAnswer, value).For(from.peer))
	case calledAt > from.echo && calledAt <= now:
		from.echo, from.echoAt = calledAt, now
	}
	return nil
}

// Answered says whether a partner has answered a roll that was called at some time or later.
func (s *Set) Answered(peer roster.ID, since time.Duration) bool {
	p := s.about(peer)
	return p.listed && p.echo >= since
}

// Fetched says whether this peer has all that a partner had announced when it last answered a roll, or by some time if that is earlier.
// Its last Inventory counts in any case, as that announces old things anew.
func (s *Set) Fetched(peer roster.ID, by time.Duration) bool {
	p, offers := s.about(peer), s.source(peer).offers
	return p.followed && (len(offers) == 0 || offers[0].Since > max(min(by, p.echoAt), p.inventoryAt))
}

// Hurry has the next tick ask one more partner for each thing that was offered before some time. Those that are being asked may be gone, or lying.
func (s *Set) Hurry(before time.Duration) { s.urgentBefore = before }
