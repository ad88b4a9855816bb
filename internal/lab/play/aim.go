package play

import (
	"encoding/hex"
	"sync"

	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// aimer holds the aimed lines of one epoch until the lab knows how to aim them.
type aimer struct {
	mu      sync.Mutex
	waiting []trace.Line
	aim     func(scheme string, fingerprint []byte) ([]byte, error)
}

// offerAimed plays a deliver line whose item is to belong to one committee. The
// history shows an ordinary delivery, of the fingerprint that was found.
func (p *player) offerAimed(line trace.Line) {
	epoch := p.Genesis.EpochAt(p.head.Zero.Add(line.At()))
	a := p.aimers[epoch]
	if a == nil {
		a = new(aimer)
		p.aimers = map[uint64]*aimer{epoch: a} // Lines are in order, so the last epoch's has had all of its own.
		p.net.Go(func() {
			if status, ok := p.awaitBeacon(epoch); ok {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.aim = liar.Aim(p.Genesis, p.Roster, status.BeaconEpoch, status.Beacon)
				p.fire(a)
			}
		})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting = append(a.waiting, line); a.aim != nil {
		p.fire(a)
	}
}

// fire offers the lines that are waiting. The caller holds the aimer's lock.
func (p *player) fire(a *aimer) {
	for _, line := range a.waiting {
		fingerprint, _ := hex.DecodeString(line.Deliver) // The trace's reader has checked it.
		fingerprint, err := a.aim(p.schemeOf(line.Scheme), fingerprint)
		if err != nil {
			p.fail(err)
			return
		}
		line.Deliver = hex.EncodeToString(fingerprint)
		p.offer(line)
	}
	a.waiting = a.waiting[:0]
}
