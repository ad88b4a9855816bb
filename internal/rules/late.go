package rules

// This file is about proofs that a jury hears after their epoch has closed. See docs/protocol-listing.md.

import (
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
		heldIn = max(heldIn, min(juryEpoch, v.Roster.LastEpochOf(oldest, v.Genesis.Epoch)))
	}
	return entryOf(counted.Item, heldIn, counted.Count, juryEpoch)
}
