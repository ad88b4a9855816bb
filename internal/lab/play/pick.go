package play

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// spyEvery is how often a spammer asks for a beacon that is not out yet.
const spyEvery = 100 * time.Millisecond

// pick plays a deliver line whose recipients depend on their tickets, in the
// epoch that starts nearest to the line's time. The history shows an ordinary
// delivery, to those who were picked and at the time when they were.
func (p *player) pick(line trace.Line) {
	epoch := p.Genesis.EpochAt(p.head.Zero.Add(line.At() + p.head.Epoch/2))
	status, ok := p.awaitBeacon(epoch)
	if !ok {
		return
	}
	name := p.subject(line.Scheme, line.Deliver)
	scheme, schemeErr := evidence.ParseScheme(name.Scheme)
	fingerprint, hexErr := hex.DecodeString(name.Fingerprint)
	item, err := evidence.NewItem(scheme, fingerprint)
	if err = errors.Join(schemeErr, hexErr, err); err != nil {
		p.fail(err)
		return
	}
	ranked := liar.ByTicket(p.Genesis, p.Roster, status.BeaconEpoch, status.Beacon, item, line.To)
	line.T, line.To = p.net.Now().Seconds(), slices.Concat(ranked[:line.Lowest], ranked[len(ranked)-line.Highest:])
	p.offer(line)
}

// awaitBeacon returns the first status with that epoch's beacon or a later one, unless the watch ends first.
func (p *player) awaitBeacon(epoch uint64) (client.Status, bool) {
	for len(p.honest) > 0 && !p.audit.Load() {
		peer, sent := p.honest[p.draw(len(p.honest))], p.net.Now()
		status, err := p.net.Node(peer).Status()
		p.rec.Answer(p.answer(peer, sent, status.Standing, err))
		if err == nil && status.BeaconEpoch >= epoch {
			return status, true
		}
		if !p.net.Sleep(spyEvery) {
			break
		}
	}
	return client.Status{}, false
}
