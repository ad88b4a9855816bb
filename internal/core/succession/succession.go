// Package succession knows which roster versions have begun. See docs/protocol-rosters.md.
//
// Invariant: a version begins only once half or more of its predecessor's witnesses have signed that they will
// make no more heads. So two versions never both keep peers current, unless the authorities have written off most members, and those still run.
//
// Any certified head proves that its own version has begun, since no honest witness signs before it knows that.
// A handover or closing head proves it of the next version too. The package checks no signature.
package succession

import (
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// Succession is what one peer knows.
type Succession struct {
	genesis *genesis.Genesis
	rosters *roster.Chain

	// proof is the head that proves the most, or nil.
	proof *rules.Update
	// proved is the latest version that begins in its first epoch, or has begun. inForce is the latest that has.
	proved, inForce uint64
	beginnings      map[uint64]Beginning // by version
	// lastHeadIn is the latest epoch of any head.
	lastHeadIn uint64
	// compared is the versions that were proved and due when write-offs were last sought. That reads whole rosters.
	compared [2]uint64
}

// Beginning is how a version began.
type Beginning struct {
	// After is the last epoch in which an earlier version may have had a head.
	After uint64
	// ByWriteOff says that no majority signed for it.
	ByWriteOff bool
}

// New returns that of a peer which has seen no head. It goes on reading rosters.
func New(g *genesis.Genesis, rosters *roster.Chain) *Succession {
	return &Succession{genesis: g, rosters: rosters, proved: 1, beginnings: map[uint64]Beginning{1: {}}}
}

// proves returns the latest version of which a head is a proof.
func proves(head rules.Proposal) uint64 {
	if head.Jury >= rules.ClosingHead {
		return head.Version + 1
	}
	return head.Version
}

// CanUse says whether a head would be a better proof, of a version that the peer has. Of two for one version, a handover head says best when that began.
func (s *Succession) CanUse(head rules.Proposal) bool {
	version := proves(head)
	switch {
	case version == 1 || s.rosters.Version(head.Version) == nil || s.rosters.Version(version) == nil:
		return false
	case s.proof == nil:
		return true
	case version == proves(s.proof.Proposal):
		return head.Jury == rules.HandoverHead && s.proof.Jury != rules.HandoverHead
	}
	return version > proves(s.proof.Proposal)
}

// Take notes a certified head. byWriteOff is as in a Beginning.
func (s *Succession) Take(head rules.Update, byWriteOff bool) {
	if s.rosters.Version(head.Version) == nil {
		return
	}
	s.lastHeadIn = max(s.lastHeadIn, head.Epoch)
	signedBy := s.genesis.EpochAt(head.Time.Add(params.Fresh)) // Its signers' clocks may have been ahead of it.
	s.begin(head.Version, Beginning{After: signedBy})
	if next := s.rosters.Version(head.Version + 1); next != nil && proves(head.Proposal) == next.Version {
		s.begin(next.Version, Beginning{max(signedBy, next.FromEpoch-1), byWriteOff})
	}
	if s.CanUse(head.Proposal) {
		s.proof = &head
	}
}

func (s *Succession) begin(version uint64, b Beginning) {
	if known, has := s.beginnings[version]; has {
		b = Beginning{min(b.After, known.After), b.ByWriteOff || known.ByWriteOff}
	}
	s.beginnings[version], s.proved = b, max(s.proved, version)
}

// Advance moves on to the clock's epoch. Two kinds of version end without a head, since nobody may be left
// to sign or check one: those that have left the chain, and those of which most members have been written off.
// Such members were not gone when the write-off was made if they have had a head since, so it waits until they have been silent for a version's notice.
func (s *Succession) Advance(epoch uint64) {
	oldest, due := s.rosters.Oldest().Version, s.rosters.At(epoch).Version
	if s.proved < oldest {
		s.begin(oldest, Beginning{After: epoch})
	}
	for s.proved < due && epoch >= s.lastHeadIn+roster.Notice && s.compared != [2]uint64{s.proved, due} {
		s.compared = [2]uint64{s.proved, due}
		last := s.rosters.Version(s.proved)
		if slices.ContainsFunc(s.rosters.Below(due+1), func(later *roster.Roster) bool { return rules.WritesOffMost(later, last) }) {
			s.begin(s.proved+1, Beginning{After: epoch, ByWriteOff: true})
		}
	}
	s.inForce = max(s.inForce, min(s.proved, due))
	maps.DeleteFunc(s.beginnings, func(version uint64, _ Beginning) bool { return version < oldest })
}

// InForce returns the latest version that had begun at any call of Advance.
func (s *Succession) InForce() uint64 { return s.inForce }

// Proved returns the latest version that has begun, or will in its first epoch.
func (s *Succession) Proved() uint64 { return s.proved }

// Proof returns the head that proves the latest version, or nil.
func (s *Succession) Proof() *rules.Update { return s.proof }

// Of returns how a version began, or false if it is not proved. Its After may be too late, and is never too early.
func (s *Succession) Of(version uint64) (b Beginning, proved bool) {
	b, proved = s.beginnings[version]
	for later, bound := range s.beginnings {
		if later > version && (!proved || bound.After < b.After) {
			b.After, proved = bound.After, true
		}
	}
	return b, proved
}

// BeganAfter says whether a version is known to have begun after some epoch's start.
func (s *Succession) BeganAfter(version, epoch uint64) bool {
	return s.beginnings[version].After >= epoch
}
