package juror

// Each juror has one path from an item's home, and liars cut a third of those. So mates tell each other what they have verified.

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/flow"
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
	// No first proof is fetched behind a recount. Loud ones are many and come late, and so make every neighbour distrusted.
	fetchers [loud + 1]*gossip.Fetcher
	hedgeAt  time.Duration
	// pushes has a token for each proof that it may send to all its mates unasked.
	pushes flow.Bucket
}

type news struct {
	name gossip.ID
	loud bool
	// byPath says that it came from a member, so other jurors may not have it yet.
	byPath bool
}

// newTeller lets each member of a committee push somewhat more than its share of the listings that so many peers usually have.
// Where every member gets each proof at the same time, that is all that pushing can waste.
func newTeller(seat role.Seat, random *rand.Rand) teller {
	const peersPerPush, burst = 40, 8
	circle, peers := slices.Clone(seat.Router.Mates), min(seat.Rules.Roster.Len(), 1000)/seat.Sizes().Juries
	random.Shuffle(len(circle), func(a, b int) { circle[a], circle[b] = circle[b], circle[a] })
	t := teller{circle: circle, pushes: flow.NewBucket(float64(peers)/peersPerPush, burst)}
	for of := range t.fetchers {
		t.fetchers[of] = gossip.NewFetcher(gossip.Proofs)
		t.fetchers[of].Widens = class(of) != loud
	}
	return t
}

// note has a proof fetched from another juror, if it is wanted after a wait and has not been requested of a member.
func (j *Juror) note(now role.Moment, from roster.ID, p point, isLoud bool, wait time.Duration) {
	of := listing
	if isLoud {
		of = loud
	} else if j.isRecount(p) {
		of = recount
	}
	requested, _ := j.offers.get(p.key)
	j.fetchers[of].Offered(from, gossip.Offer{Period: j.jury.Period, ID: p.name(), Since: max(now.Mono, requested.due) + wait})
}

func (t *teller) announce(c *openCase) {
	t.untold[0] = append(t.untold[0], news{c.name(), c.class.mayBeJunk(), c.byPath && c.class == listing})
}

// push sends its mates and the lead a short first proof that has come by the juror's path before any of them had it. A ballot waits
// for its newest entry to reach nearly every voter, and by names that takes five hops.
func (j *Juror) push(now role.Moment, x *exhibit) {
	if x.byPath && x.intake == &j.firsts && x.bytes <= waitingBytes(params.LongBytes) && now.Tempo <= 1 && j.pushes.Take(now.Mono) {
		to := lo.Without(lo.Union(j.circle, j.jury.Jurors[j.lead:][:1]), j.seat.Self)
		j.send(j.seat.Rules.Message(x.proof, j.jury.Epoch).ForEach(to)...)
	}
}

