//go:build !streams

package peer

// This file gathers the signs by which flow.Pacer sets the pace.

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

type pacing struct {
	flow.Pacer
	// The links to mates carry most, and so are the first to fill.
	all, mates route.Load
	distance   float64 // the least strain that those have had in the last minutes
	backedUp   bool    // in the last turn

	// These count from setAt.
	intake flow.Intake
	setAt  time.Duration
}

// showsLoad says whether a message is of the work that mail makes.
// Honest neighbours verify those, so liars cannot have them bring any number.
func showsLoad(m wire.Message) bool {
	return m.Kind.In(wire.Reports, wire.Retries, wire.Copies, wire.Share, wire.Batch, wire.Proof, wire.Recount) && !m.Loud
}

// isOverdue says that a holder's message has waited so long that it has come by other paths, or will be sent again.
// Queues are bounded in bytes, and so could hold minutes of a slow peer's work.
func (p *Peer) isOverdue(in incoming) bool {
	return in.Kind.In(wire.Reports, wire.Retries, wire.Copies, wire.Probe, wire.Missing) && p.now.Mono-in.came > params.Lag
}

// keepPace is called in each tick.
func (p *Peer) keepPace() {
	c, t := &p.pacing, p.ownTerm()
	passed := p.now.Mono - c.setAt
	if passed < params.PaceEvery {
		return
	}
	sizes := t.rules.Roster.Sizes
	// A holder that sends one report a second has sent so many copies, spread over its mates.
	copies := float64(sizes.Paths*min(rules.Keepers, t.rules.Layout.Committees())) * passed.Seconds()
	own, loud := c.intake.Own()
	c.all = p.links.Load(p.now.Mono, p.neighbours())
	signs := flow.Signs{
		Most: c.all.Most, Few: c.all.Few, CutOff: !p.now.Connected,
		Strain:  max(c.all.Strain, over(p.disk.Syncing(p.now.Mono), params.LateSync), over(p.metronome.Late, params.LateTick)),
		Starved: p.metronome.Starved(),
		Carried: float64(own) / copies, Loud: float64(loud*max(sizes.Paths, t.rules.Layout.Paths())) / copies,
		Planned: float64(sizes.PlannedMail) * t.rules.Rate(),
	}
	// Liars can make the list old, but cannot make ticks late on a machine with room.
	// Once it is too old, its age says no more: jurors vote for no pulse until their mail has gone.
	if age := p.feed.Standing.ListAge(p.now.Time); signs.Starved && age < params.Fresh {
		signs.Strain = max(signs.Strain, over(age, params.LateList))
	}
	if t.seated() {
		p.addRolesSigns(t, &signs)
	}
	p.links.Tempo = p.metronome.Set(c.all.Tempo, signs.Strain > 1, signs.CutOff || c.Holds(signs.Few))
	signs.Pressed = p.metronome.Pressed()
	c.Set(signs)
	p.links.Word, c.setAt = c.Word, p.now.Mono
	clear(c.intake)
}

func over(waited, limit time.Duration) float64 { return float64(waited) / float64(limit) }

func (p *Peer) addRolesSigns(t *term, signs *flow.Signs) {
	c, router, layout := &p.pacing, t.seat.Router, t.rules.Layout
	links := len(router.Neighbours) + 1
	if c.mates = p.links.Load(p.now.Mono, router.Mates); !layout.Meshed() { // Mail then takes only some links.
		links = len(router.Mates) + len(layout.Adjacent(t.seat.Committee())) + 1
	}
	c.distance = min(cmp.Or(c.distance, 1)*1.002, cmp.Or(c.mates.Strain, 1))
	if p.now.Pressed { // Lines that stay full would otherwise keep the longest queue that is borne.
		signs.Strain = max(signs.Strain, 2*(c.mates.Strain-c.distance))
	}
	queued := over(c.intake.Wait(links), params.LateMessage)
	signs.Strain, c.backedUp = max(signs.Strain, queued, c.mates.Strain), queued > 1
	for _, j := range t.jurors {
		if waited, listings := j.Backlog(p.now); listings > rules.MaxEntries { // Lying proposers can make a few late.
			signs.Strain = max(signs.Strain, over(waited, params.LateListing))
		}
	}
	// Liars who are most of a committee can strain all of it, so the other committees must bear its words out.
	if signs.Most > 0 && layout.Committees() > 1 {
		others := slices.DeleteFunc(slices.Clone(router.Neighbours), router.IsMate)
		signs.Most = min(signs.Most, p.links.Load(p.now.Mono, others).Most)
	}
	// A late jury's word holds back only recounts, until it has long stalled. Proofs that wait are sent again, but mail that waits expires.
	t.prover.JuryPace = p.links.Load(p.now.Mono, t.neighbouringJurors(p.now.Epoch)).Most
	if word := t.prover.JuryPace; t.prover.KeptWaiting(p.now) && p.feed.Standing.ListAge(p.now.Time) > 2*params.Fresh {
		signs.Most, signs.Few = max(signs.Most, word), max(signs.Few, word)
	}
}

func (t *term) neighbouringJurors(epoch uint64) (jurors []roster.ID) {
	for _, jury := range t.juriesOf(epoch)[:t.seat.Sizes().Juries] {
		for _, id := range t.seat.Router.Neighbours {
			if _, sits := jury.Rank(id); sits {
				jurors = append(jurors, id)
			}
		}
	}
	return jurors
}

func (p *Peer) linesAreFull() bool { return p.pacing.all.Full }
