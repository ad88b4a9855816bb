package window

// A keeper asks each partner which shelves have changed, and then for what those have beyond its cursor. Each ask has
// the sum of what the keeper has itself, and a partner with the same sum sends nothing. So level partners exchange
// a few bytes an epoch, and whatever liars do, an honest partner sends no report twice.

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// An ask is about so many shelves at most, and no more once they have so many entries. A page names so many that have changed.
const askShelves, askEntries, pageChanges = 64, 1 << 16, 1024

// A shelf with more than sumEntries is summed for only some of its pages, or its cost would be the square of its length.
const sumEntries = 16 * params.PageReports

// The bits of a page's word.
const (
	isWhole = 1 << iota
	hasMore // changes than the page names
	hasPast
	firstStart
	isCaughtUp
	hasLosses
)

type partner struct {
	id        roster.ID
	committee int

	run, since uint64         // its Store's, and the last change that it has named
	cursors    map[uint64]int // by epoch
	due        []uint64       // ascending: the epochs of which it has more
	word       byte
	losses     losses

	// askedAt is when the last ask went. answered and levelAt are those times for the last that it answered, and the last that left nothing owed.
	askAt, askedAt, answered, levelAt time.Duration
	// satisfied says that it has at some time wanted nothing more of this peer.
	satisfied bool
}

func (k *Keeper) partner(id roster.ID) *partner {
	return lo.FindOrElse(k.partners, nil, func(p *partner) bool { return p.id == id })
}

func (k *Keeper) isMate(p *partner) bool { return p.committee == k.seat.Committee() }

// settled returns the epochs that are due, but for those whose reports are still fresh. Those are on their way to the member.
func (p *partner) settled(now role.Moment) []uint64 {
	end, _ := slices.BinarySearch(p.due, rules.Before(now.Epoch, rules.Hold-1))
	return p.due[:end]
}

// owed returns those of them that may have saved reports which the keeper lacks. Liars can make the earlier ones differ for ever.
func (k *Keeper) owed(now role.Moment, p *partner) []uint64 {
	due := p.settled(now)
	start, _ := slices.BinarySearch(due, max(rules.Before(k.levelIn, rules.Hold), k.firstCounting()))
	return due[start:]
}

// A view is a shelf, with the home and the twin of each entry under this version.
type view struct {
	*shelf
	keepers [][rules.Keepers]uint16
}

var nobody = [rules.Keepers]uint16{math.MaxUint16, math.MaxUint16}

func (k *Keeper) keepersOf(item evidence.Item) [rules.Keepers]uint16 {
	if item == "" {
		return nobody
	}
	assigned := k.seat.Rules.Assign(item)
	return [...]uint16{uint16(assigned.Home), uint16(assigned.Committee(min(1, assigned.Choices()-1)))}
}

// view returns an epoch's, which has no keepers if there is no such shelf.
func (k *Keeper) view(epoch uint64) *view {
	on, v := k.store.shelf(epoch), k.views[epoch]
	if on == nil {
		return new(view)
	}
	if v == nil || v.shelf != on {
		v = &view{shelf: on}
		k.views[epoch] = v
	}
	for _, e := range on.entries[len(v.keepers):] {
		v.keepers = append(v.keepers, k.keepersOf(e.record.item))
	}
	return v
}

func (v *view) isFor(at, committee int) bool {
	return slices.Contains(v.keepers[at][:], uint16(committee))
}

// sum adds up the entries for a committee. Only the two partners know the salt, so liars cannot make reports that cancel.
func (v *view) sum(committee int, salt uint64) (sum uint64) {
	const odd = 0x9e3779b97f4a7c15
	for at := range v.keepers {
		if v.isFor(at, committee) {
			high, low := bits.Mul64(v.entries[at].term^salt, odd)
			high, low = bits.Mul64(high^low, odd)
			sum += high ^ low
		}
	}
	return sum
}

func summing(entries int) params.Work { return params.NameWork * params.Work(entries) / 8 }

