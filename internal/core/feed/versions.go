package feed

// This file says for how long a roster version's updates count, once the next version is due.

import (
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// superseded says whether a later version is due in a period's epoch. Only then can one of its updates be disputed.
func (f *Feed) superseded(p wire.Period) bool {
	return f.owner.Rosters.Version(p.Version) != nil && f.owner.Rosters.At(p.Epoch).Version > p.Version
}

// noteCertified takes a head whose votes have been checked.
func (f *Feed) noteCertified(head rules.Update) {
	f.Succession.Take(head, false)
	l := f.heads.of(head.Version)
	if head.Jury != rules.ClosingHead && (l.last == nil || head.Time.After(l.last.Time)) {
		l.last = &head
	}
}

// LastHead returns a version's latest bare or firm head, or nil.
func (f *Feed) LastHead(version uint64) *rules.Update {
	if l := f.heads.versions[version]; l != nil {
		return l.last
	}
	return nil
}

// lastHeadIn returns the epoch of that, or 0.
func (f *Feed) lastHeadIn(version uint64) uint64 {
	if head := f.LastHead(version); head != nil {
		return head.Epoch
	}
	return 0
}

// WentOnInto says whether most of a version's witnesses still took it to be the latest in an epoch.
func (f *Feed) WentOnInto(p wire.Period) bool { return f.lastHeadIn(p.Version) >= p.Epoch }

// MayCertify says whether a period's juries are at work, as far as the heads here show. Those of a version that the peer lacks are not.
func (f *Feed) MayCertify(p wire.Period) bool {
	return rules.MayCertify(f.owner.Rosters, p, f.lastHeadIn(p.Version))
}

// MayHaveUpdates is false of a period before its version, or so long after it that no head can name its updates.
// It is true of a version that the peer lacks: while most neighbours have updates of that, its list has gaps.
func (f *Feed) MayHaveUpdates(p wire.Period) bool {
	r := f.owner.Rosters.Version(p.Version)
	if r == nil {
		return true
	}
	// Closing heads come last. Their signers may have learned of the next version later than this peer did.
	next, ended := f.Succession.Of(p.Version + 1)
	return p.Epoch >= r.FromEpoch && (!ended || p.Epoch <= next.After+2*rules.Retain)
}

// LacksRoster says whether a version is later than any that the owner has. Its disk can name such a one, since the rosters
// are other files. Those updates are not replayed, and are fetched again once the roster has come.
func (f *Feed) LacksRoster(version uint64) bool { return version > f.owner.Rosters.Latest().Version }

func (f *Feed) setBars() { f.List.SetBars(rules.BarsOf(f.owner.Genesis, f.owner.Rosters.Versions())) }
