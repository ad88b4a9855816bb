package peer

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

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
	waiting flow.FIFO[undatedClaim]
	has     map[holding]bool
	// files has the epochs whose files have claims that are not yet marked as signed. They may be once signedBy is durable.
	files    map[uint64]bool
	signedBy Mark
	// aloneAt is when the peer last heard nobody.
	aloneAt time.Duration
}

type holding struct {
	item  evidence.Item
	epoch uint64
}

type undatedClaim struct {
	holding
	// wall and mono are the clocks' readings. For one from before this start, mono follows from wall.
	wall     time.Time
	mono     time.Duration
	replayed bool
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
func (p *Peer) spoolUndated(item evidence.Item) error {
	c := undatedClaim{holding: holding{item, p.now.Epoch}, wall: p.now.Wall, mono: p.now.Mono}
	if p.undated.has[c.holding] {
		return nil
	}
	return p.admit(func() bool {
		body := binary.AppendUvarint(item.Pack(nil), uint64(c.wall.UnixMilli()))
		_, ok := p.disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: c.epoch}, Body: body})
		if ok {
			p.undated.add(c)
		}
		return ok
	})
}

func (u *undated) add(c undatedClaim) {
	u.waiting.Push(c)
	u.has[c.holding], u.files[c.epoch] = true, true
}

func (p *Peer) replayUndated(m wire.Message) {
	u, in := &p.undated, wire.NewReader(m.Body)
	if !in.More() {
		maps.DeleteFunc(u.has, func(h holding, _ bool) bool { return h.epoch == m.Epoch })
		delete(u.files, m.Epoch)
		return
	}
	item, wall := evidence.ReadItem(in), time.UnixMilli(int64(in.Uint64()))
	if in.Err() == nil {
		u.add(undatedClaim{holding{item, m.Epoch}, wall, p.now.Mono - max(0, p.now.Wall.Sub(wall)), true})
	}
}

// dateClaims signs some of the undated claims, if it is time.
func (p *Peer) dateClaims() {
	u := &p.undated
	if p.survey.Heard == 0 {
		u.aloneAt = p.now.Mono
	}
	for room := p.now.Budget(params.TickReports) / 8; room > 0 && u.waiting.Len() > 0; room-- {
		c := u.waiting.Front()
		expired := !c.replayed && p.now.Mono > c.mono+(1+rules.Window)*p.cfg.Genesis.Epoch
		if u.has[c.holding] && !expired && (!p.trustsClock() || !p.sign(c)) {
			return
		}
		delete(u.has, u.waiting.Pop().holding)
		u.signedBy = p.disk.Appended()
	}
	if u.waiting.Len() == 0 && len(u.files) > 0 && p.disk.Safe(u.signedBy) {
		for _, epoch := range slices.Sorted(maps.Keys(u.files)) {
			p.disk.Append(wire.Message{Kind: wire.Observation, Period: wire.Period{Epoch: epoch}}) // It fails if the file is gone.
		}
		clear(u.files)
	}
}

// sign dates a claim by how long ago it came, and gives it to the reporter. It returns false if that must be tried again.
func (p *Peer) sign(c undatedClaim) bool {
	date := p.now.Wall.Add(c.mono - p.now.Mono)
	// Across a restart there is no telling which of two clocks was wrong, so a date that could be right stands.
	if c.replayed && p.now.Open(c.epoch) && !c.wall.After(p.now.Wall) {
		date = c.wall
	}
	epoch := p.cfg.Genesis.EpochAt(date)
	if epoch == 0 || !p.now.Open(epoch) {
		return true
	}
	t := p.open(p.rosters.At(epoch).Version)
	report := evidence.Report{Item: c.item, Holder: p.self}
	if !t.seated() || t.rules.CheckAccepted(report) != nil || t.reporter.Has(c.item, epoch) {
		return true
	}
	report.Evidence = t.rules.NewClaim(t.seat.Key, c.item, p.self, date)
	return t.reporter.TakeOwn(report)
}
