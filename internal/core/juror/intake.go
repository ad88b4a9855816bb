package juror

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// lobby has the candidates: proofs that wait to be verified. The quietest holders' go first, and a loud one stays unless a proposal demands it.
type lobby struct {
	firsts, recounts intake           // so that neither crowds the other out
	candidates       map[key]*exhibit // the best of those that wait
	offers           lately[key, offer]
	bids             int64 // so far, by which offers age
	reminders        flow.FIFO[reminder]
	unrequested      flow.FIFO[point] // the offers that a proposer has had no time or room for
	demands          lately[key, demand]
	summoned         []*exhibit                    // the candidates that are demanded
	leniency         flow.Bucket                   // for those that are no news
	overdrafts       [params.Proposers]flow.Bucket // by rank
	// justListed has the items of whose listing the proposer of an open ballot may not have known.
	// A liar can arrange that for an entry of every proposal, so such an entry must not sink one.
	justListed lately[evidence.Item, bool]
	// recountAt is when recounts have gathered for long enough: a signature costs less among hundreds.
	recountAt time.Duration
}

// An intake is where candidates wait, and what prices them.
type intake struct {
	ration *flow.Ration
	queue  *flow.Ranked[*exhibit]
}

// A demand is a proposal's need of a proof. ranks has a bit for each of the first that has made it.
type demand struct {
	until time.Duration
	ranks uint64
}

// An exhibit is a proof. Only those of cases have been verified.
type exhibit struct {
	point
	proof           rules.Proof
	entry           rules.Entry
	holders         []roster.ID
	from            role.Offence // if the proof turns out false
	intake          *intake
	bytes           int
	taken, summoned bool
	byPath          bool
	// doubtful says that it is late, and may repeat a listing that this juror has missed.
	doubtful bool

	lastPrice   float64
	pricedUntil time.Duration
}

// price is worked out once in a tick: it sorts the holders, and any number of short messages can name the item.
func (x *exhibit) price(now role.Moment) float64 {
	if now.Mono >= x.pricedUntil {
		x.lastPrice, x.pricedUntil = x.intake.ration.Price(now.Mono, x.holders), now.Mono+1
	}
	return x.lastPrice
}

func newLobby(seat role.Seat) lobby {
	l := lobby{candidates: map[key]*exhibit{}, leniency: flow.NewBucket(0.1, params.Overlap)}
	planned := float64(seat.Sizes().PlannedListings) / float64(seat.Sizes().Juries)
	for _, in := range []*intake{&l.firsts, &l.recounts} {
		in.ration = flow.NewRation(planned, seat.Rules.Roster.Len(), seat.Sizes().Need, seat.EpochLength())
		in.ration.NextID = seat.Rules.Roster.NextID
		in.queue = flow.NewRanked[*exhibit](params.WaitingBytes)
	}
	for rank := range l.overdrafts {
		l.overdrafts[rank] = flow.NewBucket(planned/params.OverdraftShare, planned/params.OverdraftShare*params.LevelDecay.Seconds())
	}
	// One delivery pays for a recount at every rung, so liars could raise the median of those cheaply.
	l.recounts.ration.MedianFrom = l.firsts.ration
	return l
}

// waitingBytes is about the memory that a proof of so many bytes takes, once it has been read.
func waitingBytes(packed int) int { return 256 + 2*packed }

func (j *Juror) intakeFor(holders []roster.ID) *intake {
	if len(holders) > j.seat.Sizes().Need {
		return &j.recounts
	}
	return &j.firsts
}

// TakeProof takes a proof whose form has been checked, from a path or from another juror.
func (j *Juror) TakeProof(now role.Moment, from roster.ID, m wire.Message, proof rules.Proof) {
	entry := j.seat.Rules.EntryOf(proof)
	p, holders := pointOf(j.jury.Epoch, entry), j.payers(proof)
	if !m.Routed {
		for _, f := range j.fetchers {
			f.Got(from, p.name())
		}
	}
	wanted := j.isNews(p, entry) || j.demanded(now, p.key) && !j.supports(p) || j.undercuts(now, p.key, holders)
	if wanted && j.hears(proof.Item) && !j.repeats(proof, entry) && !j.awaitsPast(now, proof) {
		suspect := role.Offence{Link: from, Kind: m.Kind}
		if j.seat.Router.Unchecked(from, m) {
			suspect.Carried, suspect.Origin = true, m.Origin
		}
		x := &exhibit{
			point: p, proof: proof, entry: entry, holders: holders, doubtful: j.doubts(proof), byPath: m.Routed,
			from: suspect, intake: j.intakeFor(holders), bytes: waitingBytes(len(m.Body)),
		}
		if !m.Routed && j.answersAppeal(x) {
			j.open(now, []*exhibit{x})
			j.grant(now, x.key)
		} else {
			j.queue(now, x)
		}
	}
}

// queue also makes a candidate the one that a proposal would demand, unless a better one waits.
func (j *Juror) queue(now role.Moment, x *exhibit) {
	if best := j.candidates[x.key]; best == nil || x.count > best.count || x.count == best.count && x.price(now) < best.price(now) {
		j.candidates[x.key] = x
		j.summon(now, x)
	}
	for _, dropped := range x.intake.queue.Push(x.price(now), x.lot(), x, x.bytes) {
		if !dropped.summoned || len(j.summoned) > rules.MaxEntries {
			j.withdraw(dropped)
		}
	}
}

