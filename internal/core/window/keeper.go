package window

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Member is where fresh reports come from.
type Member interface {
	StoredEpochs() []uint64
	// StoredSince returns some of an epoch's reports, from a place in their order. They may be false.
	StoredSince(epoch uint64, from int) (reports []evidence.Report, next int)
	StoredOf(item evidence.Item, epoch uint64) (holders int)
}

// Keeper is the role under one roster version whose window is longer than an epoch.
type Keeper struct {
	counter
	member Member
	// holders counts the members, and the former keys whose reports still count.
	holders int
	random  *rand.Rand

	read     map[uint64]int // how far each of the member's epochs has been taken
	lagging  bool           // there is more of them than the last tick took
	lagsIn   uint64         // from this epoch on
	partners []*partner     // mates first
	views    map[uint64]*view
	sweptTo  uint64 // the views of earlier epochs have gone

	caughtUp bool
	behindAt time.Duration // when it was last started, or cut off
	// It counts the partners that have been level since roundAt, in the epoch roundIn. levelIn is that of the last round in which enough were.
	roundAt          time.Duration
	roundIn, levelIn uint64
	shedding         place
	heard            func(roster.ID) bool
	elders           elders
	believed         losses // from before those
	unweighed        bool   // a page has come since
	// Refused counts the reports for which there was no room.
	Refused uint64
	out     role.Output

	late latecomers
	refresher
}

// NewKeeper returns one that has not caught up.
func NewKeeper(seat role.Seat, s *Store, m Member, random *rand.Rand, now role.Moment) *Keeper {
	k := &Keeper{counter: counter{seat, s}, member: m, random: random, read: map[uint64]int{}, views: map[uint64]*view{}}
	k.late.since = map[evidence.Item]uint64{}
	k.CatchUpAnew(now)
	k.levelIn = s.levelIn[seat.Rules.Roster.Version]
	s.run = cmp.Or(s.run, random.Uint64())
	k.holders = seat.Rules.Roster.Len()
	for _, f := range seat.Rules.Roster.Former {
		if f.Until == 0 || f.Until+seat.Rules.Reach() > seat.Rules.Roster.FromEpoch {
			k.holders++
		}
	}
	for _, mate := range seat.Router.Mates {
		k.partners = append(k.partners, &partner{id: mate, committee: seat.Committee()})
	}
	for _, c := range seat.Rules.Layout.Adjacent(seat.Committee()) {
		for _, path := range seat.Router.Serves {
			if id := seat.Rules.Layout.At(c, path); k.partner(id) == nil {
				k.partners = append(k.partners, &partner{id: id, committee: c})
			}
		}
	}
	k.elders, k.heard = k.newElders(now), func(roster.ID) bool { return false }
	return k
}

// Tick does what is due. alone says that the peer serves no other version.
func (k *Keeper) Tick(now role.Moment, heard func(roster.ID) bool, alone bool) role.Output {
	k.heard = heard
	k.recallElders()
	k.forgetUnprovable(now, alone)
	k.takeStored(now)
	k.lookBack(now)
	for _, p := range k.partners {
		if now.Mono >= p.askAt && now.Connected && !now.ClockIsWrong && !k.retired(now) && heard(p.id) {
			ask, _ := k.ask(now, p)
			k.out.Send(ask)
		}
	}
	k.tendElders(now)
	k.weighLosses(now, alone)
	k.judgeCatchUp(now, heard)
	if alone && k.seat.Rules.Layout.Committees() > rules.Keepers {
		k.shed(now)
	}
	k.store.tend(math.MaxInt)
	if first := k.firstKept(); first >= k.sweptTo+k.store.span() {
		k.sweptTo = first
		maps.DeleteFunc(k.views, func(epoch uint64, _ *view) bool { return epoch < first })
		for _, p := range k.partners {
			maps.DeleteFunc(p.cursors, func(epoch uint64, _ int) bool { return epoch < first })
		}
	}
	return k.out.Flush()
}

// retired says that the next version's keeper does the asking now.
func (k *Keeper) retired(now role.Moment) bool {
	return k.caughtUp && k.hasPast(k.store.oldest) && len(k.elders.unheard) == 0 && k.succeededBy(now.Epoch+1)
}

// takeStored takes what the member has stored since the last tick. So the sync that a receipt waits for usually covers both copies.
// After a start it takes all again, as a crash may have left only the member's.
func (k *Keeper) takeStored(now role.Moment) {
	room := now.Budget(params.TickReports)
	for _, epoch := range k.member.StoredEpochs() {
		for {
			reports, next := k.member.StoredSince(epoch, k.read[epoch])
			if next == k.read[epoch] {
				break
			}
			if k.lagging, k.lagsIn = room <= 0, epoch; k.lagging {
				return
			}
			k.read[epoch], room = next, room-len(reports)
			k.take(now, k.freshPool(now), reports)
			for _, r := range reports {
				k.noteGrowth(now, r.Item, epoch)
			}
		}
	}
	k.lagging = false
	maps.DeleteFunc(k.read, func(epoch uint64, _ int) bool { return epoch < k.store.oldest })
}

// FirstUntaken returns the first of the member's epochs that the keeper has not read to its end, if there is one.
func (k *Keeper) FirstUntaken() (epoch uint64, found bool) { return k.lagsIn, k.lagging }

