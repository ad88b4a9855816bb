// Package genesis holds the parameters that a network is founded with.
// Whatever depends on the number of peers is in the roster instead.
//
// The network's id is a hash of all of them, and every signature covers that id,
// so peers that disagree on any parameter cannot talk to each other.
package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// Genesis is a network's constitution.
type Genesis struct {
	Start time.Time     // when epoch 1 begins
	Epoch time.Duration // the length of an epoch

	Policy               // until a roster version brings another
	FirstRoster [32]byte // digest of roster 1's member list
}

// Defaults returns parameters that need no source, and so accept claims, for tests and the lab.
// The caller adds Start, the keys, Quorum and FirstRoster.
func Defaults() *Genesis {
	return &Genesis{Epoch: 5 * time.Minute, Policy: Policy{Schemes: []string{"claim"}}}
}

// ID returns the network's id: the SHA-256 of the encoding in docs/roster-formats.md.
func (g *Genesis) ID() [32]byte {
	b := []byte("tallyfold/v1/genesis\x00")
	b = binary.BigEndian.AppendUint64(b, uint64(g.Start.UnixNano()))
	b = binary.BigEndian.AppendUint64(b, uint64(g.Epoch))
	b = append(g.Policy.AppendTo(b), g.FirstRoster[:]...)
	if g.Protocol != 0 {
		b = appendInts(b, g.Protocol)
	}
	return sha256.Sum256(b)
}

// EpochAt returns the epoch that t falls in, or 0 before Start.
func (g *Genesis) EpochAt(t time.Time) uint64 {
	if t.Before(g.Start) {
		return 0
	}
	return uint64(t.Sub(g.Start)/g.Epoch) + 1
}

// StartOf returns when epoch begins.
func (g *Genesis) StartOf(epoch uint64) time.Time {
	return g.Start.Add(time.Duration(int64(epoch)-1) * g.Epoch)
}
