package peer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/peer"
)

const (
	// Two committees, both on the jury.
	peers = 10
	// Enough for reports to be saved, listed, asked about and probed for, and for the next beacon.
	ticks = 140
)

var campaign, holders = counttest.Item(1), []roster.ID{1, 2, 3, 4, 5}

// recording is all that each peer of an honest network was given, so that any one can live through it again alone.
type recording struct {
	*counttest.World
	memo   *memo
	inputs [peers][ticks][]func(*peer.Peer)
	frames []frame
}

type frame struct {
	tick     int
	from, to roster.ID
	bytes    []byte
}

func (r *recording) now(tick int) clock.Time {
	return clock.Time{Wall: r.Now().Wall.Add(-2 * time.Second)}.Add(time.Duration(tick) * peer.TickEvery)
}

func (r *recording) start(id roster.ID) *peer.Peer {
	p := counttest.Must(peer.New(peer.Config{
		Genesis: r.Genesis, Network: sig.NewNetworkWith(r.Net.ID, r.memo), Beacon: suite{beacon.BLS, r.memo}, Rosters: []*roster.Roster{r.Roster},
		Keys: r.Keys[id : id+1], Shares: r.Shares(id), Log: counttest.Log(), Seed: [32]byte{byte(id)},
	}, r.now(0)))
	for _, neighbour := range r.Layout.Neighbours(id) {
		p.LinkUp(r.now(0), neighbour)
	}
	return p
}

// step gives a peer its inputs for a tick.
func (r *recording) step(p *peer.Peer, id roster.ID, tick int) []peer.Frame {
	for _, input := range r.inputs[id][tick] {
		input(p)
	}
	effects := p.Tick(r.now(tick))
	if effects.Sync {
		p.Synced(nil)
	}
	return effects.Frames
}

func record(t testing.TB) *recording {
	r := &recording{
		World: counttest.New(t, peers, func(g *genesis.Genesis) { g.Epoch = 8 * time.Second }),
		memo:  &memo{Backend: sig.NewEd25519(), results: map[string]any{}},
	}
	give := func(id roster.ID, tick int, input func(*peer.Peer)) {
		r.inputs[id][tick] = append(r.inputs[id][tick], input)
	}
	for _, report := range r.Reports(campaign, counttest.Epoch, holders...) {
		give(report.Holder, 40, func(p *peer.Peer) { _, _ = p.Observe(r.now(40), campaign, report.Evidence) })
	}
	give(0, 75, func(p *peer.Peer) { _, _ = p.AskTally(r.now(75), campaign, counttest.Epoch) })

	var all []*peer.Peer
	for _, id := range r.Roster.IDs() {
		all = append(all, r.start(id))
	}
	for tick := range ticks - 1 {
		for _, id := range r.Roster.IDs() {
			for _, f := range r.step(all[id], id, tick) {
				r.frames = append(r.frames, frame{tick + 1, id, f.To, f.Bytes})
				give(f.To, tick+1, func(p *peer.Peer) { _ = p.Receive(r.now(tick+1), id, slices.Clone(f.Bytes)) })
			}
		}
	}
	r.memo.full = true
	return r
}

// replay has a peer live through the recording again, with one more frame, and returns it with the bytes that it sent.
func (r *recording) replay(extra frame) (p *peer.Peer, sent int) {
	p = r.start(extra.to)
	for tick := range ticks {
		if tick == extra.tick {
			_ = p.Receive(r.now(tick), extra.from, extra.bytes)
		}
		for _, f := range r.step(p, extra.to, tick) {
			sent += len(f.Bytes)
		}
	}
	return p, sent
}

// memo remembers the recording's arithmetic, so that a replay costs little.
type memo struct {
	sig.Backend
	results map[string]any
	full    bool
}

func remember[T any](m *memo, key string, work func() T) T {
	if result, ok := m.results[key]; ok {
		return result.(T)
	}
	result := work()
	if !m.full {
		m.results[key] = result
	}
	return result
}

func (m *memo) Sign(k *sig.PrivateKey, message []byte) []byte {
	return slices.Clone(remember(m, fmt.Sprintf("sign %p %s", k, message), func() []byte { return m.Backend.Sign(k, message) }))
}

func (m *memo) Verify(s sig.Signed) bool {
	key := fmt.Sprintf("verify %s %d %s %s", s.Key[:], len(s.Signature), s.Signature, s.Message)
	return remember(m, key, func() bool { return m.Backend.Verify(s) })
}

func (m *memo) VerifyAll(batch []sig.Signed) bool {
	return !slices.ContainsFunc(batch, func(s sig.Signed) bool { return !m.Verify(s) })
}

type suite struct {
	beacon.Suite
	memo *memo
}

func (s suite) Sign(k beacon.KeyShare, network [32]byte, epoch uint64) []byte {
	return remember(s.memo, fmt.Sprint("share", k.Index, epoch), func() []byte { return s.Suite.Sign(k, network, epoch) })
}

func (s suite) Verify(g beacon.Group, network [32]byte, epoch uint64, value []byte) bool {
	return remember(s.memo, fmt.Sprint("beacon", epoch, value), func() bool { return s.Suite.Verify(g, network, epoch, value) })
}
