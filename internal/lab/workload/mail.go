package workload

import (
	"math"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

const (
	campaignShare = 0.2  // Of all deliveries. Each of the rest is seen by one peer.
	marginalShare = 0.25 // Of campaigns: those sized to lie just either side of the threshold.

	// noticeSeconds is how long before its first delivery the liars know of a
	// campaign. They are the spammers.
	noticeSeconds = 0.5
)

// mail is the steady load: single messages and campaigns, both Poisson arrivals.
type mail struct {
	*world
	perSecond float64
	buried    float64   // The share of campaigns that the liars bury.
	junk      *junkMail // Optional.
	due       *agenda

	singles, campaigns, burials *rand.Rand
}

func newMail(w *world, rate, buried float64, due *agenda) *mail {
	return &mail{
		world: w, perSecond: rate * float64(w.Nodes), buried: buried, due: due,
		singles: stream(w.Seed, "singles"), campaigns: stream(w.Seed, "campaigns"), burials: stream(w.Seed, "burials"),
	}
}

// run emits the mail, merged with whatever else is on the agenda.
func (m *mail) run(emit func(trace.Line) error) error {
	now, nextCampaign := 0.0, 0.0
	for now < m.end {
		now = min(m.end, now+m.singles.ExpFloat64()/(m.perSecond*(1-campaignShare)))
		for nextCampaign < min(now, m.end-noticeSeconds) {
			size := m.planCampaign(nextCampaign)
			nextCampaign += m.campaigns.ExpFloat64() * float64(size) / (m.perSecond * campaignShare)
		}
		if m.junk != nil {
			m.junk.planUntil(now, m.due)
		}
		if now < m.end {
			m.due.add(trace.Line{T: now, Deliver: fingerprint(m.singles), To: []int{m.recipient(m.singles)}})
		}
		if err := m.due.release(toMillisecond(now), emit); err != nil {
			return err
		}
	}
	return m.due.release(math.Inf(1), emit)
}

// planCampaign puts one campaign on the agenda, and returns its size.
func (m *mail) planCampaign(now float64) int {
	rng := m.campaigns
	c := campaign{item: fingerprint(rng), start: now + noticeSeconds, to: m.audience()}
	switch shape := rng.Float64(); {
	case shape < 0.4: // A ramp. About half of them cross an epoch boundary.
		c.length, c.ramp = between(rng, 0.2, 0.9)*m.Epoch, true
	case shape < 0.9: // A burst. The rest arrive everywhere at once.
		c.length = between(rng, 0.1, 2)
	}
	if len(c.to) >= m.threshold && len(m.Liars) > 0 && m.burials.Float64() < m.buried {
		m.due.add(trace.Line{T: now, Attack: trace.Bury, Item: c.item, By: m.Liars})
	}
	c.plan(rng, m.end, m.due)
	return len(c.to)
}

// audience draws a campaign's recipients.
func (m *mail) audience() []int {
	rng := m.campaigns
	if rng.Float64() < marginalShare {
		// Only honest peers get these, so the promises apply with nothing to spare.
		sizes := []int{m.threshold - 1, m.threshold - 1, m.popular, m.popular, m.popular + 1}
		return m.recipients(rng, max(1, sizes[rng.IntN(len(sizes))]), true)
	}
	// Zipf's law: the campaign of rank r has a size in proportion to 1/r.
	const smallest = 2
	largest := float64(max(m.Nodes/2, 2*m.popular))
	return m.recipients(rng, int(smallest/between(rng, smallest/(largest+1), 1)), false)
}

// campaign is one message sent to many peers.
type campaign struct {
	item          string
	to            []int
	start, length float64 // Seconds.
	ramp          bool    // The rate grows from nothing, instead of being even.
}

// plan puts the deliveries on the agenda, squeezed if need be to finish by end.
func (c campaign) plan(rng *rand.Rand, end float64, due *agenda) {
	length := min(c.length, end-c.start)
	if length <= 0 {
		due.add(trace.Line{T: min(c.start, end), Deliver: c.item, To: c.to})
		return
	}
	for _, peer := range c.to {
		through := rng.Float64()
		if c.ramp {
			through = math.Sqrt(through)
		}
		due.add(trace.Line{T: c.start + through*length, Deliver: c.item, To: []int{peer}})
	}
}
