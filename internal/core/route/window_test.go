package route_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// pair is the ends of one link: peers 0 and 1.
type pair [2]*route.Links

func newPair() pair {
	p := pair{route.NewLinks(), route.NewLinks()}
	p[0].Up(1)
	p[1].Up(0)
	return p
}

// take gives a frame to the end that did not send it, and returns its messages but for heartbeats.
func (p pair) take(now time.Duration, sender roster.ID, frame []byte) (messages []wire.Message) {
	_ = wire.Each(frame, func(m wire.Message) {
		if m.Kind == wire.Heartbeat {
			_ = p[1-sender].Hear(now, sender, m)
		} else {
			messages = append(messages, m)
		}
	})
	return messages
}

// carry delivers one end's frames at once, and returns the kinds in them.
func (p pair) carry(now time.Duration, sender roster.ID) (kinds []wire.Kind) {
	p[sender].Flush(clock.Time{Mono: now}, wire.Period{}, func(_ roster.ID, frame []byte) {
		for _, m := range p.take(now, sender, frame) {
			kinds = append(kinds, m.Kind)
		}
	})
	return kinds
}

func TestOnlyGossipPassesAFullWindow(t *testing.T) {
	p := newPair()
	expect := func(now time.Duration, want ...wire.Kind) {
		t.Helper()
		if got := p.carry(now, 0); !slices.Equal(got, want) {
			t.Errorf("at %v it sent %v, want %v", now, got, want)
		}
	}
	for range 3 {
		p[0].Send(1, wire.Message{Kind: wire.Level, Body: make([]byte, params.Window/32)})
	}
	expect(0, wire.Level, wire.Level)
	p[0].Send(1, gossip.Names(wire.Announce, gossip.Proofs, wire.Period{}, nil))
	p[0].Send(1, gossip.Names(wire.Fetch, gossip.Updates, wire.Period{}, nil))
	expect(params.Tick, wire.Fetch)
	p.carry(params.Tick, 1)
	expect(2*params.Tick, wire.Level, wire.Announce)
}

// A link that carries 20 kB a second is offered ten times that in long proposals, and a short one each second.
func TestAFloodedLinkIsHeardAndCarriesWhatIsShort(t *testing.T) {
	const bytesPerSecond, seconds, settled = 20_000, 60, 10 * time.Second
	p := newPair()
	var line []flight
	var freeAt time.Duration
	short := 0
	for now := time.Duration(0); now < seconds*time.Second; now += params.Tick {
		p[0].Send(1, wire.Message{Kind: wire.Proposal, Body: make([]byte, bytesPerSecond/2)})
		if now%time.Second == 0 && now >= settled {
			p[0].Send(1, wire.Message{Kind: wire.Proposal, Period: wire.Period{Epoch: uint64(now)}})
		}
		p[0].Flush(clock.Time{Mono: now}, wire.Period{}, func(_ roster.ID, frame []byte) {
			freeAt = max(freeAt, now) + time.Duration(len(frame))*time.Second/bytesPerSecond
			line = append(line, flight{lands: freeAt, frame: slices.Clone(frame)})
		})
		for ; len(line) > 0 && line[0].lands <= now; line = line[1:] {
			for _, m := range p.take(now, 0, line[0].frame) {
				if len(m.Body) == 0 && now-time.Duration(m.Epoch) < params.MaxRoundTrip {
					short++
				}
			}
		}
		if p.carry(now, 1); now >= settled && !p[0].Heard(now, 1) {
			t.Fatalf("the far end is not heard at %v", now)
		}
	}
	if want := seconds - int(settled.Seconds()) - 2; short < want {
		t.Errorf("%d short proposals came in good time, want %d", short, want)
	}
	if p[0].Queue().Dropped == 0 {
		t.Error("the link was not flooded")
	}
}

func TestAProofOvertakesLoudOnesOfItsOwnLength(t *testing.T) {
	p, body := newPair(), make([]byte, 400)
	for range 1000 {
		p[0].Send(1, wire.Message{Kind: wire.Proof, Body: body, Loud: true})
	}
	p.carry(0, 0)
	p[0].Send(1, wire.Message{Kind: wire.Proof, Body: body})
	p.carry(params.Tick, 1)
	var got []wire.Message
	p[0].Flush(clock.Time{Mono: 2 * params.Tick}, wire.Period{}, func(_ roster.ID, frame []byte) { got = p.take(2*params.Tick, 0, frame) })
	if !slices.ContainsFunc(got, func(m wire.Message) bool { return !m.Loud }) || p[0].Queue().Waiting == 0 {
		t.Errorf("the first echo let %d messages go and left %d; the unmarked one must go while loud ones wait", len(got), p[0].Queue().Waiting)
	}
}

