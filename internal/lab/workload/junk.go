package workload

import (
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// junkMail is the mail that liars send to themselves. Each item reaches exactly
// as many peers as a listing takes, so that they get the most listings from it.
type junkMail struct {
	*world
	rng      *rand.Rand
	perLiar  float64 // Items a second.
	victims  []int   // Honest peers, one of which takes a liar's place among each item's holders.
	aimed    bool
	next     float64 // When the next item is due.
	shuffled []int   // The liars.
}

func junk(s *script) {
	siege(s)
	if len(s.Liars) > 0 {
		s.junk = &junkMail{world: s.world, rng: stream(s.Seed, "junk"), perLiar: DefaultJunk, shuffled: slices.Clone(s.Liars)}
	}
}

// junkWith returns the junk scenario with a change to it.
func junkWith(change func(*script)) func(*script) {
	return func(s *script) {
		if junk(s); s.junk != nil {
			change(s)
		}
	}
}

func hoarded(s *script) { s.start(0, s.Liars, trace.Hoard) }

func paced(s *script) { s.junk.perLiar = DefaultRate }

func withVictims(s *script) { s.junk.victims = pick(s.rng, s.honest, s.fivePercent()) }

func aimed(s *script) { s.junk.aimed = true }

// planUntil puts the junk that is due before a time on the agenda.
func (j *junkMail) planUntil(t float64, due *agenda) {
	for j.next < t {
		var to []int
		if len(j.victims) > 0 && j.threshold > 1 {
			to = append(to, j.victims[j.rng.IntN(len(j.victims))])
		}
		liars := j.drawLiars(j.threshold - len(to))
		due.add(trace.Line{T: j.next, Deliver: fingerprint(j.rng), To: append(to, liars...), Aimed: j.aimed})
		j.next += float64(len(liars)) / (j.perLiar * float64(len(j.Liars)))
	}
}

// drawLiars returns n distinct liars, or all that there are. The next draw overwrites them.
func (j *junkMail) drawLiars(n int) []int {
	n = min(n, len(j.shuffled))
	for i := range n {
		other := i + j.rng.IntN(len(j.shuffled)-i)
		j.shuffled[i], j.shuffled[other] = j.shuffled[other], j.shuffled[i]
	}
	return j.shuffled[:n]
}
