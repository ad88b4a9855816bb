package trace

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Roster is the fault that submits a new roster version, with a new seed. It is not among
// Faults, since it needs a trace that goes on for some epochs after it.
const Roster = "roster"

// MaxNewcomers bounds the peers that join in one trace. A trace is streamed, so the lab keeps places for that many.
const MaxNewcomers = 1024

// FirstEpoch returns that of a version which is submitted at a time, given that of the version before. Epochs count from 0 at t=0.
func FirstEpoch(submitted, epochLength time.Duration, previous int) int {
	const slack = clock.Skew + time.Second // for a node whose clock is fast, and to start the newcomers
	return max(int((submitted+slack)/epochLength)+roster.Notice, previous+1)
}

// checkRoster also takes note of who has come and gone.
func (v *validator) checkRoster(l Line) error {
	if l.Peers != nil || l.Sides != nil {
		return errors.New(`a roster takes "join" and "leave", and neither "peers" nor "sides"`)
	}
	if err := distinctPeers("leave", l.Leave, v.nodes); err != nil {
		return err
	}
	for _, peer := range l.Leave {
		if v.left[peer] {
			return fmt.Errorf(`"leave" names peer %d, which has already left`, peer)
		}
		v.left[peer] = true
	}
	for _, peer := range slices.Sorted(slices.Values(l.Join)) {
		if peer != v.nodes {
			return fmt.Errorf(`"join" names peer %d; a newcomer takes the next unused number, which is %d`, peer, v.nodes)
		}
		v.nodes, v.joined = v.nodes+1, v.joined+1
	}
	switch {
	case v.joined > MaxNewcomers:
		return fmt.Errorf("%d peers have joined; a trace can have %d newcomers at most", v.joined, MaxNewcomers)
	case len(v.left) == v.nodes:
		return errors.New("no peer is left on the roster")
	}
	return nil
}

// SizesFor returns the sizes of a later roster, of so many members. Its thresholds mean as many holders as the first one's.
func (h Header) SizesFor(members int) roster.Sizes {
	first, later := h.Sizes(), h
	scale := min(float64(h.Nodes)/float64(members), 1/h.Popular)
	later.Nodes, later.Popular, later.Rare = members, h.Popular*scale, h.Rare*scale
	s := later.Sizes()
	s.RatePPM, s.Need, s.Sample = first.RatePPM, first.Need, first.Sample
	if countsAll := first.RatePPM == roster.Million && first.Sample >= h.Nodes; countsAll {
		s.Sample = max(members, s.Need)
	}
	return s
}
