package route_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

const seats = 21

var wheelLayout = rulestest.New(3*seats, func(s *roster.Sizes) { s.CommitteeSize, s.Hops, s.Links = seats, 1, 1 }).Layout

// A spoke is a member of the first committee, with links to all its neighbours.
type spoke struct {
	*route.Links
	router *route.Router
	now    clock.Time
}

// newSpoke returns one whose neighbours' clocks are ahead of its own by so many milliseconds.
func newSpoke(seat int, aheadMs int64) *spoke {
	s := &spoke{route.NewLinks(), route.NewRouter(wheelLayout, wheelLayout.At(0, seat)), clock.Time{Wall: time.Unix(1e9, 0)}}
	for _, id := range s.router.Neighbours {
		s.Up(id)
		echo := binary.AppendUvarint([]byte{1, 1, 0}, uint64(s.now.Wall.UnixMilli()+aheadMs))
		_ = s.Hear(0, id, wire.Message{Kind: wire.Heartbeat, Body: echo})
	}
	s.tick()
	return s
}

// send passes on the reports of the holder in some seat.
func (s *spoke) send(holder, path int) {
	m := wire.Message{Kind: wire.Reports}.Along(path, wheelLayout.At(0, holder), wheelLayout.At(1, path))
	s.SendOnWheel(s.now, s.router, s.router.Next(m, everybody), m)
}

func (s *spoke) busy() *spoke {
	for range 4 * params.WheelFrom {
		s.send(s.router.Place.Seat, s.router.Place.Seat)
	}
	s.Hurry(s.now.Mono)
	s.tick()
	return s
}

// tick returns how many messages of reports leave.
func (s *spoke) tick() (left int) {
	s.Flush(s.now, wire.Period{}, func(_ roster.ID, frame []byte) {
		_ = wire.Each(frame, func(m wire.Message) {
			if m.Kind == wire.Reports {
				left++
			}
		})
	})
	s.now = clock.Time{Wall: s.now.Wall.Add(params.Tick), Mono: s.now.Mono + params.Tick}
	return left
}

// waited returns how long it takes until some reports leave.
func (s *spoke) waited() (wait time.Duration) {
	for s.tick() == 0 && wait < time.Minute {
		wait += params.Tick
	}
	return wait
}

func TestNothingWaitsAtAQuietPeer(t *testing.T) {
	for path := range seats {
		s := newSpoke(0, 0)
		if s.send(0, path); s.waited() > 0 {
			t.Errorf("a report waited for path %d", path)
		}
	}
}

func TestAHoldersOwnPathSharesTheFrameOfItsMatesReports(t *testing.T) {
	for seat := 1; seat < seats; seat++ {
		s := newSpoke(seat, 0).busy()
		s.send(seat, seat)
		s.send(0, seat)
		left := 0
		for left == 0 {
			left = s.tick()
		}
		if left != 2 {
			t.Errorf("in seat %d they left apart", seat)
		}
	}
}

func TestAReportMeetsItsCarriersSlotThoughTheirClocksDiffer(t *testing.T) {
	for path := 1; path < seats; path++ {
		aheadMs := int64(97*path - 1000)
		holder, carrier := newSpoke(0, aheadMs).busy(), newSpoke(path, 0).busy()
		holder.send(0, path)
		for range holder.waited() / params.Tick {
			carrier.tick()
		}
		carrier.now.Wall = carrier.now.Wall.Add(time.Duration(aheadMs) * time.Millisecond)
		carrier.send(0, path)
		if wait := carrier.waited(); wait == 0 || wait > 2*params.Tick {
			t.Errorf("on path %d the carrier kept it for %v", path, wait)
		}
	}
}

func TestNoFalseClockHoldsAReportForOverATurn(t *testing.T) {
	for _, aheadMs := range []int64{-1e12, -333, 1e15, math.MaxInt64 - 1e12, math.MinInt64} {
		s := newSpoke(0, aheadMs).busy()
		s.send(0, 1)
		if wait := s.waited(); wait > params.WheelTurn {
			t.Errorf("with a clock %d ms ahead it waited %v", aheadMs, wait)
		}
	}
}

func TestSomePathOfAReportSoonLeaves(t *testing.T) {
	const paths = 11
	for first := 1; first+paths <= seats; first++ {
		s := newSpoke(0, int64(50*first)).busy()
		for path := range paths {
			s.send(0, first+path)
		}
		if wait := s.waited(); wait > params.Tick {
			t.Errorf("from path %d on, none left for %v", first, wait)
		}
	}
}

// Liars who hold the home can sign at once, and the holder may die as soon as it has said saved.
func TestAReceiptSendsItsReportsCopiesAndNoLaterOnes(t *testing.T) {
	s := newSpoke(0, 0).busy()
	sentAt := s.now.Mono
	for path := range seats {
		s.send(0, path)
	}
	s.Hurry(sentAt - params.Tick)
	early := s.tick()
	s.Hurry(sentAt)
	if rest := s.tick(); early > seats/3 || early+rest != seats {
		t.Errorf("of %d copies, %d left after an earlier report's receipt, and %d after its own", seats, early, rest)
	}
}
