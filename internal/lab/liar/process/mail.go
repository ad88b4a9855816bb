package process

import (
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// gatherFor is how long one liar's mail waits for others'. A call costs both ends more than the mail in it.
const gatherFor = peer.TickEvery / 2

// A Parcel is mail for one liar.
type Parcel struct {
	Liar int
	Mail []evidence.Report
}

type mailroom struct {
	sync.Mutex
	open *sack
}

// A sack is the parcels of one call.
type sack struct {
	parcels []Parcel
	sent    sync.Once
	epochs  [][]uint64
	err     error
}

// Deliver returns the first epoch in which each sighting counts, or 0 if the liar has not taken it.
func (r *Remote) Deliver(liar int, mail []evidence.Report) ([]uint64, error) {
	s, place := r.mailroom.add(Parcel{liar, mail})
	s.sent.Do(func() {
		time.Sleep(gatherFor)
		r.mailroom.Lock()
		r.mailroom.open = nil
		r.mailroom.Unlock()
		s.err = r.Call("Host.Deliver", s.parcels, &s.epochs)
	})
	if s.err != nil {
		return nil, s.err
	}
	return s.epochs[place], nil
}

func (m *mailroom) add(p Parcel) (_ *sack, place int) {
	m.Lock()
	defer m.Unlock()
	if m.open == nil {
		m.open = new(sack)
	}
	m.open.parcels = append(m.open.parcels, p)
	return m.open, len(m.open.parcels) - 1
}

// Deliver answers [Remote.Deliver].
func (h *Host) Deliver(parcels []Parcel, epochs *[][]uint64) error {
	for _, p := range parcels {
		taken := make([]uint64, len(p.Mail))
		h.tenants[p.Liar].with(func(l *life) {
			for i, now := 0, l.now(); i < len(p.Mail) && !l.paused; i++ {
				if epoch, err := l.Observe(now, p.Mail[i].Item, p.Mail[i].Evidence); err == nil {
					taken[i] = max(1, epoch)
				}
			}
		})
		*epochs = append(*epochs, taken)
	}
	return nil
}
