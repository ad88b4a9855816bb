package peer

import (
	"cmp"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// gapPatience is how long fetching may take before the list is said to have gaps.
	gapPatience = 2 * time.Second
	// editionLife is for how long an edition shows the list to be current. It allows for a long run of silent editors.
	editionLife = 9 * time.Second
)

// standing works out the Standing.
type standing struct {
	Standing
	logged   uint64
	mark     role.Mark // of the record of `logged`
	recovery pull.Recovery
	fetching bool      // editions that it had missed, at the last tick
	fetched  role.Mark // covers those editions
	lags     lags
	heard    []time.Duration
	together time.Duration // when most neighbours were last heard at once
}

func (s *standing) replay(answered uint64) { s.logged = max(s.logged, answered) }

// Standing returns the peer's epoch, and what tells whether it is stale.
func (p *Peer) Standing() Standing { return p.standing.Standing }

// listen works out until when most neighbours will have been heard.
func (p *Peer) listen() {
	p.kit.MeasureStrain(TickEvery, len(p.ownSeat().neighbours))
	s := &p.standing
	s.heard = s.heard[:0]
	for _, id := range p.ownSeat().neighbours {
		s.heard = append(s.heard, p.kit.Office.HeardUntil(id))
	}
	slices.Sort(s.heard)
	s.HeardUntil = -1
	if n := len(s.heard); n > 0 {
		s.HeardUntil = s.heard[(n-1)/2]
	}
	if p.kit.InTouch = p.kit.Now.Mono <= s.HeardUntil; !p.kit.InTouch {
		s.recovery = pull.Recovery{}
	}
	s.together = p.kit.Office.Together(p.ownSeat().neighbours, s.together)
	s.HeardUntil = min(s.HeardUntil, s.together+post.SilenceLimit)
}

// judge moves the epoch on when it may, and says how long the list is good for.
func (p *Peer) judge() {
	s, k := &p.standing, p.kit
	s.recovery.Step(k.Now.Mono, k.InTouch, func() bool {
		return slices.ContainsFunc(p.terms, func(t *term) bool { // Links that outlast a cut bring no new offers of all.
			return t.editions.Spread.Pull.Backlog() || t.editions.Spread.Pull.Lacks(len(s.heard)/2, 0)
		})
	})
	fetching := !s.recovery.Finished() || slices.ContainsFunc(p.terms, func(t *term) bool {
		return t.editions.Spread.Pull.Lacks(len(s.heard)/2, k.Stretch(gapPatience, 2))
	})
	if fetching || s.fetching {
		s.fetched = k.Disk.Appended()
	}
	s.fetching, s.Gaps = fetching, fetching || p.unsynced.has(s.fetched)

	if t := p.certified(); t != nil && t.Epoch > s.logged && (s.Epoch != 0 || p.caughtUp(t)) {
		if _, ok := k.Disk.Append(t.Epoch, &wire.Record_AnsweredEpoch{AnsweredEpoch: t.Epoch}); ok {
			s.logged, s.mark = t.Epoch, k.Disk.Appended()
		}
	}
	if t := p.term(s.logged); t != nil && k.Disk.Want(s.mark) && t.Epoch > s.Epoch && (s.Epoch != 0 || p.caughtUp(t)) {
		s.Epoch = t.Epoch
		k.LoggedSince = cmp.Or(k.LoggedSince, s.Epoch+1) // Before its disk was emptied it signed for no later epoch.
		k.List.Expire(s.Epoch - min(s.Epoch, uint64(k.Genesis.Retain)))
	}
	if t := p.term(s.Epoch); t != nil {
		// Both clocks must find the edition recent: one may be slow, and a liar can deliver an old edition late.
		s.CurrentUntil = min(t.latest.came, k.Now.Mono-k.Now.Wall.Sub(t.latest.made)) + editionLife
	}
	if len(p.unsynced) > 0 { // A slow or failed disk makes the list old too.
		s.CurrentUntil = min(s.CurrentUntil, p.unsynced[0].since+editionLife)
	}
}

// certified returns the latest term that has begun and has an edition, or nil.
func (p *Peer) certified() *term {
	for _, t := range slices.Backward(p.terms) {
		if t.Epoch <= p.current() && !t.latest.made.IsZero() {
			return t
		}
	}
	return nil
}

// caughtUp says whether a peer that has just started may answer with a term's epoch.
func (p *Peer) caughtUp(t *term) bool {
	s, k := &p.standing, p.kit
	// The start is dated by the clock as it is now, so that putting a fast one right takes effect.
	started := k.Now.Wall.Add(-k.Now.Mono)
	// No answer before the start can have passed the floor, as no beacon is made ahead
	// of the keepers' clocks. So an empty or old disk cannot take the epoch back.
	// The newest beacon stands in for a clock that is slow.
	floor := max(s.logged, k.Genesis.EpochAt(started.Add(clock.Skew)), p.newest())
	return !s.Gaps && t.Epoch >= floor && t.latest.made.After(started)
}
