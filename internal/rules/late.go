package rules

// This file is about proofs that a jury hears after their epoch has closed. See docs/protocol-prover.md.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Late says whether the proof's epoch had closed by that of its jury.
func (p Proof) Late() bool { return p.HeardIn > p.CountedIn+Window }

// HeldIn returns the epoch in which an entry's reports counted together.
func (e Entry) HeldIn() uint64 { return e.CountedIn - e.LateBy }

// entryOf returns what the jury of an epoch lists. What is too old for that would expire at once, so it lives from the jury's epoch.
func entryOf(item evidence.Item, heldIn uint64, count int, juryEpoch uint64) Entry {
	if juryEpoch > heldIn+Window {
		return Entry{Item: item, Count: count, CountedIn: juryEpoch, LateBy: juryEpoch - heldIn}
	}
	return Entry{Item: item, Count: count, CountedIn: heldIn}
}

// EntryAt returns what the jury of an epoch lists for a count of reports, the oldest of which has some date.
// If it is late, it counts in the last epoch, up to the jury's, in which all those reports still do.
func (v *Version) EntryAt(counted Entry, oldest, juryEpoch uint64) Entry {
	heldIn := counted.CountedIn
	if juryEpoch > heldIn+Window {
		heldIn = max(heldIn, min(juryEpoch, oldest+v.Reach()))
	}
	return entryOf(counted.Item, heldIn, counted.Count, juryEpoch)
}

// Lately returns the rules for a report that is to be renewed. It too may be from any time before the version.
func (v *Version) Lately(r evidence.Report) *Version { return v.takingFrom(v.EpochOf(r.Original())) }

func (v *Version) takingFrom(epoch uint64) *Version {
	late := *v
	late.judged = max(1, epoch)
	return &late
}

func (v *Version) takesLate(dated uint64) bool { return v.judged != 0 && dated >= v.judged }

// TrueIn returns those of a proof's reports that are true, and count in its epoch.
func (v *Version) TrueIn(p Proof) []evidence.Report {
	truths := v.judging(p).Truths(p.Reports)
	return lo.Filter(p.Reports, func(r evidence.Report, i int) bool {
		return truths[i] && v.Counts(v.EpochOf(r.Original()), p.CountedIn)
	})
}

// StillProving returns a late proof's reports, without the claims that the bar does not allow for: most of all, those of keys that have long left the roster.
func (v *Version) StillProving(p Proof) []evidence.Report {
	if p.Item.Scheme() != evidence.Claim {
		return p.Reports
	}
	return lo.Filter(p.Reports, func(r evidence.Report, _ int) bool {
		s := v.SigningOf(r)
		then, _ := v.firstKey(s)
		now, _ := v.Roster.Key(v.Roster.LatestID(s.Holder))
		allowedFor := then == now || s.Dated+lingers > p.HeardIn || v.Policy().Trusts(genesis.AnyClaims)
		return allowedFor && !v.outlivesKey(s, p.HeardIn) && !v.JoinedAfter(s.Scheme, s.Holder, p.CountedIn)
	})
}
