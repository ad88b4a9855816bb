package member

// Liars can make any number of true reports, but only with their own names as holders. So a member stores anyone's until it has
// far more of the epoch than real mail makes, and from then on only those of holders who have room.
// A batch must be stored whole, or it could not be signed. So batches are bounded by the mate who brings them.
//
// Those limits grow with the roster's sizes, and each roster version has its own. So memory has a bound too: from
// params.TightBytes on, each holder's room shrinks, and at params.StoredBytes nothing more is stored, or signed.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

type limits struct {
	// perSecond is how many reports a member may batch in a second, and burst how many at once.
	perSecond, burst float64
	// pushed and fetched bound each seat's batches.
	pushed, fetched []flow.Bucket
	// common and each are the reports of one epoch that are stored whoever holds them, and for one holder.
	common, each int
	// least is what each shrinks to while memory is tight.
	least       int
	tight, full bool
}

// rooms is what holders have used in one epoch.
type rooms struct {
	accounts map[roster.ID]*account
	atHome   int
}

// An account is one holder's reports, verified or not.
type account struct {
	// stored counts those that are at home here, at their twin, and at a later fallback.
	// Anyone can send a large relay's reports to all their fallbacks, and must crowd out none that are at home.
	stored  [rules.Keepers + 1]int32
	strays  int32
	refused bool
	// Until the epoch closes, these have their terms for the holder to probe for. Those at a later fallback are in no sum.
	summed, slid []uint64
}

func (x *index) account(holder roster.ID) account {
	if x != nil {
		if a := x.accounts[holder]; a != nil {
			return *a
		}
	}
	return account{}
}

// charge counts a slot against its holder.
func (rs *rooms) charge(s *slot, term uint64) {
	terms := rs.book(s, 1)
	*terms = append(roomy(*terms), term)
}

// refund gives a forgery's room back to its victim.
func (rs *rooms) refund(s *slot, term uint64) {
	terms := rs.book(s, -1)
	if at := slices.Index(*terms, term); at >= 0 {
		*terms = slices.Delete(*terms, at, at+1)
	}
}

func (rs *rooms) book(s *slot, reports int32) (terms *[]uint64) {
	a := rs.accounts[s.holder]
	if a == nil {
		a = &account{}
		rs.accounts[s.holder] = a
	}
	if a.stored[min(s.choice, rules.Keepers)] += reports; s.choice >= rules.Keepers {
		return &a.slid
	} else if s.choice == 0 {
		rs.atHome += int(reports)
	}
	return &a.summed
}

func newLimits(seat role.Seat) limits {
	epoch, rate := seat.EpochLength().Seconds(), seat.Rules.Rate()
	peers, seats := float64(seat.Rules.Roster.Len()), float64(seat.Seats())
	planned := seat.PlannedMail() // for each peer, and so for each seat
	flood := params.FloodFactor * planned
	// In a network of very few, the most that five relays can take is more than that.
	busiest := 5 * (params.MailPerSecond + params.MailBurst/epoch) * rate / peers
	perSecond := max(params.BatchRate*planned, busiest)
	// The honest two thirds of a committee share half an epoch of a flood.
	burst := max(flood*3/2, busiest) * epoch / 2
	return limits{
		perSecond: perSecond, burst: burst,
		// An honest mate's burst may be delayed. A member that has lost its disk fetches all the epochs that are kept.
		pushed:  slices.Repeat([]flow.Bucket{flow.NewBucket(perSecond, 2*burst)}, int(seats)),
		fetched: slices.Repeat([]flow.Bucket{flow.NewBucket(perSecond, perSecond*epoch*(rules.Retain+rules.Hold))}, int(seats)),
		// This is several times all real mail, with room for the busiest relays.
		common: int((flood/3 + busiest*3/2) * seats * epoch),
		// The few more are for chance, where the mean is small.
		each: int(params.HolderRoom*planned*epoch*seats/peers) + rules.MaxBatchReports/16,
	}
}

