package plane

import (
	"math"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// Never is the epoch from which a peer vouches that vouches for nothing.
const Never = math.MaxInt32

// cutOff is the Away of a peer that has only been cut off. It casts no doubt on any shelf, but that peer lifts no other's.
const cutOff = 1

// A Statement says from which shelves on a peer lacks no saved report.
type Statement struct {
	// Lost and Rebooted are the first epochs that the peer's last loss, and its last reboot, cannot have touched.
	// They speak for the versions that have no Era.
	Lost, Rebooted uint64
	// Released is the last version of which the peer has begun to drop reports, or 0.
	Released uint64
	Eras     []Era // ascending
}

// An Era is a Statement's part for one roster version. Only the last can change, but for the Missed of the one before: see ending.
type Era struct {
	Version uint64
	// From Own on, the peer has every saved report that it signed for under this version.
	Own uint64
	// From Past on, it has every report that earlier versions saved, if its committee is the home or twin under this one.
	Past uint64
	// Before Doubt, those two hold only if its disk is no snapshot.
	Doubt uint64
	// Away is 0 once the peer has caught up. After a start whose disk may be old it is the next epoch, and says as much as Doubt, but only for some epochs.
	Away uint64
	// From Missed on, no absence of its own or of a mate has kept from it a saved report that it would keep or carry.
	Missed uint64
}

func (e Era) whole() uint64  { return max(e.Own, e.Past) }
func (e Era) steady() uint64 { return max(e.Own, e.Doubt, e.Missed) }
func (e Era) latest() uint64 { return max(e.Own, e.Past, e.Doubt, e.Away) }

// Under returns the Era of a version. A peer that has none never served that version, unless it has forgotten doing so.
func (s Statement) Under(r *roster.Roster) Era {
	if r.Version <= s.Released {
		return Era{Version: r.Version, Own: Never, Past: Never, Missed: Never}
	}
	if i := slices.IndexFunc(s.Eras, func(e Era) bool { return e.Version == r.Version }); i >= 0 {
		return s.Eras[i]
	}
	e := Era{Version: r.Version, Past: Never, Missed: Never}
	if r.FromEpoch < s.Lost {
		e.Own = s.Lost
	}
	if r.FromEpoch < s.Rebooted {
		e.Doubt = s.Rebooted
	}
	return e
}

// rebootedLast says that the peer's latest doubt is of a reboot, and not of a loss that it knows of.
func (s Statement) rebootedLast() bool { return s.Rebooted > s.Lost }

// Pack returns its form on the wire, and in the store's state.
func (s Statement) Pack() []byte { return s.pack(nil) }

func (s Statement) pack(b []byte) []byte {
	b = appendNumbers(b, s.Lost, s.Rebooted, s.Released, uint64(len(s.Eras)))
	for _, e := range s.Eras {
		b = appendNumbers(b, e.Version, e.Own, e.Past, e.Doubt, e.Away, e.Missed)
	}
	return b
}

func readStatement(in *wire.Reader) Statement {
	epoch := func() uint64 { return uint64(in.Int()) }
	s := Statement{Lost: epoch(), Rebooted: epoch(), Released: in.Uint64()}
	eras := in.Int()
	if eras > maxEras {
		in.Fail()
	}
	for range min(eras, maxEras) {
		s.Eras = append(s.Eras, Era{in.Uint64(), epoch(), epoch(), epoch(), epoch(), epoch()})
	}
	return s
}

// hearing is the statements of peers, of whose reports the listener has all that matter.
type hearing map[roster.ID]Statement

// committee is what one committee's members have stated of one version.
type committee struct {
	size int
	eras []Era
	// stayed is how many of them have caught up since their last start, reboot or cut.
	stayed int
	// doubting is how many doubt their disks. rebooted says that one of those may run from a snapshot, and so state too much.
	doubting int
	rebooted bool
	// lost is the first epoch that none of their losses has touched.
	lost uint64
}

// committeeOf returns what a hearing has of one committee.
func (p *Plane) committeeOf(h hearing, v *rules.Version, index int) committee {
	c := committee{size: v.Layout.Size(index)}
	for _, id := range v.Layout.Members(index) {
		if s, heard := h[id]; heard {
			e := s.Under(v.Roster)
			if e.Away == 0 && e.Doubt == 0 {
				c.stayed++
			}
			if e.Doubt > p.floor() {
				c.doubting, c.rebooted = c.doubting+1, c.rebooted || s.rebootedLast()
			}
			e.Away = p.away(e)
			c.eras, c.lost = append(c.eras, e), max(c.lost, s.Lost)
		}
	}
	return c
}

// away returns an Era's Away, while that counts.
func (p *Plane) away(e Era) uint64 { return lo.Ternary(e.Away+awayEpochs <= p.now.Epoch, 0, e.Away) }

func (c committee) whole() bool { return len(c.eras) == c.size }

// sure says whether doubts can be ignored: an honest disk that is no snapshot is then heard, or all disks are, and too few for a receipt may be snapshots or lost.
func (c committee) sure() bool {
	return 3*c.stayed > c.size || c.whole() && (!c.rebooted || 2*c.doubting <= c.size)
}

// unbroken says whether absences can be ignored. If all have started again, anything may have happened to their disks.
func (c committee) unbroken() bool {
	return c.whole() || c.stayed > 0
}

// vouches returns the earliest epoch that half of the committee state. Those meet every majority.
func (c committee) vouches(from func(Era) uint64) uint64 {
	half, sure, unbroken := c.size-c.size/2, c.sure(), c.unbroken()
	if len(c.eras) < half {
		return Never
	}
	epochs := make([]uint64, len(c.eras))
	for i, e := range c.eras {
		epochs[i] = max(from(e), lo.Ternary(sure, 0, e.Doubt), lo.Ternary(unbroken, 0, e.Away))
	}
	slices.Sort(epochs)
	return epochs[half-1]
}

func pastOf(e Era) uint64 { return e.Past }
func ownOf(e Era) uint64  { return e.Own }

// A scope is the committees of one version that may have saved some reports: those that keep them, and spares.
// The heirs must have inherited them.
type scope struct {
	keepers, spares, heirs []int
	// handed says that the listener has the rows that those heard only carry, too.
	handed bool
}

// savedFrom returns the first epoch from which the hearing has all that was saved in a scope.
// A spare sends on what it saves. So its losses do not matter, if all of it is heard, and the keepers have missed nothing.
func (p *Plane) savedFrom(h hearing, v *rules.Version, s scope) (saved uint64) {
	steady := uint64(0)
	for _, index := range s.keepers {
		c := p.committeeOf(h, v, index)
		saved, steady = max(saved, c.vouches(ownOf)), max(steady, c.vouches(Era.steady))
	}
	for _, index := range s.spares {
		c := p.committeeOf(h, v, index)
		saved = max(saved, min(c.vouches(ownOf), lo.Ternary(c.whole(), steady, Never)))
	}
	if s.handed && saved > p.floor() && !p.slowRowsWait() {
		return min(saved, p.stoodBy(h, v))
	}
	return saved
}

// covers returns the first epoch from which the hearing has all that was saved under a version or an earlier one.
// It goes back through the versions only while that is later than needed.
func (p *Plane) covers(h hearing, version, needed uint64, scopeOf func(*rules.Version) scope) uint64 {
	best, saved := uint64(Never), uint64(0)
	for ; best > needed && saved < best; version-- {
		v := p.rulesOf(version)
		if v == nil {
			break
		}
		s, inherited := scopeOf(v), uint64(0)
		saved = max(saved, p.savedFrom(h, v, s))
		for _, index := range s.heirs {
			inherited = max(inherited, p.committeeOf(h, v, index).vouches(Era.whole))
		}
		if version == 1 {
			inherited = 0
		}
		inherited = max(inherited, p.passedOverBy(v))
		best = min(best, max(saved, inherited))
	}
	return best
}

// passedOverBy returns the first epoch from which a version has inherited all that counts now. It was dealt no report that it did not accept.
func (p *Plane) passedOverBy(v *rules.Version) uint64 {
	now := p.seat.Rules
	added := lo.Without(now.Policy().Schemes, v.Policy().Schemes...)
	for later := v; (len(added) > 0 || now.Rate() > v.Rate()) && later.Roster.FromEpoch+pastMargin > p.floor(); {
		earlier := p.rulesOf(later.Roster.Version - 1)
		if earlier == nil {
			break
		}
		if lo.Some(earlier.Policy().Schemes, added) || min(earlier.Rate(), now.Rate()) > v.Rate() {
			return later.Roster.FromEpoch + pastMargin
		}
		later = earlier
	}
	return 0
}
