package clearing

// This file says when a node that was away has every plea that was confirmed, and when it stops waiting for that.

import (
	"math"
	"time"
)

// hearAll is for how long after a start a node waits for its other neighbours, once it is level with half. Those may have been away too.
const hearAll = 2 * time.Second

// awayShare of the members may lie or be down for as long as they like, and answers are still owed.
const awayShare = 0.38

// What a node says of its own book.
const (
	lacking  byte = iota
	whole         // it has lost nothing, or has caught up since
	resigned      // it may lack pleas, and answers all the same
)

func (x *Exchange) wholeness() byte {
	switch {
	case x.Intact && !x.Rebooted || x.assured:
		return whole
	case x.resigned:
		return resigned
	}
	return lacking
}

// A muster counts a node's neighbours. It has all the pleas of those that are level, and some of those say that they are whole or resigned.
type muster struct{ all, linked, level, whole, resigned int }

func (x *Exchange) muster() muster {
	m := muster{all: len(x.neighbours)}
	for _, id := range x.neighbours {
		l := x.links[id]
		if l == nil {
			continue
		}
		if m.linked++; !l.answered || l.owed > 0 {
			continue
		}
		switch m.level++; l.says {
		case whole:
			m.whole++
		case resigned:
			m.resigned++
		}
	}
	return m
}

// catchUp ends the wait, if the node has what half of its neighbours have, and need not wait for the others.
func (x *Exchange) catchUp(now time.Duration) {
	m := x.muster()
	if 2*m.level < m.all {
		x.halfSince = now
		return
	}
	if x.cutOff || !x.begun && m.level < m.linked && now < x.halfSince+hearAll {
		return
	}
	fewAreAway := !x.Follows && m.all-m.level <= mayStayAway(m.all, x.book.Voices().members)
	x.Rebooted = x.Rebooted && !fewAreAway
	if x.vouchedFor(m) {
		x.behind, x.assured = false, true
	} else if x.Sound && (fewAreAway || 2*(m.whole+m.resigned) >= m.all) {
		x.behind, x.resigned = false, true
	}
}

// vouchedFor says whether so many are whole that one has whatever was [Exchange.HeldByMost].
func (x *Exchange) vouchedFor(m muster) bool {
	if x.Follows { // It replaces the hosts that are missing.
		return 2*m.whole > m.all
	}
	if x.wholeness() == whole {
		m.whole++
	}
	return 2*m.whole > m.all+1 || m.level == m.all
}

// mayStayAway returns the awayShare of a member's neighbourhood. If that is a sample of the members, it is three standard deviations more.
func mayStayAway(neighbours, members int) int {
	drawn := float64(neighbours + 1)
	variance := drawn * awayShare * (1 - awayShare) * max(0, 1-drawn/float64(members))
	return int(drawn*awayShare + 3*math.Sqrt(variance))
}
