package link

import (
	"context"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// desks are the places at which peers are given pages of past listings. When all are taken, the peer that has
// had one for longest, over all its visits, gives way to one that has had less. So liars cannot keep an honest peer out.
type desks struct {
	mu    sync.Mutex
	taken [MaxGuests]*visit
	// had is for how long each peer has had one, in visits that have ended since clearedAt.
	had       map[roster.ID]time.Duration
	clearedAt time.Time
}

type visit struct {
	peer  roster.ID
	began time.Time
	end   context.CancelFunc
}

// take returns nil if there is no room. It calls end if the peer must give way.
func (d *desks) take(peer roster.ID, end context.CancelFunc) (leave func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.clearedAt) > guestVisit {
		d.had, d.clearedAt = map[roster.ID]time.Duration{}, time.Now()
	}
	place, most := -1, d.had[peer]
	for i, v := range d.taken {
		if v == nil {
			place = i
			break
		}
		if had := d.had[v.peer] + time.Since(v.began); had > most {
			place, most = i, had
		}
	}
	if place < 0 {
		return nil
	}
	if d.taken[place] != nil {
		d.taken[place].end()
	}
	own := &visit{peer, time.Now(), end}
	d.taken[place] = own
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.had[peer] += time.Since(own.began); d.taken[place] == own {
			d.taken[place] = nil
		}
	}
}
