package peer

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// undated has the claims that a peer took before it could compare its clock with its neighbours'. A claim
// with a wrong date counts with no others, so these are logged unsigned, and signed once the clock is borne out.
//
// In the log each is an Observation of version 0. An empty one says that those before it in its file have been signed.
type undated struct {
	waiting flow.FIFO[*undatedClaim]
	// closed has those that can no longer be sent. They are still answered for, and are signed last.
	closed flow.FIFO[*undatedClaim]
	has    map[holding]*undatedClaim
	// files has the epochs whose files have claims that are not yet marked as signed. They may be once signedBy is durable.
	files    map[uint64]bool
	signedBy Mark
	// aloneAt is when the peer last heard nobody.
	aloneAt time.Duration
	// doubted has the claims that were signed by a clock that had not been compared, with its readings as each came. If it is set, they are signed again.
	doubted flow.FIFO[undatedClaim]
	checked checkedClock
}

type holding struct {
	item  evidence.Item
	epoch uint64
}

type undatedClaim struct {
	holding
	// wall and mono are the clocks' readings. For one from before a reboot, mono follows from wall.
	wall     time.Time
	mono     time.Duration
	rebooted bool
	// sure says that the peer was sure of its clock, so that wall is the date.
	sure bool
	// notBefore is wall, or the time of the newest update that the peer had if that shows its clock to be slow. The claim is in that epoch's file.
	notBefore time.Time
}

// claim returns one that the peer is given now.
func (p *Peer) claim(item evidence.Item, came clock.Time) undatedClaim {
	c := undatedClaim{wall: came.Wall, mono: came.Mono, notBefore: came.Wall, sure: p.SureOfClock(came)}
	if !c.sure && p.feed.Newest.After(p.now.Wall.Add(2*clock.Skew)) {
		c.notBefore = p.feed.Newest.Add(came.Mono - p.now.Mono)
	}
	c.holding = holding{item, p.cfg.Genesis.EpochAt(c.notBefore)}
	return c
}

// trustsClock says whether claims can be dated. A peer that hears too few neighbours to compare
// with waits only a little: liars can keep it so, and its mail must still count.
func (p *Peer) trustsClock() bool {
	if p.survey.Compared() {
		return !p.now.ClockIsWrong
	}
	return p.survey.Heard > 0 && p.now.Mono > p.undated.aloneAt+params.Silence
}

// spoolUndated logs a claim to be signed later.
func (p *Peer) spoolUndated(item evidence.Item, came clock.Time) error {
	c := p.claim(item, came)
	if p.undated.has[c.holding] != nil {
		return nil
	}
	return p.admit(func() bool {
		body := binary.AppendUvarint(item.Pack(nil), uint64(c.wall.UnixMilli()))
		body = binary.AppendUvarint(body, uint64(c.notBefore.UnixMilli()))
		body = wire.AppendSized(append(body, lo.Ternary[byte](c.sure, 1, 0)), []byte(p.cfg.Boot.ID))
		body = binary.AppendUvarint(body, uint64(p.cfg.Boot.Uptime+c.mono))
		_, ok := p.disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: c.epoch}, Body: body})
		if ok {
			p.undated.add(c)
		}
		return ok
	})
}

// hold refuses a claim that comes while the clock is known to be wrong, but keeps it to be signed once that is set: its relay may not send it again.
// It is not logged, and so not confirmed. After a crash nothing could say how long ago it came.
func (p *Peer) hold(item evidence.Item, came time.Duration) error {
	c := undatedClaim{holding: holding{item, p.cfg.Genesis.EpochAt(p.survey.Wall(came))}, mono: came}
	if p.undated.has[c.holding] == nil {
		if p.stuffed() || !p.mail.Take(p.now.Mono) {
			return fmt.Errorf("%w: its clock is wrong, so a claim would be dated in the wrong one", ErrNoEpoch)
		}
		p.undated.waiting.Push(&c)
		p.undated.has[c.holding] = &c
	}
	return ErrHeld
}

func (u *undated) add(c undatedClaim) {
	u.waiting.Push(&c)
	u.has[c.holding], u.files[c.epoch] = &c, true
}

func (p *Peer) replayUndated(m wire.Message) {
	u, in := &p.undated, wire.NewReader(m.Body)
	if !in.More() {
		maps.DeleteFunc(u.has, func(h holding, _ *undatedClaim) bool { return h.epoch == m.Epoch })
		delete(u.files, m.Epoch)
		return
	}
	readTime := func() time.Time { return time.UnixMilli(int64(in.Uint64())) }
	if m.Body[0] == clockMark {
		in.Byte()
		u.checked.booted = readTime()
		return
	}
	c := undatedClaim{holding: holding{evidence.ReadItem(in), m.Epoch}, wall: readTime(), notBefore: readTime(), rebooted: true}
	if c.mono = p.now.Mono - max(0, p.now.Wall.Sub(c.wall)); in.More() {
		c.sure = in.Byte() == 1
		if boot, uptime := string(in.Sized()), time.Duration(in.Uint64()); boot != "" && boot == p.cfg.Boot.ID {
			c.mono, c.rebooted = uptime-p.cfg.Boot.Uptime, false
		}
	}
	if in.Err() == nil {
		u.add(c)
	}
}

