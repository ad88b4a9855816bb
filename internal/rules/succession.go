package rules

// This file is what a version's juries may still do once a later version governs the epoch.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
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
	governing := rosters.At(v.EpochOf(r))
	key, isNewcomers := v.newcomersKey(r)
	kept, _ := governing.Key(r.Holder)
	return inForce.CheckAccepted(r) == nil && (isNewcomers && key == kept || v.KeepsKeys(r.Holder, governing))
}

// newcomersKey says whether a report is a claim of the successor's first Handover epochs, by a peer that is new there, where this
// version's claims cannot be handed over. Only this version can count it with those. It returns the key that signs it.
func (v *Version) newcomersKey(r evidence.Report) (key sig.PublicKey, is bool) {
	next := v.Successor
	if next == nil || !v.mayBeNewcomers(r) || !MayCertify(v.EpochOf(r), next.FromEpoch, next.FromEpoch) || !v.DrawsTickets() && !drawsTickets(next) {
		return key, false
	}
	return next.Key(r.Holder)
}

func (v *Version) mayBeNewcomers(r evidence.Report) bool {
	return r.Item.Scheme() == evidence.Claim && r.Holder >= v.Roster.NextID
}

// AwaitsSuccessor says whether some reports cannot be judged without the next roster. Their sender may have that, and be honest.
func (v *Version) AwaitsSuccessor(reports ...evidence.Report) bool {
	return v.Successor == nil && slices.ContainsFunc(reports, v.mayBeNewcomers)
}
