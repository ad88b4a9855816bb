package rules

// This file is what the reports of former and new members count for. See docs/protocol-rosters.md.

import (
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// overdue returns the key that a report's holder had lost by the report's date, if the report counts all the same.
// A version can reach the members long after its first epoch, and what they saved until then must stay.
// That gives a thief no new voice, since he could backdate a claim. No such report can be filed anew.
func (v *Version) overdue(s Signing) (lost roster.FormerKey, is bool) {
	if v.Roster.Former == nil || s.Scheme == evidence.Claim && s.Source != evidence.FormerMark {
		return lost, false
	}
	if _, enrolled := v.Layout.Place(s.Holder); enrolled && s.Scheme != evidence.Claim {
		return lost, false
	}
	lost, is = v.Roster.KeyLostBy(s.Holder, s.Dated)
	return lost, is && v.Reach() >= Hold && s.Dated < lost.Until+max(v.Reach(), Handover)
}

// outlivesKey says whether a true claim is of no use to a proof of an epoch, since its key has left the roster.
// Such a key may be anyone's, and can sign with any date. The bar allows for that only while it lingers.
func (v *Version) outlivesKey(s Signing, countedIn uint64) bool {
	if s.Scheme != evidence.Claim || v.Policy().Trusts(genesis.AnyClaims) {
		return false
	}
	if s.Source == evidence.FormerMark {
		lost, _ := v.overdue(s)
		return lost.Until+lingers <= countedIn+1 && !v.isBack(s.Holder, lost.Key, countedIn)
	}
	if s.Dated+lingers > countedIn {
		return false
	}
	key, former := v.Roster.FormerKeyIn(s.Holder, s.Dated)
	return former && !v.isBack(s.Holder, key, countedIn)
}

// isBack says whether a peer that left is a member again in an epoch, with that very key. The bar then allows for it as for any member.
func (v *Version) isBack(id roster.ID, key sig.PublicKey, epoch uint64) bool {
	latest := v.Roster.LatestID(id)
	has, enrolled := v.Roster.Key(latest)
	return enrolled && has == key && !v.JoinedAfter(evidence.Claim, latest, epoch)
}

// JoinedAfter says whether a holder's claims are of no use to a proof of an epoch, since the bar of that epoch does not allow for it.
func (v *Version) JoinedAfter(scheme evidence.Scheme, holder roster.ID, countedIn uint64) bool {
	if scheme != evidence.Claim || countedIn >= v.Roster.FromEpoch && holder < v.Roster.NextID {
		return false
	}
	known := v.known()
	then := known[governingIn(known, countedIn)]
	return holder >= then.NextID && !then.PolicyUnder(v.Genesis).Trusts(genesis.AnyClaims)
}

// formerHolders returns the most holders that can count besides the members.
func (v *Version) formerHolders() int {
	if v.DrawsTickets() {
		return 0
	}
	return len(v.Roster.Former)
}

// sample returns the most reports that make a count. Where counts are exact, it has room for every holder.
func (v *Version) sample() int { return v.Roster.Sizes.Sample + v.formerHolders() }
