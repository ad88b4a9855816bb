package workload

import (
	"math"
	"math/rand/v2"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// noticeSeconds is how long before its first delivery the liars know of a
// campaign. They are the spammers.
const noticeSeconds = 0.5

// mail is the steady load: single messages and campaigns, both Poisson arrivals.
type mail struct {
	*world
	perSecond float64
	buried    float64   // The share of campaigns that the liars bury.
	junk      *junkMail // Optional.
	like      *likeness // Optional.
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
	singles := m.perSecond * (1 - CampaignShare)
	gapAfter := func(size int) float64 {
		return m.campaigns.ExpFloat64() * float64(size) / (m.perSecond * CampaignShare)
	}
	if m.like != nil { // Singles make up the mean peer's mail, unless the campaigns alone are more.
		rate := m.perSecond / float64(m.Nodes)
		singles = max(float64(m.Nodes)/10, m.perSecond-m.like.mailOf(m.audiences(), rate))
		gapAfter = func(int) float64 { return m.campaigns.ExpFloat64() / (m.like.share * m.like.PerSecond(rate)) }
	}
	for now < m.end {
		now = min(m.end, now+m.singles.ExpFloat64()/singles)
		for nextCampaign < min(now, m.end-noticeSeconds) {
			nextCampaign += gapAfter(m.planCampaign(nextCampaign))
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
	if len(c.to) == 0 {
		return 0
	}
	c.length, c.ramp = Spread(rng, m.Epoch)
	if len(c.to) >= m.threshold && len(m.Liars) > 0 && m.burials.Float64() < m.buried {
		m.due.add(trace.Line{T: now, Attack: trace.Bury, Item: c.item, By: m.Liars})
	}
	c.plan(rng, m.end, m.due)
	return len(c.to)
}

func (m *mail) audiences() Audiences { return Audiences{m.Nodes, m.threshold, m.popular} }

// audience draws a campaign's recipients.
func (m *mail) audience() []int {
	draw := m.audiences().Draw
	if m.like != nil {
		draw = func(rng *rand.Rand) (int, bool) { return m.like.draw(rng, m.audiences()) }
	}
	size, honestOnly := draw(m.campaigns)
	return m.recipients(m.campaigns, size, honestOnly)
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
