package window

// A proof has one report of each holder, and needs a fresh one and several sources. So a further copy proves nothing if its holder's
// old stamp is the only one of some source. A holder therefore keeps its own stamps, and renews those of other sources beside a fresh one.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// mostOwn bounds those stamps. Further ones are kept only by their committees.
const mostOwn = half / 4

// Holder has the peer's own reports, by the epochs of their dates.
type Holder interface {
	Held(epoch uint64) int
	Own(epoch uint64, i int) (evidence.Report, bool)
}

// refresher is how far Refresh has read in the epoch readIn: of the one before it, and of itself.
type refresher struct {
	readIn  uint64
	readOwn [rules.Hold]int
}

// Refresh looks at each of a holder's stamps once in each epoch in which it is fresh. It goes on later if send fails.
func (k *Keeper) Refresh(now role.Moment, h Holder, list role.List, send func(renewal evidence.Report) bool) {
	v, room := k.seat.Rules, now.Budget(params.TickReports)/4
	if now.ClockIsWrong || !k.inForce(now) || len(v.Policy().Sources) < 2 || rules.SourcesNeeded(v.Genesis, v.Roster) < 2 {
		return
	}
	if k.readIn != now.Epoch {
		k.refresher = refresher{readIn: now.Epoch}
	}
	for i := range k.readOwn {
		epoch, read := now.Epoch+1+uint64(i)-rules.Hold, &k.readOwn[i]
		for ; *read < h.Held(epoch) && room > 0; *read, room = *read+1, room-1 {
			stamp, intact := h.Own(epoch, *read)
			if !intact || stamp.Item.Scheme() != evidence.Stamp {
				continue
			}
			if k.store.keepOwn(stamp.Original()); list.Covered(stamp.Item, now.Epoch) > 0 {
				continue
			}
			for _, old := range k.ofOtherSources(now, stamp) {
				if room -= 2; !send(old.Renew(v.Network, k.seat.Key, now.Wall)) {
					return
				}
			}
		}
	}
}

func (s *Store) keepOwn(stamp evidence.Report) {
	if own, r := s.own, s.recordOf(stamp, 0); own.reports < mostOwn && r.epoch >= own.forgotten && !own.has(r) {
		if on := own.add(r); !own.log(own.form, on, []*record{r}) {
			own.unlogged[on] = len(on.entries)
		}
	}
}

// ofOtherSources returns old stamps of the peer's own that give a fresh one as many sources as a listing takes. The other holders then lack one of those.
// Its committee's reports have them too, if it keeps the item. Those come back after a lost disk.
func (k *Keeper) ofOtherSources(now role.Moment, fresh evidence.Report) []evidence.Report {
	v, stamps := k.seat.Rules, []evidence.Report{fresh.Original()}
	last := rules.Before(now.Epoch, rules.Hold)
	if dated := v.EpochOf(fresh.Original()); fresh.Renewed() { // Only the last copy calls for others, or renewals would feed on each other.
		if _, newest := k.store.own.survey(fresh.Item, dated); newest != dated {
			return nil
		}
		last = dated - 1
	}
	adds := func(r *record) bool {
		had := slices.ContainsFunc(stamps, func(s evidence.Report) bool { return s.Source() == r.report().Source() })
		return v.Roster.LatestID(r.holder) == k.seat.Self && !had
	}
	for _, s := range []*Store{k.store.own, k.store} {
		for _, r := range s.latest(fresh.Item, rules.Before(now.Epoch+rules.Hold-1, v.Reach()), last, adds) {
			if len(stamps) < v.LeastSources(fresh.Item, now.Epoch) && v.CheckEvidence(r.report()) == nil {
				stamps = append(stamps, r.report())
			}
		}
	}
	return stamps[1:]
}