func (l *lobby) withdraw(x *exhibit) {
	if x.taken = true; l.candidates[x.key] == x {
		delete(l.candidates, x.key)
	}
}

func (l *lobby) demanded(now role.Moment, k key) bool {
	d, found := l.demands.get(k)
	return found && !expired(now, d.until)
}

func (l *lobby) summon(now role.Moment, x *exhibit) {
	if x != nil && !x.summoned && l.demanded(now, x.key) {
		x.summoned, l.summoned = true, append(l.summoned, x)
	}
}

// A selection is the candidates that one tick will verify.
type selection struct {
	chosen, putOff []*exhibit
	keys           map[key]bool
	room           int // for more reports
}

func (j *Juror) choose(s *selection, x *exhibit) {
	j.withdraw(x)
	reports := len(x.holders)
	if j.seat.Rules.NeedsDraws(x.proof.Reports) {
		reports *= params.DrawnReports
	}
	s.chosen, s.keys[x.key], s.room = append(s.chosen, x), true, s.room-reports
}

// verify checks as many candidates as a tick allows. Ordinary ones go first, and quiet ones before any that are loud, however
// those are demanded: a few long recounts of junk would fill every tick.
func (j *Juror) verify(now role.Moment) {
	var news, old []*exhibit
	j.summoned = slices.DeleteFunc(j.summoned, func(x *exhibit) bool {
		if x.summoned = j.candidates[x.key] == x && j.demanded(now, x.key) && !j.supports(x.point); !x.summoned {
			return true
		}
		if j.isNews(x.point, x.entry) {
			news = append(news, x)
		} else {
			old = append(old, x)
		}
		return false
	})
	s := &selection{keys: map[key]bool{}, room: now.Budget(params.TickReports)}
	first, recounts, forRecounts := j.firsts.ration, j.recounts.ration, s.room/4 // They never starve.
	j.take(now, s, news, &j.firsts, first.Ordinary, first.Ordinary, forRecounts)
	j.take(now, s, news, &j.recounts, recounts.Ordinary, recounts.Ordinary, 0)
	j.take(now, s, news, &j.firsts, first.Quiet, first.Quiet, forRecounts)
	j.take(now, s, news, &j.recounts, recounts.Quiet, recounts.Quiet, 0)
	j.take(now, s, news, &j.firsts, first.Tolerates, first.Admits, 0)
	j.take(now, s, news, &j.recounts, recounts.Tolerates, recounts.Admits, 0)
	if s.room > 0 && now.Mono >= j.recountAt && slices.ContainsFunc(s.chosen, func(x *exhibit) bool { return x.intake == &j.recounts }) {
		j.recountAt = now.Mono + params.Gap
	}
	// Liars can use up the ration at some jurors alone, and the rest would wait for an item that could get no majority.
	for _, x := range news {
		d, _ := j.demands.get(x.key)
		overdrafts := &j.overdrafts
		if x.intake != &j.firsts {
			if overdrafts = &j.demandable; s.keys[x.key] || !j.crosses(x.entry) {
				continue
			}
		}
		for rank := 0; rank < params.Proposers && s.room > 0; rank++ {
			if d.ranks&(1<<rank) != 0 && !s.keys[x.key] && overdrafts[rank].Take(now.Mono) {
				j.choose(s, x)
			}
		}
	}
	// With these a liar could have any number of updates certified, and let them out together.
	for _, x := range old {
		if raced, _ := j.justListed.get(x.proof.Item); s.room > 0 && !s.keys[x.key] && (raced || j.leniency.Take(now.Mono)) {
			j.choose(s, x)
		}
	}
	if len(s.chosen) > 0 {
		j.open(now, s.chosen)
	}
	for _, x := range s.putOff {
		j.queue(now, x)
	}
}

// A limit says whether an item of some price may go.
type limit func(now time.Duration, price float64) bool

// take chooses from one intake, and leaves some room: first what proposals demand, within one limit, and then the cheapest, within another.
func (j *Juror) take(now role.Moment, s *selection, demanded []*exhibit, in *intake, ifDemanded, otherwise limit, leave int) {
	for _, x := range demanded {
		if s.room > leave && x.intake == in && !s.keys[x.key] && ifDemanded(now.Mono, x.price(now)) {
			j.choose(s, x)
		}
	}
	if in == &j.recounts && (now.Mono < j.recountAt || j.swamped(now)) {
		return
	}
	priceOf := func(x *exhibit) float64 { return x.price(now) }
	in.queue.Serve(params.TickLooks(j.seat.Sizes().Need)/2, priceOf, func(x *exhibit, price float64) bool {
		switch {
		case x.taken || j.knows(x.point) && !j.undercuts(now, x.key, x.holders):
			j.withdraw(x)
		case s.room <= leave || !otherwise(now.Mono, price):
			return false
		case s.keys[x.key]: // The one that was chosen may yet be false.
			s.putOff = append(s.putOff, x)
		default:
			j.choose(s, x)
		}
		return true
	})
}

// convict drops all else that a liar has sent, so that a queue of forgeries costs one tick.
func (j *Juror) convict(liar role.Offence) {
	if slices.Contains(j.out.Liars, liar) {
		return
	}
	j.out.Liars = append(j.out.Liars, liar)
	for _, in := range []intake{j.firsts, j.recounts} {
		for x := range in.queue.All {
			if x.from == liar {
				j.withdraw(x)
			}
		}
	}
}