// dateClaims signs some of the undated claims, if it is time.
func (p *Peer) dateClaims() {
	u := &p.undated
	if p.survey.Heard == 0 {
		u.aloneAt = p.now.Mono
	}
	p.noteClock()
	p.redateClaims()
	for u.waiting.Len() > 0 && p.aged(*u.waiting.Front(), rules.Window) {
		u.closed.Push(u.waiting.Pop())
	}
	room := p.now.Budget(params.TickReports) / 8
	for _, claims := range []*flow.FIFO[*undatedClaim]{&u.waiting, &u.closed} {
		for ; room > 0 && claims.Len() > 0; room-- {
			if c := claims.Front(); u.has[c.holding] != nil && (!p.trustsClock() || !p.sign(*c)) {
				return
			}
			delete(u.has, claims.Pop().holding)
			u.signedBy = p.disk.Await()
		}
	}
	if u.waiting.Len()+u.closed.Len() == 0 && len(u.files) > 0 && p.disk.Safe(u.signedBy) {
		for _, epoch := range slices.Sorted(maps.Keys(u.files)) {
			p.disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: epoch}}) // It fails if the file is gone.
		}
		clear(u.files)
	}
}

// maxDoubted is how many claims can wait to be signed again. Beyond that the oldest keep their dates. None of them was confirmed.
const maxDoubted = 1 << 20

// redateClaims signs some of the doubted claims again, if the clock has been set since.
func (p *Peer) redateClaims() {
	doubted := &p.undated.doubted
	for room := p.now.Budget(params.TickReports) / 8; room > 0 && doubted.Len() > 0; room-- {
		c := doubted.Front()
		isSet := p.dateOf(c).Sub(c.wall).Abs() > clock.Skew
		if doubted.Len() <= maxDoubted && (!p.trustsClock() || !isSet && !p.survey.Compared() || isSet && !p.sign(c)) {
			return
		}
		doubted.Pop()
	}
}

// doubt notes a claim that has been signed with a date, unless the neighbours have borne that out.
func (p *Peer) doubt(item evidence.Item, date time.Time) {
	if !p.survey.Compared() && !p.SureOfClock(p.now.Time) {
		p.undated.doubted.Push(undatedClaim{holding: holding{item: item}, wall: date, mono: p.now.Mono - p.now.Wall.Sub(date)})
	}
}

// aged says that a claim's epoch, and so many after it, seem to be over.
func (p *Peer) aged(c undatedClaim, epochs time.Duration) bool {
	return p.now.Mono > c.mono+(1+epochs)*p.cfg.Genesis.Epoch
}

// dateOf returns when a claim came, by the clock as it is now.
func (p *Peer) dateOf(c undatedClaim) time.Time {
	if c.sure {
		return c.wall
	}
	date := p.now.Wall.Add(c.mono - p.now.Mono)
	if !c.rebooted {
		return date
	}
	// Across a reboot there is no telling which of two clocks was wrong, so a date that could be right stands.
	wasSlow := c.notBefore.After(c.wall)
	if (!wasSlow || date.Before(c.notBefore)) && p.now.Open(c.epoch) && !c.notBefore.After(p.now.Wall) {
		return c.notBefore
	}
	return date
}

// sign dates a claim, and gives it to the reporter. It returns false if that must be tried again.
func (p *Peer) sign(c undatedClaim) bool {
	date := p.dateOf(c)
	if !p.spoolClaim(c.item, date) {
		return false
	}
	if !c.sure {
		p.doubt(c.item, date)
	}
	return true
}

// undatedReport returns a claim that is yet to be signed, as a report with no evidence. While its date is in doubt, it may count in the present epoch too.
func (p *Peer) undatedReport(item evidence.Item, epoch uint64) (Report, bool) {
	t, present := p.ownTerm(), epoch >= min(p.feed.Standing.Epoch, p.now.Epoch)
	for _, dated := range slices.Sorted(maps.Keys(p.undated.files)) {
		c := p.undated.has[holding{item, dated}]
		if c != nil && p.trustsClock() {
			dated, present = p.cfg.Genesis.EpochAt(p.dateOf(*c)), false
		}
		counts := dated <= epoch && epoch < dated+rules.Hold
		if c != nil && (counts || present) {
			if !counts {
				dated = p.now.Epoch
			}
			return pendingReport(t.rules, evidence.Report{Item: item, Holder: p.self}, dated), true
		}
	}
	return Report{}, false
}