func TestAVoteOvertakesWaitingBatchesOfItsOwnLength(t *testing.T) {
	const batches = 1000
	p, body := newPair(), make([]byte, 1000)
	for range batches {
		p[0].Send(1, wire.Message{Kind: wire.Level, Body: body})
	}
	p.carry(0, 0)
	p[0].Send(1, wire.Message{Kind: wire.Vote, Body: body})
	p.carry(params.Tick, 1)
	got := p.carry(2*params.Tick, 0)
	if !slices.Contains(got, wire.Vote) || p[0].Queue().Waiting == 0 {
		t.Errorf("the first echo let %d messages go and left %d; the vote must go while batches wait", len(got), p[0].Queue().Waiting)
	}
}

// Liars can be slow to echo, but they are a third of the neighbours at most.
func TestLinksAreFullOnlyWhileMostAreSlow(t *testing.T) {
	neighbours := []roster.ID{1, 2, 3}
	for slow, want := range []bool{false, false, true, true} {
		ls := route.NewLinks()
		for _, id := range neighbours {
			ls.Up(id)
		}
		congested := func(now, slowTrip time.Duration) bool {
			for i, id := range neighbours {
				sent := now - params.Tick
				if i < slow {
					sent = now - slowTrip
				}
				body := binary.AppendUvarint([]byte{1}, uint64(sent.Milliseconds())+1)
				_ = ls.Hear(now, id, wire.Message{Kind: wire.Heartbeat, Body: append(body, 0, 1)})
			}
			return ls.Load(now, neighbours).Full
		}
		if got := congested(2*time.Second, 2*params.SlowEcho); got != want {
			t.Errorf("with %d slow links of 3, congested is %v", slow, got)
		}
		if congested(2*time.Second+2*params.Heartbeat, params.Tick) {
			t.Errorf("it is still congested, long after %d slow links", slow)
		}
	}
}

// Its slot may have passed meanwhile, and its receipt may have come.
func TestWhatHasWaitedForRoomWaitsForNoSlot(t *testing.T) {
	p := newPair()
	p.carry(0, 1)
	p[0].Send(1, wire.Message{Kind: wire.Level, Body: make([]byte, params.Window/16)})
	p[0].Send(1, wire.Message{Kind: wire.Page, Lazy: true})
	p.carry(0, 0)
	p.carry(params.Tick, 1)
	if got := p.carry(params.Tick, 0); !slices.Equal(got, []wire.Kind{wire.Page}) {
		t.Errorf("once there was room it sent %v", got)
	}
}

// Both ends have a message for the next frame in every tick, and frames take half a second each way.
func TestSlowEchoesMakeFewFrames(t *testing.T) {
	const seconds, onTheWay = 60, 10
	ends, sent := [2]*route.Links{route.NewLinks(), route.NewLinks()}, 0
	var wires [2][onTheWay][]byte
	ends[0].Up(1)
	ends[1].Up(0)
	for tick := range int(seconds * time.Second / params.Tick) {
		now := clock.Time{Mono: time.Duration(tick) * params.Tick}
		arrived := [2][]byte{wires[1][tick%onTheWay], wires[0][tick%onTheWay]}
		for i, ls := range ends {
			other := roster.ID(1 - i)
			_ = wire.Each(arrived[i], func(m wire.Message) {
				if m.Kind == wire.Heartbeat {
					_ = ls.Hear(now.Mono, other, m)
				}
			})
			ls.Send(other, wire.Message{Kind: wire.Bodies, Body: make([]byte, 300), Lazy: true})
			wires[i][tick%onTheWay] = nil
			ls.Flush(now, wire.Period{}, func(_ roster.ID, frame []byte) { wires[i][tick%onTheWay], sent = bytes.Clone(frame), sent+1 })
		}
	}
	if perSecond := float64(sent) / 2 / seconds; perSecond > 5 {
		t.Errorf("each end sent %.1f frames a second, and one dropped %d messages", perSecond, ends[0].Queue().Dropped)
	}
}