// ask returns the next ask for a partner. Its sums are of what the keeper has for the partner's committee: if that is just what
// the partner has for the keeper's, it lacks none of it. It begins at a random epoch, so that partners send different ones.
func (k *Keeper) ask(now role.Moment, p *partner) (wire.Message, params.Work) {
	salt, body, entries := k.random.Uint64(), []byte{askForm}, 0
	p.askedAt, p.askAt = max(now.Mono, p.askedAt+1), now.Mono+now.Stretch(params.Heartbeat*3/2)+2*now.RoundTrip
	body = appendNumbers(body, uint64(p.askedAt), p.run, p.since, salt)
	due := k.owed(now, p)
	if len(due) == 0 {
		due = p.settled(now)
	}
	for i, start := 0, k.random.IntN(max(1, len(due))); i < min(len(due), askShelves) && entries < askEntries; i++ {
		epoch := due[(start+i)%len(due)]
		v, sum := k.view(epoch), uint64(0)
		if p.cursors[epoch] == 0 || k.random.IntN(1+len(v.keepers)) <= sumEntries {
			sum, entries = v.sum(p.committee, salt), entries+len(v.keepers)
		}
		body = appendNumbers(body, epoch, uint64(p.cursors[epoch]), sum)
	}
	return k.message(p, body), summing(entries)
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func (k *Keeper) message(to *partner, body []byte) wire.Message {
	return wire.Message{Kind: wire.Window, Period: k.seat.Rules.Period(0), Body: body}.For(to.id)
}

// Take takes a wire.Window from a neighbour, and returns what it calls for, and its work.
func (k *Keeper) Take(now role.Moment, from roster.ID, m wire.Message) (out []wire.Message, work params.Work) {
	k.recallElders()
	in, p := wire.NewReader(m.Body), k.partner(from)
	switch form := in.Byte(); {
	case p == nil || m.Routed:
	case form == askForm:
		return k.answer(p, in)
	case form == pageForm:
		return k.takePage(now, p, in)
	}
	return nil, 0
}

// answer returns a page. Each of its parts is an epoch, how far the part goes, how far the shelf does, and some reports.
func (k *Keeper) answer(p *partner, in *wire.Reader) ([]wire.Message, params.Work) {
	askedAt, run, since, salt := in.Uint64(), in.Uint64(), in.Uint64(), in.Uint64()
	if run != k.store.run { // Its cursors are of another start.
		since, in = 0, wire.NewReader(nil)
	}
	p.satisfied = p.satisfied || since > 0 && !in.More()
	var parts []byte
	entries, room := 0, params.PageReports
	for asked := 0; in.More() && asked < askShelves && entries < askEntries && room > 0; asked++ {
		epoch, at, sum := in.Uint64(), in.Int(), in.Uint64()
		v := k.view(epoch)
		if sum != 0 {
			if entries += len(v.keepers); sum == v.sum(p.committee, salt) {
				at = len(v.keepers)
			}
		}
		var reports []byte
		for ; at < len(v.keepers) && room > 0; at, entries = at+1, entries+1 {
			if v.isFor(at, p.committee) {
				reports, room = v.entries[at].record.report().Pack(reports), room-1
			}
		}
		parts = wire.AppendSized(appendNumbers(parts, epoch, uint64(at), uint64(len(v.keepers))), reports)
	}
	changed, word := k.store.changedSince(since), k.word()
	if len(changed) > pageChanges {
		changed, word = changed[:pageChanges], word|hasMore
	}
	if named := k.lossesFor(p); len(named) > 0 {
		parts, word = append(wire.AppendSized(nil, named.pack()), parts...), word|hasLosses
	}
	for _, on := range changed {
		parts, since = appendNumbers(parts, on.epoch, 0, uint64(len(on.entries)), 0), on.change
	}
	body := append(appendNumbers([]byte{pageForm, word}, askedAt, k.store.run, since), parts...)
	return []wire.Message{k.message(p, body)}, summing(entries) + params.PathByteWork/4*params.Work(len(body)) // That prices the line.
}

func (k *Keeper) word() (word byte) {
	if k.store.whole {
		word |= isWhole
	}
	if k.hasPast(k.store.oldest) && !k.store.seemsNew {
		word |= hasPast
	}
	if k.store.FirstStart {
		word |= firstStart
	}
	if k.caughtUp {
		word |= isCaughtUp
	}
	return word
}

// takePage believes a partner about nothing but its own shelves.
func (k *Keeper) takePage(now role.Moment, p *partner, in *wire.Reader) ([]wire.Message, params.Work) {
	word, askedAt, run, since := in.Byte(), time.Duration(in.Uint64()), in.Uint64(), in.Uint64()
	if in.Err() != nil || askedAt <= p.answered || askedAt > p.askedAt {
		return nil, 0
	}
	if run != p.run || p.cursors == nil {
		p.cursors, p.due = map[uint64]int{}, nil
	}
	p.word, p.answered, p.run, p.since = word, askedAt, run, since
	if p.losses = nil; word&hasLosses != 0 {
		p.losses = unpackLosses(in.Sized())
	}
	k.unweighed = true
	var reports []evidence.Report
	for parts := 0; in.More() && parts < askShelves+pageChanges; parts++ {
		epoch, at, end := in.Uint64(), in.Int(), in.Int()
		some, err := evidence.Unpack(in.Sized())
		if err != nil || len(reports)+len(some) > params.PageReports {
			return nil, 0
		}
		reports = append(reports, some...)
		k.advance(now, p, epoch, at, end)
	}
	kept, verified := k.take(now, partnersPool, slices.DeleteFunc(slices.Clone(reports), func(r evidence.Report) bool {
		keepers := k.keepersOf(r.Item)
		return !slices.Contains(keepers[:], uint16(k.seat.Committee())) // It would only use up its holder's room.
	}))
	for _, r := range kept {
		k.noteGrowth(now, r.item, r.epoch)
	}
	work := params.MessageWork*params.Work(len(reports)) + params.SignatureWork*params.Work(verified)
	if len(kept) < verified {
		work *= 4 // Each may have been checked alone.
	}
	if word&hasMore == 0 && len(k.owed(now, p)) == 0 {
		p.levelAt = askedAt
		k.hearPartner(now, p)
	}
	if word&hasMore == 0 && len(p.settled(now)) == 0 {
		untilSettled := k.seat.Rules.Genesis.StartOf(now.Epoch + 1).Sub(now.Wall)
		if k.caughtUp && !k.awaitsElders(now, p) {
			p.askAt = now.Mono + min(params.CompareEvery, untilSettled)
		}
	} else if rest := k.restAfter(now, reports, len(kept)); rest > 0 && !k.hurries(now) {
		p.askAt = now.Mono + rest
	} else if askedAt == p.askedAt {
		ask, asking := k.ask(now, p)
		return []wire.Message{ask}, work + asking
	}
	return nil, work
}

// restAfter returns how long to leave a partner whose page had so much news. If others have been quicker, the sums will agree once they have done.
// But this one may be alone in having a shelf's last report, so the rests within a shelf come to about half an epoch at most.
// While mail is held back, most shelves differ for a time. A partner's repeats then get only a share of the pace.
func (k *Keeper) restAfter(now role.Moment, page []evidence.Report, news int) time.Duration {
	if 4*news >= len(page) {
		return 0
	}
	if paced := time.Duration(float64(len(page)) / params.SpareShare / now.Pace.PerSecond() * float64(time.Second)); now.Pressed && paced > params.Lag {
		return min(paced, k.seat.EpochLength())
	}
	each := min(2*params.Tick*time.Duration(len(k.partners)), params.Lag/2) / params.PageReports
	shelf := k.view(k.seat.Rules.EpochOf(page[0]))
	if each*time.Duration(k.random.IntN(1+len(shelf.keepers))) > k.seat.EpochLength()/2 {
		return 0
	}
	return each * time.Duration(len(page))
}

// hurries says whether to do without a rest. While tallies wait for the keeper and its machine has time, it takes only one in eight.
func (k *Keeper) hurries(now role.Moment) bool {
	return !k.caughtUp && k.inForce(now) && now.Tempo < 2 && k.random.IntN(8) > 0
}

// advance notes that a partner has sent a shelf up to a place, and where that ends.
func (k *Keeper) advance(now role.Moment, p *partner, epoch uint64, at, end int) {
	counts := epoch >= max(k.firstKept(), rules.Before(now.Epoch, k.seat.Rules.Reach()+rules.MaxLate)) && epoch <= now.Epoch+keptEpochs
	if counts && at > p.cursors[epoch] {
		p.cursors[epoch] = at
	}
	i, wasDue := slices.BinarySearch(p.due, epoch)
	if isDue := counts && p.cursors[epoch] < end; isDue && !wasDue {
		p.due = slices.Insert(p.due, i, epoch)
	} else if wasDue && !isDue {
		p.due = slices.Delete(p.due, i, i+1)
	}
}