// Keep takes a report of the peer's own, for its partners to fetch. It says whether the window has it.
func (k *Keeper) Keep(now role.Moment, r evidence.Report) bool {
	kept, _ := k.take(now, half, []evidence.Report{r})
	if len(kept) > 0 {
		k.noteGrowth(now, r.Item, kept[0].epoch)
	}
	return k.store.has(k.store.recordOf(r, k.signerOf(r)))
}

// take keeps those of some reports that are new, true and within their holders' rooms. It returns them, and how many it verified.
func (k *Keeper) take(now role.Moment, pool int, reports []evidence.Report) (kept []*record, verified int) {
	s, peers := k.store, k.holders
	var news []evidence.Report
	var records []*record
	s.makeRoom(len(reports), s.firstCounting())
	first := k.firstKept()
	for _, sent := range reports {
		report := sent.Original()
		switch r := s.recordOf(report, k.signerOf(report)); {
		case r.epoch < first || r.epoch > now.Epoch+1:
		case s.has(r):
			if sent.Renewed() { // A restart may have come before the look back.
				k.noteLate(now, r)
			}
		case s.hasRoom(r, peers, pool):
			news, records = append(news, report), append(records, r)
		default:
			k.Refused++
		}
	}
	for i, isTrue := range k.seat.Rules.Truths(news) {
		if r := records[i]; (isTrue || k.provesOverdue(r)) && !s.has(r) && s.hasRoom(r, peers, pool) {
			s.add(r)
			k.noteLate(now, r)
			kept = append(kept, r)
		}
	}
	for rest := kept; len(rest) > 0; {
		on, run := s.shelf(rest[0].epoch), 1
		for run < len(rest) && rest[run].epoch == on.epoch {
			run++
		}
		if !s.log(keptForm, on, rest[:run]) {
			s.unlogged[on] = len(on.entries)
		}
		rest = rest[run:]
	}
	return kept, len(records)
}

// noteGrowth is for an item with a new report of an epoch, which may have had no room here.
func (k *Keeper) noteGrowth(now role.Moment, item evidence.Item, epoch uint64) {
	records, newest := k.store.survey(item, epoch)
	// The member has those that had no room, and the dates of renewals. To count some twice only has the prover look.
	if k.Refused > 0 && records > 0 || records >= k.seat.Sizes().Need {
		for _, dated := range k.member.StoredEpochs() {
			if more := k.member.StoredOf(item, dated); more > 0 {
				records, newest = records+more, max(newest, dated)
			}
		}
	}
	if newest = max(newest, epoch); records >= k.seat.Sizes().Need && (k.keptIn(now, newest) || k.member.StoredOf(item, newest) > 0) {
		k.out.Grown = append(k.out.Grown, role.Growth{Item: item, Epoch: newest})
	}
}

// keptIn says whether the peer was keeping reports in an epoch, so that one which comes only now has been held up.
// Any others refill its disk or a new committee, and it cannot know which of those were listed.
func (k *Keeper) keptIn(now role.Moment, epoch uint64) bool {
	startedIn := k.seat.Rules.Genesis.EpochAt(now.Wall.Add(-now.Mono))
	return epoch+rules.Hold-1+rules.Window >= startedIn || epoch <= k.store.keptUntil && (k.caughtUp || k.seat.Rules.Roster.FromEpoch <= epoch)
}

// A place is that of an entry in the store.
type place struct {
	epoch uint64
	at    int
}

// shed lets go of what belongs to other committees under this version, and has been taken by the partner in one of them.
// It goes once through the epochs before the version, when most partners have taken theirs, and all have had an epoch to.
func (k *Keeper) shed(now role.Moment) {
	next, last := &k.shedding, k.seat.Rules.Roster.FromEpoch-1
	if next.epoch > last || !k.caughtUp || now.Mono < k.behindAt+k.seat.EpochLength() || k.store.disk.Behind() {
		return
	}
	if 2*lo.CountBy(k.partners, func(p *partner) bool { return p.satisfied }) <= len(k.partners) {
		return
	}
	if next.epoch < k.firstKept() {
		*next = place{epoch: k.firstKept()}
	}
	taken := map[uint16]bool{} // by committee
	for _, p := range k.partners {
		taken[uint16(p.committee)] = p.satisfied
	}
	for room := now.Budget(params.TickReports); room > 0 && next.epoch <= last; room-- {
		v := k.view(next.epoch)
		var strays []*record
		for ; next.at < len(v.keepers) && room > 0; next.at, room = next.at+1, room-1 {
			if heirs := v.keepers[next.at]; (taken[heirs[0]] || taken[heirs[1]]) && !v.isFor(next.at, k.seat.Committee()) {
				strays, v.keepers[next.at] = append(strays, v.entries[next.at].record), nobody
			}
		}
		if strays != nil {
			k.store.log(shedForm, v.shelf, strays) // If that fails, they only come back after a start.
		}
		for _, r := range strays {
			k.store.remove(r)
		}
		if next.at >= len(v.keepers) {
			*next = place{epoch: next.epoch + 1}
		}
	}
	if next.epoch > last {
		k.store.compact()
		k.store.run++
		clear(k.views)
	}
}
