package remember

// A listing that is only reported is noted under a name of its own. So it can never be taken for one that
// was popular, nor make such a one seem more recent, whether the note is this node's or was fetched.

import (
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// AsReported returns the name under which to search for the time when an item was last reported.
func AsReported(item evidence.Item) evidence.Item { return rules.ReportedMark + item }

func (f *follower) nameOf(e list.Entry) evidence.Item {
	if f.list.Bars().Reported(e) {
		return AsReported(e.Item)
	}
	return e.Item
}

// stands says whether a listing that was taken under a name is still true. It may have been withdrawn,
// or a roster that came late may have shown that it was never popular.
func (f *follower) stands(name evidence.Item, at uint32) bool {
	if name[:1] == rules.ReportedMark {
		return !f.list.Withdrawn(name[1:])
	}
	e, listed := f.list.Lookup(name)
	expired := int64(at) < f.startOf(f.list.Oldest()).Unix()
	demoted := listed && !expired && f.list.Bars().Reported(e)
	return !demoted && !f.list.Withdrawn(name)
}
