package feed

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file carries the list across a change of roster. A majority of one version need not meet a majority of the next.
// So a version's firm and closing heads name an anchor: a closing head of the version before, or a firm head of their own.

// AnchorNote is the kind of the record which says that a peer has held an anchor of its version. It outlasts the anchor.
const AnchorNote = wire.Head

// anchors returns the version of which a record is an anchor, or 0.
func (r *record) anchors() uint64 {
	switch {
	case r.signers == nil || len(r.names) == rules.MaxNames:
	case r.jury == rules.FirmHead:
		return r.name.Version
	case r.jury == rules.ClosingHead:
		return r.name.Version + 1
	}
	return 0
}

func (l *lineage) wasAnchoredBy(epoch uint64) bool { return l.anchoredIn != 0 && l.anchoredIn <= epoch }

// Needless says whether an update is a closing head that anchors nothing new. It is set aside, and not passed
// on: where a version drops most witnesses, any one signer can in time make as many as it likes.
func (f *Feed) Needless(p rules.Proposal) bool {
	return p.Jury == rules.ClosingHead && f.heads.of(p.Version+1).wasAnchoredBy(p.Epoch)
}

func (l *lineage) anchor(name rules.Name) {
	if l.anchors[name.Epoch].Version <= name.Version {
		l.anchors[name.Epoch] = name
	}
	maps.DeleteFunc(l.anchors, func(epoch uint64, _ rules.Name) bool { return epoch+rules.Retain+1 < name.Epoch })
	l.anchoredIn = min(cmp.Or(l.anchoredIn, name.Epoch), name.Epoch)
}

// ReplayAnchor takes an AnchorNote from the log.
func (f *Feed) ReplayAnchor(p wire.Period) {
	l := f.heads.of(p.Version)
	l.anchoredIn = min(cmp.Or(l.anchoredIn, p.Epoch), p.Epoch)
}

// NoteAnchor logs an AnchorNote once in each epoch, for as long as one is of any use.
func (b Book) NoteAnchor(v *rules.Version) {
	l, epoch := b.heads.of(v.Roster.Version), b.Standing.Epoch
	if epoch <= l.notedIn || !rules.NeedsClosing(v.Roster, epoch) {
		return
	}
	if _, anchored := b.Anchor(v.Roster, epoch); anchored {
		if _, ok := b.disk.Append(wire.Message{Kind: AnchorNote, Period: v.Period(epoch)}); ok {
			l.notedIn = epoch
		}
	}
}

// Anchor says whether the peer may vote for a version's firm and closing heads of an epoch, and returns an anchor if they
// must name one. A later epoch's will not do, as that leaves out what is still listed.
func (b Book) Anchor(r *roster.Roster, epoch uint64) (names []rules.Name, anchored bool) {
	if b.awaitsRelisting(r.Version) {
		return nil, false
	}
	if !rules.NeedsClosing(r, epoch) {
		return nil, true
	}
	l := b.heads.of(r.Version)
	for in := epoch; in > 0 && in+rules.Retain >= epoch; in-- {
		if name, held := l.anchors[in]; held {
			return []rules.Name{name}, true
		}
	}
	return nil, l.wasAnchoredBy(epoch) || b.writesOff(r, r.Version-1, epoch)
}

// AwaitsClosing says whether a version's heads of an epoch may need a closing head that has yet to be made.
func (b Book) AwaitsClosing(r *roster.Roster, epoch uint64) bool {
	held, _ := b.Anchor(r, epoch)
	return rules.NeedsClosing(r, epoch) && held == nil
}

// writesOff says whether r drops half of an earlier version, and was made while that had no heads. It is then the authorities' word
// that those members are gone, and were not at work behind a cut. If that version never took over, the same must hold of the one before it.
func (b Book) writesOff(r *roster.Roster, version, epoch uint64) bool {
	earlier := b.Rosters.Version(version)
	if earlier == nil {
		return false
	}
	old := b.heads.of(version)
	madeBy := b.owner.Genesis.StartOf(max(1, rules.Before(r.FromEpoch, roster.Notice-1)))
	stayed, _ := slices.BinarySearch(r.IDs(), earlier.NextID)
	tookOver := old.anchoredIn != 0 || !rules.NeedsClosing(earlier, epoch)
	return 2*stayed <= earlier.Len() && old.last.Before(madeBy) && (tookOver || b.writesOff(r, version-1, epoch))
}

// NamesAnAnchor says whether a head that Holds does.
func (b Book) NamesAnAnchor(head rules.Proposal) bool {
	return slices.ContainsFunc(head.Names, func(n rules.Name) bool {
		return b.records[n].anchors() == head.Version
	})
}