// tell ends a tick. The lead is told at once by whoever may be the first to have a listing, and by a proposer, who would have to propose whatever that lacks.
func (j *Juror) tell() {
	if j.rank != j.lead {
		j.name(lo.Filter(j.untold[0], func(n news, _ int) bool { return n.byPath || j.linked }), j.jury.Jurors[j.lead])
	}
	j.name(slices.Concat(j.untold[:]...), j.nextMates(params.TellMates)...)
	copy(j.untold[1:], j.untold[:])
	j.untold[0] = nil
	j.untold[1] = slices.DeleteFunc(j.untold[1], func(n news) bool { return n.loud }) // A mate cannot refuse names, and those would fill a thin line.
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
			j.note(now, from, p, m.Loud, j.grace(now, p))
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

// wants says whether an announced proof is worth fetching. A voter has no need of a loud
// proof or a recount that may never be proposed. A proposer has: a liar may have named a real item's loudest holders.
func (j *Juror) wants(now role.Moment, p point, loud bool) bool {
	switch proved := j.records[p.key].proved >= p.count; {
	case proved && !j.linked: // So it is with most names.
		return false
	case !proved && j.demanded(now, p.key):
		return j.candidates[p.key] == nil || j.candidates[p.key].count < p.count || !loud && !j.isRecount(p)
	case j.knows(p):
		return j.linked && !loud && !j.isRecount(p) && j.outbid(now, p.key)
	case loud && j.inReserve(now):
		return false
	case j.linked:
		return (j.candidates[p.key] == nil || !now.Pressed) && !(j.isRecount(p) && j.swamped(now))
	}
	return j.candidates[p.key] == nil && !j.isRecount(p) && !loud
}

// demand takes an entry of a proposal. If the juror has the proof, it sees that its mates know. If not, it sends for it.
func (j *Juror) demand(now role.Moment, p point, rank int, loud bool) {
	if !j.supports(p) {
		d, _ := j.demands.get(p.key)
		j.demands.put(p.key, demand{now.Mono + params.BallotLife, d.ranks | 1<<rank})
		j.summon(now, j.candidates[p.key])
		j.send(j.request(now, p)...)
		j.askProposer(now, j.jury.Jurors[rank], p, loud)
	} else if c := j.cases[p.key]; c != nil && c.announced < p.count && c.class != listing {
		c.announced = p.count
		j.announce(c)
	}
}

// askProposer has a proof fetched from its proposer, unless a member or a mate brings it first.
// The proposer cannot serve the whole jury, so a few seats of each committee go well before the rest.
func (j *Juror) askProposer(now role.Moment, proposer roster.ID, p point, loud bool) {
	const firstSeats = 4
	wait := now.RoundTrip
	if j.isRecount(p) || loud {
		wait = 2 * trip(now)
	} else if j.rank >= j.jury.NarrowRanks && j.width.Narrow(j.jury) { // No member sends its committee any.
		wait = 0
	}
	if (p.lot()/2+uint64(j.seat.Router.Place.Seat))%uint64(1+len(j.circle)) >= firstSeats {
		wait += 2 * trip(now)
	}
	if j.rank == j.lead { // It is told by whoever has the proof. Rivals who only name it must not be asked before those.
		wait += 2 * trip(now)
	}
	j.note(now, proposer, p, loud, wait)
}

// gather ends a tick. It fetches what is wanted of what has been announced, and announces what is new.
func (j *Juror) gather(now role.Moment) {
	j.demands.age(int64(now.Mono), int64(params.Lag+params.BallotLife))
	for of, f := range j.fetchers {
		wanted := func(o gossip.Offer) bool {
			return now.Mono-o.Since <= params.BallotLife && j.wants(now, named(o.ID), class(of) == loud)
		}
		for _, m := range f.Tick(now.Mono, now.Urgent().Stretch(now.RoundTrip), wanted) {
			m.Loud = class(of) == loud
			j.send(m)
		}
	}
	j.requestAgain(now)
	j.requestBacklog(now)
	j.hedge(now)
	j.tell()
}

// hedge asks two more mates in each round trip for the last proofs that proposals lack, whatever they have announced.
// A ballot waits for nearly every voter's slowest fetch, and on full lines some mates take seconds.
func (j *Juror) hedge(now role.Moment) {
	var names []gossip.ID
	for _, h := range j.heard {
		if h.loud || h.rank >= params.Proposers || now.Mono < max(j.hedgeAt, h.began+now.RoundTrip+params.Tick) {
			continue
		}
		had := len(names)
		for _, p := range h.points[h.supported:] {
			if o, _ := j.offers.get(p.key); !j.supports(p) && j.candidates[p.key] == nil && o.due <= now.Mono {
				if names = append(names, p.name()); len(names) > params.FetchWindow {
					names = names[:had]
					break
				}
			}
		}
	}
	if len(names) > 0 {
		j.hedgeAt = now.Mono + now.RoundTrip
		j.send(gossip.Names(wire.Fetch, gossip.Proofs, j.jury.Period, names).ForEach(j.nextMates(2))...)
	}
}

// grace is how long an announced proof is left to come by the juror's own path. A first proof gets none: that path's slot may be most of a second away.
func (j *Juror) grace(now role.Moment, p point) time.Duration {
	if j.isRecount(p) && !j.demanded(now, p.key) { // It is lazy on its path.
		return j.gathering(now, recount) / 2
	}
	return 0
}
