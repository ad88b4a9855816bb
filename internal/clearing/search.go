package clearing

// This file says how many neighbours are asked for one plea. A liar may never give it, but an honest host's followers share one thin line.

import (
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// patience is the wait after asking the first neighbour. That after the k-th is a k-th of it, so 22 are asked within 4 s.
	patience = time.Second
	// maxDrip is for how long the pieces of a plea begin that wait anew.
	maxDrip = 4 * time.Second
)

// A search is for a plea that has been offered, and has yet to come.
type search struct {
	began, waitsFrom time.Duration
	asked            int
}

func (in *intake) search(now time.Duration, signer Signer) *search {
	if in.searches[signer] == nil {
		in.searches[signer] = &search{began: now, waitsFrom: now}
	}
	return in.searches[signer]
}

// isDue says whether one more neighbour is to be asked.
func (s *search) isDue(now time.Duration, preferred bool) bool {
	if s.asked == 0 {
		return preferred || now >= s.began+patience/2
	}
	return now >= s.waitsFrom+patience/time.Duration(s.asked)
}

func (s *search) noteAsked(now time.Duration) { s.waitsFrom, s.asked = now, s.asked+1 }

func (s *search) notePiece(now time.Duration) {
	s.waitsFrom = max(s.waitsFrom, min(now, s.began+maxDrip))
}

// prefers says whether a neighbour may be asked as soon as it has news. All followers would otherwise ask the host that has it first.
func (x *Exchange) prefers(id roster.ID) bool {
	return !x.Follows || x.behind || len(x.neighbours) > 0 && x.neighbours[x.Lot%uint(len(x.neighbours))] == id
}
