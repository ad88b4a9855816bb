package feed

import (
	"cmp"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
)

// This file carries the list across a change of roster. A majority of one version need not meet a majority of the next.
// So a version's firm and closing heads name an anchor: a closing head of the version before, or a firm head of their own.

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
// on: former members could make as many as they like.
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

// needsAnchor is false once all that the earlier versions' heads cover has expired.
func (b Book) needsAnchor(version, epoch uint64) bool {
	began, proved := b.Succession.Of(version)
	return version > 1 && (!proved || epoch <= began.After+rules.Retain)
}

// Anchor says whether the peer may vote for a version's firm and closing heads of an epoch, and returns an anchor if they
// must name one. A later epoch's will not do, as that leaves out what is still listed.
func (b Book) Anchor(version, epoch uint64) (names []rules.Name, anchored bool) {
	if !b.needsAnchor(version, epoch) {
		return nil, true
	}
	l := b.heads.of(version)
	for in := epoch; in > 0 && in+rules.Retain >= epoch; in-- {
		if name, held := l.anchors[in]; held {
			return []rules.Name{name}, true
		}
	}
	return nil, b.revives(version)
}

// AwaitsClosing says whether a version's firm heads of an epoch need a closing head that has yet to be made.
func (b Book) AwaitsClosing(version, epoch uint64) bool {
	_, anchored := b.Anchor(version, epoch)
	return !anchored
}

// revives says whether a version began by a write-off, after the network had stood still for as long as a version takes to make.
// The authorities' word is then that those members were gone, and not at work behind a cut.
func (b Book) revives(version uint64) bool {
	began, _ := b.Succession.Of(version)
	madeBy := max(1, rules.Before(began.After, roster.Notice-1))
	for earlier := range b.heads.versions {
		if earlier < version && b.lastHeadIn(earlier) >= madeBy {
			return false
		}
	}
	return began.ByWriteOff
}

// NamesAnAnchor says whether a head that Holds does.
func (b Book) NamesAnAnchor(head rules.Proposal) bool {
	return slices.ContainsFunc(head.Names, func(n rules.Name) bool {
		return b.records[n].anchors() == head.Version
	})
}
