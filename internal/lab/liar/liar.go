// Package liar is a peer that attacks in every role that it holds.
package liar

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Liar is a lying peer.Machine.
type Liar struct {
	*peer.Peer
	den     *Den
	self    roster.ID
	random  *rand.Rand
	read    int
	attacks map[string]bool
	buried  [][]byte
	victims []int
}

// New makes a liar of an honest peer, which was made from cfg.
func New(core *peer.Peer, cfg peer.Config, den *Den) *Liar {
	self, _ := cfg.Rosters[len(cfg.Rosters)-1].Find(cfg.Keys[0].Public())
	random := rand.New(rand.NewChaCha8(sha256.Sum256(cfg.Seed[:])))
	return &Liar{Peer: core, den: den, self: self, random: random, attacks: map[string]bool{}}
}

func (l *Liar) Does(attack string) bool { return l.attacks[attack] }

func (l *Liar) oneIn(n int) bool { return l.random.IntN(n) == 0 }

// Receive shows the core all that does not name a buried item.
func (l *Liar) Receive(now clock.Time, from roster.ID, frame []byte) error {
	return l.Peer.Receive(now, from, l.filter(frame, false))
}

// Tick sends as much of the core's frames as suits the orders.
func (l *Liar) Tick(now clock.Time) peer.Effects {
	for ; l.read < len(l.den.orders); l.read++ {
		if line := l.den.orders[l.read]; slices.Contains(line.By, int(l.self)) {
			l.obey(line)
		}
	}
	effects := l.Peer.Tick(now)
	if l.Does(trace.Silent) {
		effects.Frames = nil
	}
	for i, f := range effects.Frames {
		effects.Frames[i].Bytes = l.filter(f.Bytes, slices.Contains(l.victims, int(f.To)))
	}
	effects.Frames = slices.DeleteFunc(effects.Frames, func(f peer.Frame) bool { return len(f.Bytes) == 0 })
	return effects
}

func (l *Liar) obey(line trace.Line) {
	l.attacks[line.Attack] = true
	switch line.Attack {
	case trace.Silent:
	case trace.Bury:
		fingerprint, _ := hex.DecodeString(line.Item)
		l.buried = append(l.buried, fingerprint)
	case trace.Eclipse:
		l.victims = append(l.victims, line.Victims...)
	default:
		panic("the attack " + line.Attack + " has not been ported")
	}
}

func (l *Liar) filter(frame []byte, onlyHeartbeats bool) (kept []byte) {
	if len(l.buried) == 0 && !onlyHeartbeats {
		return frame
	}
	_ = wire.Each(frame, func(m wire.Message) {
		names := func(fingerprint []byte) bool { return bytes.Contains(m.Body, fingerprint) }
		if m.Kind == wire.Heartbeat || !onlyHeartbeats && !slices.ContainsFunc(l.buried, names) {
			kept = m.AppendTo(kept)
		}
	})
	return kept
}
