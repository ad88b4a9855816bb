package history

import (
	"cmp"
	"fmt"
	"slices"
)

// Version is a roster version after the first. Every machine of a run records it.
// It keeps the first one's need and rate, and its sample if that has one.
type Version struct {
	Number, FromEpoch uint64
	// Join has the next unused numbers, in order. Newcomers are honest.
	Join  []Newcomer
	Leave []int

	CommitteeSize, Links int
	Seed                 []byte
}

// Newcomer is a peer that joins. No key of a lab network is secret.
type Newcomer struct {
	Peer         int
	Key, KeySeed [32]byte
}

// Succession returns each version once, in order.
func (h *History) Succession() []Version {
	versions := slices.SortedStableFunc(slices.Values(h.Versions), func(a, b Version) int { return cmp.Compare(a.Number, b.Number) })
	return slices.CompactFunc(versions, func(a, b Version) bool { return a.Number == b.Number })
}

// Peers returns how many there have been: the header's, and the newcomers.
func (h *History) Peers() int {
	peers := h.Header.Nodes
	for _, v := range h.Succession() {
		peers += len(v.Join)
	}
	return peers
}

func (h *History) validateVersions() error {
	last, peers := Version{Number: 1, FromEpoch: 1}, h.Header.Nodes
	for _, v := range h.Succession() {
		if v.Number != last.Number+1 || v.FromEpoch <= last.FromEpoch {
			return fmt.Errorf("roster version %d does not follow version %d", v.Number, last.Number)
		}
		for _, n := range v.Join {
			if n.Peer != peers {
				return fmt.Errorf("peer %d joins in roster version %d, when the next number is %d", n.Peer, v.Number, peers)
			}
			peers++
		}
		last = v
	}
	return nil
}
