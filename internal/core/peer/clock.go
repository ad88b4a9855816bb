package peer

import (
	"encoding/binary"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/wire"
)

// checkedClock carries the neighbours' word for the clock across a restart, for as long as nobody sets the clock or reboots the machine.
//
// In the log it is an Observation of version 0 that begins with clockMark, once in each epoch.
type checkedClock struct {
	// booted is when the machine was, by a clock that the neighbours bore out.
	booted  time.Time
	notedIn uint64
}

// clockMark is the length of no item.
const clockMark = 0

func (p *Peer) booted(now clock.Time) time.Time { return started(now).Add(-p.cfg.Boot.Uptime) }

// SureOfClock says whether a claim that is taken now keeps its true date, whatever crashes follow.
func (p *Peer) SureOfClock(now clock.Time) bool {
	if p.survey.Compared() {
		return !p.survey.ClockIsWrong(now)
	}
	return p.clockIsAsChecked(now)
}

func (p *Peer) clockIsAsChecked(now clock.Time) bool {
	return p.booted(now).Sub(p.undated.checked.booted).Abs() <= clock.Skew/2
}

func (p *Peer) noteClock() {
	c := &p.undated.checked
	if p.cfg.Boot.Uptime == 0 || !p.SureOfClock(p.now.Time) {
		return
	}
	if !p.clockIsAsChecked(p.now.Time) {
		*c = checkedClock{booted: p.booted(p.now.Time)}
	}
	if c.notedIn != p.now.Epoch {
		body := binary.AppendUvarint([]byte{clockMark}, uint64(c.booted.UnixMilli()))
		if _, ok := p.disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: p.now.Epoch}, Body: body}); ok {
			c.notedIn = p.now.Epoch
		}
	}
}
