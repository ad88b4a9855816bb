package juror

// Each juror has one path from an item's home, and liars cut a third of those. So mates tell each other what they have verified.

import (
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// teller is what a juror has yet to announce. A busy one has news in every tick, and a frame costs far more
// than the names in it. So each tick tells a few mates, in a circle, the news of the last few.
type teller struct {
	circle []roster.ID
	next   int
	untold [params.TellTicks][]news // this tick's first
}

type news struct {
	name gossip.ID
	loud bool
}

func newTeller(mates []roster.ID, random *rand.Rand) teller {
	circle := slices.Clone(mates)
	random.Shuffle(len(circle), func(a, b int) { circle[a], circle[b] = circle[b], circle[a] })
	return teller{circle: circle}
}

func (t *teller) announce(c *openCase) {
	t.untold[0] = append(t.untold[0], news{c.key.with(c.count()), c.class.mayBeJunk()})
}

// tell ends a tick. A proposer tells the lead too, or it would have to propose whatever that lacks.
func (j *Juror) tell() {
	if j.linked && j.rank != j.lead {
		j.name(j.untold[0], j.jury.Jurors[j.lead])
	}
	var mates []roster.ID
	for range min(params.TellMates, len(j.circle)) {
		mates, j.next = append(mates, j.circle[j.next]), (j.next+1)%len(j.circle)
	}
	j.name(slices.Concat(j.untold[:]...), mates...)
	copy(j.untold[1:], j.untold[:])
	j.untold[0] = nil
}

// name announces some proofs to some jurors.
func (j *Juror) name(proofs []news, to ...roster.ID) {
	for _, loud := range []bool{false, true} {
		var names []gossip.ID
		for _, p := range proofs {
			if p.loud == loud {
				names = append(names, p.name)
			}
		}
		if len(names) > 0 {
			m := gossip.Names(wire.Announce, gossip.Proofs, j.jury.Period, names)
			m.Loud = loud
			j.send(m.ForEach(to)...)
		}
	}
}

// TakeGossip takes an Announce or a Fetch of proofs from another juror, and returns the replies.
func (j *Juror) TakeGossip(now role.Moment, from roster.ID, m wire.Message) (out []wire.Message) {
	if _, sits := j.jury.Rank(from); !sits {
		return nil
	}
	for _, id := range gossip.IDs(m) {
		offer := gossip.Offer{Period: j.jury.Period, ID: id, Since: now.Mono}
		switch {
		case j.demanded[keyIn(id)]:
		case now.Pressed: // Its own copy is probably in some queue.
			offer.Since += params.Heartbeat
		case j.isRecount(id): // It is long and in no hurry, and may be on its way.
			offer.Since += now.RoundTrip
		}
		if c := j.cases[keyIn(id)]; c != nil && m.Kind == wire.Fetch {
			shown := c.highest
			if c.first.holders != nil && countOf(id) <= c.first.count() {
				shown = c.first
			}
			proof := j.seat.Rules.Message(shown.proof.Proof(), j.jury.Epoch)
			proof.Loud = c.class.mayBeJunk()
			out = append(out, proof.For(from))
		} else if m.Kind == wire.Announce && j.wants(now, offer, m.Loud) {
			j.fetcher(m.Loud).Offered(from, offer)
		}
	}
	return out
}

func (j *Juror) isRecount(id gossip.ID) bool { return countOf(id) > j.seat.Sizes().Threshold() }

// wants says whether an announced proof is worth fetching. A voter has no need of a second loud
// proof, or of a recount that may never be proposed. A proposer has: a liar may have named a real item's loudest holders.
func (j *Juror) wants(now role.Moment, o gossip.Offer, loud bool) bool {
	k, count := keyIn(o.ID), countOf(o.ID)
	switch c := j.candidates[k]; {
	case now.Mono-o.Since > params.BallotLife:
		return false
	case j.demanded[k]:
		return j.cases[k] == nil || j.cases[k].highest.count() < count
	case j.known(k) >= count:
		return j.linked && !loud && !j.isRecount(o.ID) && j.outbid(now, k)
	case j.linked:
		return c == nil || !now.Pressed
	default:
		return c == nil && !j.isRecount(o.ID)
	}
}

func (j *Juror) fetch(now role.Moment) {
	for _, loud := range []bool{false, true} {
		wanted := func(o gossip.Offer) bool { return j.wants(now, o, loud) }
		for _, m := range j.fetcher(loud).Tick(now.Mono, now.Stretch(now.RoundTrip), wanted) {
			m.Loud = loud
			j.send(m)
		}
	}
}
