package rules

// This file is what a version's juries may still do once a later version governs the epoch.

import (
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// KeepsKeys says whether a member still has its keys under the version that governs an epoch.
// Liars are bounded only among those who have: a key that has left the roster may be anyone's.
func (v *Version) KeepsKeys(id roster.ID, governing *roster.Roster) bool {
	if governing.Version <= v.Roster.Version {
		return true
	}
	was, _ := v.Roster.Member(id)
	is, stays := governing.Member(id)
	return stays && is.Key == was.Key && is.VoteKey == was.VoteKey
}

// SignedByMembers says whether a certificate names a majority of its jury without those who have lost their keys.
// One that does not may be honest, if its jurors did not yet know of the governing version.
func (v *Version) SignedByMembers(j *Jury, c Certificate, governing *roster.Roster) bool {
	signers := 0
	for rank, id := range j.Jurors {
		if c.Signed(rank) && v.KeepsKeys(id, governing) {
			signers++
		}
	}
	return signers >= j.Majority()
}

// StillAccepted says whether a report that is true under this version counts while a later one is in force.
// Its scheme and source must be that version's too, whatever its date, which a thief chooses.
// Its holder must have been a member at its date.
func (v *Version) StillAccepted(r evidence.Report, inForce *Version, rosters *roster.Chain) bool {
	return inForce.CheckAccepted(r) == nil && v.KeepsKeys(r.Holder, rosters.At(v.EpochOf(r)))
}
