package member

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// handover is how far a member has got in giving its batches to a later roster version's committees.
// A holder sends its own reports there, but one that was told "saved" may be gone, or may not have had that version.
//
// Nothing acknowledges a handover, and liars could forge whatever did. So the member goes round the circle of
// its batches' names until their epochs close, each seat from another place. A report thus leaves some member
// params.Handovers times in an epoch, on a new path each time.
type handover struct {
	// sweptTo is when the part of the circle that is due was last worked out.
	sweptTo time.Duration
	due     flow.FIFO[gossip.Offer]
	passing flow.Bucket
}

// filers are the holders who see to it themselves that a version's committees have their reports of the epoch before its first.
// Each counts for three rounds after it has sent one, or a sum of them that agrees. That must come on the member's own path, so a liar can feign it only there.
type filers struct {
	epoch uint64 // or 0 if the member has missed its start: holders may then have a backlog
	until map[roster.ID]role.Wait
}

func newFilers(seat role.Seat, now role.Moment) filers {
	if first := seat.Rules.Roster.FromEpoch; now.Epoch+1 < first {
		return filers{first - 1, map[roster.ID]role.Wait{}}
	}
	return filers{}
}

func (m *Member) noteFiler(now role.Moment, came wire.Message, epoch uint64) {
	if epoch > 0 && epoch == m.filers.epoch && !came.Detoured && slices.Contains(m.seat.Router.Serves, came.Path) {
		m.filers.until[came.Origin] = m.seat.Wait(now, m.seat.EpochLength()*3/4)
	}
}

// HandOver returns the Copies that are due to the committees of a later version, under which the peer is a member too.
func (m *Member) HandOver(now role.Moment, to *Member) (out []wire.Message) {
	if m.handover == nil {
		const headroom = 4 // times what the planned mail needs
		rate := headroom * rules.Keepers * params.Handovers * m.seat.PlannedMail()
		m.handover = &handover{sweptTo: now.Mono, passing: flow.NewBucket(rate, rules.MaxBatchReports)}
	}
	h, first := m.handover, rules.Before(to.seat.Rules.Roster.FromEpoch, rules.Hold-1)
	if h.due.Len() == 0 && now.Connected && now.Mono >= h.sweptTo+params.Heartbeat/4 {
		m.sweep(now, first)
	}
	for h.due.Len() > 0 && h.passing.Tokens(now.Mono) > 0 {
		next := h.due.Pop()
		if batch, intact := m.Batches.Read(next.Period, next.ID); intact && now.Open(next.Epoch) {
			reports, _ := evidence.Unpack(batch.Body) // These are the bytes that keep was given.
			h.passing.Spend(now.Mono, float64(len(reports)))
			reports = slices.DeleteFunc(reports, func(r evidence.Report) bool {
				return next.Epoch == to.filers.epoch && !to.filers.until[r.Holder].Over(now)
			})
			out = append(out, m.copiesFor(to.seat, next.Epoch, m.verified(hearsay{next.Epoch, reports}))...)
		}
	}
	return out
}

// sweep queues the batches, of the open epochs from one on, whose names the member has passed since it last did.
func (m *Member) sweep(now role.Moment, firstEpoch uint64) {
	h, seats := m.handover, float64(m.seat.Seats())
	lap := seats * float64(m.seat.EpochLength()) / params.Handovers
	// The wall clock keeps the seats apart, whenever each has started.
	here := float64(now.Wall.Sub(m.seat.Rules.Genesis.Start))/lap + float64(m.seat.Router.Place.Seat)/seats
	passed := float64(now.Mono-h.sweptTo) / lap
	h.sweptTo = now.Mono
	for _, period := range m.Batches.Periods() {
		if period.Epoch < firstEpoch || !now.Open(period.Epoch) {
			continue
		}
		for _, id := range m.Batches.IDs(period) {
			behind := here - float64(binary.BigEndian.Uint32(id[:]))/(1<<32)
			if behind-math.Floor(behind) < passed {
				h.due.Push(gossip.Offer{Period: period, ID: id})
			}
		}
	}
}

// copiesFor addresses those reports that are true under the later version too. Every other
// seat sends them to the twin, so that they meet the rest if the new home is down.
func (m *Member) copiesFor(to role.Seat, epoch uint64, reports []evidence.Report) (out []wire.Message) {
	path, places := to.Router.Place.Seat, map[int]int{}
	for _, r := range reports {
		if !to.Rules.Inherits(m.seat.Rules, r) {
			continue
		}
		assigned := to.Rules.Assign(r.Item)
		committee := assigned.Committee(m.seat.Router.Place.Seat % min(rules.Keepers, assigned.Choices()))
		if _, begun := places[committee]; !begun {
			copies := wire.Message{Kind: wire.Copies, Period: to.Rules.Period(epoch), Lazy: true}
			places[committee], out = len(out), append(out, copies.Along(path, to.Self, to.Rules.Layout.At(committee, path)))
		}
		body := &out[places[committee]].Body
		*body = r.Pack(*body)
	}
	return out
}
