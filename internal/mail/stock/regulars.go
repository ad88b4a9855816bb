package stock

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
)

// Regulars is a set that a member enters only when the day on which it was met is over.
// Or the first copy of a campaign would spare the rest. A restart forgets those of today.
type Regulars struct {
	Set
	meeting sync.Mutex
	today   map[string]client.Hex
	day     time.Time
}

// Meet notes a member, unless it is empty.
func (r *Regulars) Meet(member client.Hex, now time.Time) {
	r.meeting.Lock()
	defer r.meeting.Unlock()
	if r.turn(now); len(member) > 0 && len(r.today) < generationMembers {
		r.today[string(member)] = member
	}
}

// Met says whether a member was met on an earlier day.
func (r *Regulars) Met(member client.Hex, now time.Time) bool {
	r.meeting.Lock()
	defer r.meeting.Unlock()
	r.turn(now)
	return r.Has(member)
}

func (r *Regulars) turn(now time.Time) {
	if day := now.Truncate(24 * time.Hour); r.today == nil || day.After(r.day) {
		r.Add(slices.Collect(maps.Values(r.today)), now)
		r.today, r.day = map[string]client.Hex{}, day
	}
}
