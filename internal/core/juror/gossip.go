package juror

// Each juror has one path from an item's home, and liars cut a third of those. So mates tell each other what they have verified.

import (
	"math/rand/v2"
	"slices"
	"time"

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
	// Loud proofs are fetched apart. They are many and come late, and so make every neighbour distrusted.
	quietFetcher, loudFetcher *gossip.Fetcher
	// notices has what mates have announced in the last round trip. Its own copy is usually on its way, so only a proposal has that fetched.
	notices []notice
	hedgeAt time.Duration
}

type notice struct {
	news
	from roster.ID
	came time.Duration
}

type news struct {
	name gossip.ID
	loud bool
}

func newTeller(mates []roster.ID, random *rand.Rand) teller {
	circle := slices.Clone(mates)
	random.Shuffle(len(circle), func(a, b int) { circle[a], circle[b] = circle[b], circle[a] })
	t := teller{circle: circle, quietFetcher: gossip.NewFetcher(gossip.Proofs), loudFetcher: gossip.NewFetcher(gossip.Proofs)}
	t.quietFetcher.Widens = true
	return t
}

func (t *teller) fetcher(loud bool) *gossip.Fetcher {
	if loud {
		return t.loudFetcher
	}
	return t.quietFetcher
}

func (t *teller) announce(c *openCase) {
	t.untold[0] = append(t.untold[0], news{c.name(), c.class.mayBeJunk()})
}

// tell ends a tick. A proposer tells the lead too, or it would have to propose whatever that lacks.
func (j *Juror) tell() {
	if j.linked && j.rank != j.lead {
		j.name(j.untold[0], j.jury.Jurors[j.lead])
	}
	j.name(slices.Concat(j.untold[:]...), j.nextMates(params.TellMates)...)
	copy(j.untold[1:], j.untold[:])
	j.untold[0] = nil
}

func (t *teller) nextMates(n int) (mates []roster.ID) {
	for range min(n, len(t.circle)) {
		mates, t.next = append(mates, t.circle[t.next]), (t.next+1)%len(t.circle)
	}
	return mates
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
		p := named(id)
		if m.Kind == wire.Announce && j.wants(now, p, m.Loud) {
			j.notices = append(j.notices, notice{news{id, m.Loud}, from, now.Mono})
		} else if c := j.cases[p.key]; m.Kind == wire.Fetch && c != nil {
			shown := c.highest
			if c.first != nil && p.count <= c.first.count {
				shown = c.first
			}
			proof := j.seat.Rules.Message(shown.proof, j.jury.Epoch)
			proof.Loud = c.class.mayBeJunk()
			out = append(out, proof.For(from))
		}
	}
	return out
}

func (j *Juror) isRecount(p point) bool { return int(p.count) > j.threshold }

// wants says whether an announced proof is worth fetching. A voter has no need of a second loud
// proof, or of a recount that may never be proposed. A proposer has: a liar may have named a real item's loudest holders.
func (j *Juror) wants(now role.Moment, p point, loud bool) bool {
	switch {
	case j.records[p.key].proved < p.count && j.demanded(now, p.key):
		return j.candidates[p.key] == nil || j.candidates[p.key].count < p.count || !loud && !j.isRecount(p)
	case j.knows(p):
		return j.linked && !loud && !j.isRecount(p) && j.outbid(now, p.key)
	case j.linked:
		return j.candidates[p.key] == nil || !now.Pressed
	}
	return !j.isRecount(p) && j.candidates[p.key] == nil
}

// askProposer has a proof fetched from its proposer, unless a mate brings it first.
// The proposer cannot serve the whole jury, so a few seats of each committee go well before the rest.
func (j *Juror) askProposer(now role.Moment, proposer roster.ID, p point, loud bool) {
	const firstSeats = 4
	wait := now.RoundTrip
	if j.isRecount(p) || loud {
		wait = 2 * trip(now)
	}
	if (p.lot()/2+uint64(j.seat.Router.Place.Seat))%uint64(1+len(j.circle)) >= firstSeats {
		wait += 2 * trip(now)
	}
	j.fetcher(loud).Offered(proposer, gossip.Offer{Period: j.jury.Period, ID: p.name(), Since: now.Mono + wait})
}

func (j *Juror) fetch(now role.Moment) {
	many := len(j.notices) > params.MaxOffers
	j.notices = slices.DeleteFunc(j.notices, func(n notice) bool {
		ripe := many || now.Mono >= n.came+j.grace(now, n) || j.demanded(now, named(n.name).key)
		if ripe {
			j.fetcher(n.loud).Offered(n.from, gossip.Offer{Period: j.jury.Period, ID: n.name, Since: now.Mono})
		}
		return ripe
	})
	for _, loud := range []bool{false, true} {
		wanted := func(o gossip.Offer) bool {
			return now.Mono-o.Since <= params.BallotLife && j.wants(now, named(o.ID), loud)
		}
		for _, m := range j.fetcher(loud).Tick(now.Mono, now.Stretch(now.RoundTrip), wanted) {
			m.Loud = loud
			j.send(m)
		}
	}
}

// hedge asks two more mates in each round trip for the last proofs that a proposal lacks, whatever they have announced.
// A ballot waits for nearly every voter's slowest fetch, and on full machines some mates take seconds.
func (j *Juror) hedge(now role.Moment) {
	if now.Mono < j.hedgeAt {
		return
	}
	var names []gossip.ID
	for _, h := range j.heard {
		if h.loud || h.rank >= params.Proposers || now.Mono < h.began+now.RoundTrip+params.Tick {
			continue
		}
		had := len(names)
		for _, p := range h.points[h.supported:] {
			if len(names) <= params.FetchWindow && !j.supports(p) && j.candidates[p.key] == nil {
				names = append(names, p.name())
			}
		}
		if len(names) > params.FetchWindow {
			names = names[:had]
		}
	}
	if len(names) > 0 {
		j.hedgeAt = now.Mono + now.RoundTrip
		j.send(gossip.Names(wire.Fetch, gossip.Proofs, j.jury.Period, names).ForEach(j.nextMates(2))...)
	}
}

// grace is how long a notice waits. A listing waits for whatever the lead does.
func (j *Juror) grace(now role.Moment, n notice) time.Duration {
	switch {
	case j.isRecount(named(n.name)): // It is lazy on its path.
		return j.gathering(now, recount) / 2
	case j.rank == j.lead:
		return 0
	}
	return trip(now)
}
