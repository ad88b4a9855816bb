package flow

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Ration shares out proofs so that the quietest holders go first.
//
// Liars can make any number of true items by mailing each other, but only with
// their own names as holders. So a Ration keeps a level for each holder: how many
// proofs have lately named it. An item's price is the mean of log(1 + level) over
// its quietest holders, as many as a listing takes. The mean keeps junk from
// riding on one honest holder, and the logarithm keeps one large relay from
// making a real item dear. For a proof that is shorter than planned, the levels
// count for less in proportion: few holders have no quiet ones to choose from.
type Ration struct {
	// allowance is the reports that may be let through whatever their price. Junk takes all that
	// real mail leaves, so it is no more than is planned, which is what the peers on the paths can carry.
	allowance Bucket

	need    int
	length  int     // reports in a planned proof
	planned float64 // an honest holder's mean level at the planned rate
	decay   time.Duration
	// levels are as they were at levelsAt, so that decay takes no work until the next rescale.
	levels   map[roster.ID]float32
	levelsAt time.Duration
	scratch  []float32
}

// NewRation plans for so many proofs a second, of some length, from among the honest
// two thirds of some peers. Its allowance holds what is planned for an epoch.
func NewRation(proofs float64, length, peers, need int, epoch time.Duration) *Ration {
	perSecond := proofs * float64(length)
	perHolder := perSecond / (float64(peers) * 2 / 3)
	// A holder must be seen about once while it is remembered, or loud and quiet look the same.
	decay := max(params.LevelDecay, time.Duration(min(1/perHolder, epoch.Seconds())*float64(time.Second)))
	return &Ration{
		allowance: NewBucket(perSecond, perSecond*epoch.Seconds()),
		need:      need, length: length, planned: max(1, perHolder*decay.Seconds()), decay: decay, levels: map[roster.ID]float32{},
	}
}

// fading returns by how much the stored levels have decayed.
func (r *Ration) fading(now time.Duration) float64 {
	const negligible = 1.0 / 16
	fade := math.Exp(-(now - r.levelsAt).Seconds() / r.decay.Seconds())
	if now-r.levelsAt < r.decay {
		return fade
	}
	for holder := range r.levels {
		r.levels[holder] *= float32(fade)
	}
	maps.DeleteFunc(r.levels, func(_ roster.ID, level float32) bool { return level < negligible })
	r.levelsAt = now
	return 1
}

// Price returns the price of an item with these holders.
func (r *Ration) Price(now time.Duration, holders []roster.ID) float64 {
	weight := r.fading(now) * min(1, float64(len(holders))/float64(r.length))
	r.scratch = r.scratch[:0]
	for _, holder := range holders {
		r.scratch = append(r.scratch, r.levels[holder])
	}
	slices.Sort(r.scratch)
	quietest, sum := r.scratch[:min(r.need, len(holders))], 0.0
	for _, level := range quietest {
		sum += math.Log1p(float64(level) * weight)
	}
	return sum / float64(max(1, len(quietest)))
}

// Quieter orders two holders by their levels.
func (r *Ration) Quieter(a, b roster.ID) int { return cmp.Compare(r.levels[a], r.levels[b]) }

// under says whether a price is that of holders with no more than so many times the planned level.
func (r *Ration) under(price, times float64) bool { return price <= math.Log1p(times*r.planned) }

// Admits says whether an item may go: its holders are not too loud, or there is room for anyone's.
func (r *Ration) Admits(now time.Duration, price float64) bool {
	return r.under(price, params.LoudFactor) || r.allowance.Tokens(now) > 0
}

// Tolerates is Admits with a margin, for an item that another peer has admitted by its own levels.
func (r *Ration) Tolerates(now time.Duration, price float64) bool {
	return r.under(price, 2*params.LoudFactor) || r.allowance.Tokens(now) > -r.allowance.burst/2
}

// Quiet says whether an item is so well within the limits that every peer will tolerate it.
func (r *Ration) Quiet(now time.Duration, price float64) bool {
	if r.allowance.Tokens(now) > 0 {
		return r.under(price, params.LoudFactor)
	}
	return r.under(price, params.LoudFactor/2)
}

// Charge counts a proof against its holders, and against the allowance.
func (r *Ration) Charge(now time.Duration, holders []roster.ID) {
	one := float32(1 / r.fading(now))
	for _, holder := range holders {
		r.levels[holder] += one
	}
	r.allowance.Spend(now, float64(len(holders)))
}

// Ranked is a bounded queue that serves the cheapest, and drops the dearest.
// Prices that are within an eighth of each other count as equal. Then the lowest lot goes first, and then the oldest.
type Ranked[T any] struct {
	ranks           [96]FIFO[drawn[T]]
	len             int
	bytes, maxBytes int
	dropped         uint64
}

type drawn[T any] struct {
	sized[T]
	lot uint64
}

// NewRanked returns a queue that holds so many bytes.
func NewRanked[T any](maxBytes int) *Ranked[T] { return &Ranked[T]{maxBytes: maxBytes} }

func (q *Ranked[T]) rankOf(price float64) int { return min(int(8*price), len(q.ranks)-1) }

func (q *Ranked[T]) insert(rank int, d drawn[T]) {
	queue := &q.ranks[rank]
	queue.Push(d)
	waiting := queue.items[queue.head:]
	at := sort.Search(len(waiting)-1, func(i int) bool { return waiting[i].lot > d.lot })
	copy(waiting[at+1:], waiting[at:])
	waiting[at] = d
}

// Push adds an item, and returns those that were dropped to make room.
func (q *Ranked[T]) Push(price float64, lot uint64, item T, bytes int) (dropped []T) {
	q.insert(q.rankOf(price), drawn[T]{sized[T]{item, bytes}, lot})
	q.len, q.bytes = q.len+1, q.bytes+bytes
	for rank := len(q.ranks) - 1; q.bytes > q.maxBytes; {
		if q.ranks[rank].Len() == 0 {
			rank--
			continue
		}
		s := q.ranks[rank].PopBack()
		q.len, q.bytes, q.dropped = q.len-1, q.bytes-s.bytes, q.dropped+1
		dropped = append(dropped, s.item)
	}
	return dropped
}

// Serve offers take the cheapest items, until it refuses one or it has looked at so many.
// Prices rise as items are served, so each is priced anew, and moves back if it has become dearer.
func (q *Ranked[T]) Serve(looks int, price func(T) float64, take func(item T, price float64) bool) {
	for rank := 0; q.len > 0 && looks > 0; {
		queue := &q.ranks[rank]
		if queue.Len() == 0 {
			rank++
			continue
		}
		looks--
		s := queue.Front()
		now := price(s.item)
		if dearer := q.rankOf(now); dearer > rank {
			q.insert(dearer, queue.Pop())
			continue
		}
		if !take(s.item, now) {
			return
		}
		queue.Pop()
		q.len, q.bytes = q.len-1, q.bytes-s.bytes
	}
}

// State describes the queue for operators.
func (q *Ranked[T]) State(name string) Queue { return Queue{name, q.len, q.bytes, q.dropped} }

// All yields every item that waits.
func (q *Ranked[T]) All(yield func(T) bool) {
	for i := range q.ranks {
		for _, s := range q.ranks[i].items[q.ranks[i].head:] {
			if !yield(s.item) {
				return
			}
		}
	}
}
