package answer

// A certificate proves all that a listing does, except that no other node still denies the item. So a node
// that is in touch gives it at once, as a memory: that has no count, and refuses no mail.

import (
	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Certified returns the memory of a listing that waits for its lease, or is only reported by a node in doubt, or nil. why is the Doubt's word on the item.
// The entry may have been shown since that was read, so it is sought among all.
func (m Moment) Certified(item evidence.Item, why string) *client.Memory {
	if why == "" || !m.inTouch() {
		return nil
	}
	e, has := m.list.Certified(item)
	if !has {
		return nil
	}
	return &client.Memory{Certified: true, Reported: m.list.Bars().Reported(e)}
}

func (m Moment) inTouch() bool { return !m.Stale || m.lags }

// CertifiedSince looks up the items that have been held since a place in the list, and returns those that still are.
// A node that is out of touch keeps them for later.
func (m Moment) CertifiedSince(place uint64) (held []client.Verdict, next uint64) {
	held = []client.Verdict{}
	if !m.inTouch() {
		return held, place
	}
	items, next := m.list.Awaited(place)
	for _, item := range items {
		if v := m.Verdict(item); v.Remembered != nil {
			held = append(held, v)
		}
	}
	return held, next
}
