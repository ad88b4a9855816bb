// Package genesis holds the parameters that a network is founded with and never
// changes.
//
// The network's id is a hash of all of them, and every signature covers that id,
// so peers that disagree on any parameter cannot talk to each other.
package genesis

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/network/sig"
)

// Genesis is a network's constitution.
type Genesis struct {
	Start time.Time     // when epoch 1 begins
	Epoch time.Duration // the length of an epoch

	PopularPPM int // share of honest peers, in millionths, from which an item must be listed
	RarePPM    int // share below which it must not be

	Hold   int // epochs in which a delivery counts, its own first
	Retain int // epochs for which an entry outlives its count

	CommitteeSize int // least members of a committee
	Hops          int // steps of a lane from one committee to another
	Links         int // least links of a peer, where there are that many peers
	JurySize      int // jurors of an epoch, and keepers of the beacon; all peers if fewer
	Panels        int // lower juries, which check proofs for the jury; 0 if it checks them itself
	Sample        int // tickets behind an estimated count

	Schemes     []string        // accepted evidence; the first is the default
	Sources     []sig.PublicKey // who may sign stamps
	Authorities []sig.PublicKey // who may sign rosters
	Quorum      int             // how many of them must; more than half
	FirstRoster [32]byte        // digest of roster 1, which holds the first beacon key
}

// ID returns the network's id: the SHA-256 of the encoding in docs/roster.md.
func (g *Genesis) ID() [32]byte {
	b := []byte("tallyfold/v1/genesis\x00")
	b = binary.BigEndian.AppendUint64(b, uint64(g.Start.UnixNano()))
	b = binary.BigEndian.AppendUint64(b, uint64(g.Epoch))
	b = appendInts(b, g.PopularPPM, g.RarePPM, g.Hold, g.Retain,
		g.CommitteeSize, g.Hops, g.Links, g.JurySize, g.Panels, g.Sample, g.Quorum)
	b = appendInts(b, len(g.Schemes))
	for _, scheme := range g.Schemes {
		b = append(appendInts(b, len(scheme)), scheme...)
	}
	for _, keys := range [][]sig.PublicKey{g.Sources, g.Authorities} {
		b = appendInts(b, len(keys))
		for _, key := range keys {
			b = append(b, key[:]...)
		}
	}
	return sha256.Sum256(append(b, g.FirstRoster[:]...))
}

func appendInts(b []byte, values ...int) []byte {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b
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

// Threshold returns T, the distinct holders that a listing takes among n peers:
// the first whole number above nine tenths of the popular share of two thirds.
func (g *Genesis) Threshold(n int) int {
	return int(int64(n)*int64(g.PopularPPM)*6/(10*million)) + 1
}

// BaseCutoff returns the share of an item's holders that report it unasked.
func (g *Genesis) BaseCutoff(n int) float64 {
	mustList := (int64(n)*int64(g.PopularPPM)*2 + 3*million - 1) / (3 * million)
	return min(1, baseReports/float64(mustList))
}

// Settled says whether, among n peers, an item keeps its committees from epoch to epoch, so
// that each report is sent once. A sample needs a fresh draw, and so do long lanes, which fail often.
func (g *Genesis) Settled(n int) bool { return g.BaseCutoff(n) == 1 && g.Hops == 1 && g.Hold == 2 }

// Keepers returns how many of n peers keep the beacon.
func (g *Genesis) Keepers(n int) int { return min(n, g.JurySize) }