// takeMemory takes what the peer's members use. While that is tight, a third of the peers must not use up the rest: not in all
// the epochs that are open or kept, with a guest for each report, and with items that have just enough holders to be watched.
// But a report can bring a few more guests, and each roster version has rooms of its own. So once half of the rest has gone, they shrink with what is left.
func (l *limits) takeMemory(peers, storedBytes int) {
	const epochs, parts, dearestBytes = rules.Retain + rules.Hold + 1, 2.25, 200
	rest := min(params.StoredBytes-params.TightBytes, 2*max(0, params.StoredBytes-storedBytes))
	l.least = 1 + int(float64(rest)/(epochs*parts*2*dearestBytes*float64(peers)/3))
	l.tight, l.full = storedBytes >= params.TightBytes, storedBytes >= params.StoredBytes
}

// allowance returns what a mate may still bring in batches, asked for or not.
func (m *Member) allowance(mate roster.ID, fetched bool) *flow.Bucket {
	place, _ := m.seat.Rules.Layout.Place(mate)
	if fetched {
		return &m.limits.fetched[place.Seat]
	}
	return &m.limits.pushed[place.Seat]
}

// spare returns what is left of a holder's room. An item's twin has as much as its home, and so have its later fallbacks together.
func (l *limits) spare(x *index, holder roster.ID, choice uint8) int {
	room := l.each
	if l.tight {
		room = min(room, l.least)
	}
	if choice >= rules.Keepers {
		room /= 1 + rules.Fallbacks - rules.Keepers
	}
	return room - int(x.account(holder).stored[min(choice, rules.Keepers)])
}

// hasRoom says whether an epoch takes one more report of a holder.
func (l *limits) hasRoom(x *index, holder roster.ID, choice uint8) bool {
	taken := x.reports
	if choice == 0 { // Every report has a copy at a twin, which must not halve the room at home.
		taken = x.atHome
	}
	return taken < l.common && !l.tight || l.spare(x, holder, choice) > 0
}

// hasRoomBeside says whether an item may have one more guest: a report whose holder has no room left.
// Anyone can use up a relay's room by mailing it, and its report must still be counted with the item's others.
// Each of those makes room for one guest. And an item may have as many as a listing needs, if that is few: while
// memory is tight, only beside a host. Guests alone make no room in another epoch.
func (m *Member) hasRoomBeside(epoch, item uint64, choice uint8) bool {
	m.verifyItem(item, epoch-1, epoch, epoch+1)
	hosts, guests := 0, 0
	for e := epoch - 1; e <= epoch+1; e++ {
		_, more := m.indexes[e].count(item)
		hosts, guests = hosts+m.limits.hosts(m.indexes[e], item, choice), guests+more
	}
	dated, need := m.indexes[epoch].holders(item, params.FewHolders), m.seat.Sizes().Need
	if m.limits.tight { // One host then makes room for one listing, and not for one in each epoch beside it.
		return guests < hosts || hosts > 0 && need <= params.FewHolders && guests < need-1
	}
	return guests < hosts || dated < min(need, params.FewHolders) && (dated > 0 || hosts > 0)
}

// hosts returns how many of an item's reports in an index make room for a guest. While memory is tight, those are
// only the reports of holders who are within their rooms. Otherwise the flood that made it so could be doubled.
func (l *limits) hosts(x *index, item uint64, choice uint8) (hosts int) {
	if reports, guests := x.count(item); !l.tight {
		return reports - guests
	}
	looks := 256 // for a hot item
	for s := range x.of(item) {
		if l.spare(x, s.holder, choice) >= 0 {
			hosts++
		}
		if looks--; looks == 0 {
			break
		}
	}
	return hosts
}

// The most memory that each thing takes which liars can make a member keep.
const (
	slotBytes   = 56 // with its term, and its entry or place
	crowdBytes  = 96
	holderBytes = 160
	strayBytes  = 96
	nameBytes   = 256 // of a batch
	watchBytes  = 576 // what the prover keeps
)

// Bytes returns the most memory that the member's reports take. The peer adds up its members', for role.Moment.
func (m *Member) Bytes() int {
	bytes := nameBytes * m.Batches.Len()
	for _, x := range m.indexes {
		bytes += slotBytes*x.slots + crowdBytes*len(x.crowds) + holderBytes*len(x.accounts) + strayBytes*x.strays + watchBytes*x.watched
	}
	return bytes
}
