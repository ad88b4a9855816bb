package proof

import (
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

// Entry is what is left of a proof once the jury has checked it. An edition's body is a run of them.
type Entry struct {
	Item      evidence.Item
	CountedIn uint64
	// Count is 0 in a call: the item is rising, and its holders should report.
	Count int
	// Cutoff is a ticket under which there are Enough reports, so that others need not be sent. A call's is a guess.
	Cutoff role.Ticket
}

// Pack appends the entry's wire form.
func (e Entry) Pack(b []byte) []byte {
	b = wire.AppendUint32(wire.AppendUint32(e.Item.Pack(b), uint32(e.CountedIn)), uint32(e.Count))
	return wire.AppendUint32(b, uint32(^e.Cutoff))
}

// UnpackEntries reads a run of entries.
func UnpackEntries(b []byte) ([]Entry, error) {
	entries := make([]Entry, 0, len(b)/32)
	for r := wire.NewReader(b); r.More(); {
		item, err := evidence.ReadItem(r)
		if err != nil {
			return nil, err
		}
		entries = append(entries, Entry{item, uint64(r.Uint32()), int(r.Uint32()), ^role.Ticket(r.Uint32())})
		if r.Err() != nil {
			return nil, r.Err()
		}
	}
	return entries, nil
}

// News is how much an entry would add to what every peer already has.
type News int

// The degrees of news.
const (
	None News = iota
	// Growth is a higher count, or one that renews a listing.
	Growth
	// Urgent is what someone is waiting for: a first listing, a call, or the end of one.
	Urgent
)

// News judges an entry against this peer's list. The view is of the epoch that it is counted in.
//
// A count is raised only by a quarter or more. That keeps it within a fifth of
// the truth, and the work of proving it within a few times that of proving it once.
// The quarter is rounded down, or a count of 5 in 7 would wait for the very last report.
func (e Entry) News(v *role.View) News {
	if v.Sampled() {
		cutoff, called := v.Called(e.Item)
		if !called || e.Count > 0 && e.Cutoff < cutoff/2 {
			return Urgent
		}
	}
	if e.Count == 0 {
		return None
	}
	// An entry from the epoch before still outlasts promise 1's two epochs.
	if recent, ok := v.Listed(e.Item, e.CountedIn-1); ok {
		// An estimate has its own error, and a wide network loses a few called reports. Those are kept closer.
		rough := v.Sampled() && e.Count > v.Genesis.Sample || v.Wide()
		if 8*e.Count < 9*recent.Count || !rough && e.Count < recent.Count+recent.Count/4 {
			return None
		}
		return Growth
	}
	if _, ok := v.Listed(e.Item, 0); ok {
		return Growth
	}
	return Urgent
}
