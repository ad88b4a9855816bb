package peer

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/wire"
)

// gapPatience is how long fetching may take before the list is said to have gaps.
const gapPatience = 2 * time.Second

// standing works out the Standing.
type standing struct {
	Standing
	// floor is an epoch that no answer before this start can have passed: no
	// beacon is made ahead of the keepers' clocks. So an empty or old disk
	// cannot take the epoch back.
	floor    uint64
	logged   uint64
	mark     role.Mark // of the record of `logged`
	recovery pull.Recovery
	heard    []time.Duration
}

func newStanding(k *role.Kit) standing {
	return standing{floor: k.Genesis.EpochAt(k.Now.Wall.Add(clock.Skew))}
}

func (s *standing) replay(answered uint64) {
	s.floor, s.logged = max(s.floor, answered), max(s.logged, answered)
}

// Standing returns the peer's epoch, and what tells whether it is stale.
func (p *Peer) Standing() Standing { return p.standing.Standing }

// listen works out until when most neighbours will have been heard.
func (p *Peer) listen() {
	s := &p.standing
	s.heard = s.heard[:0]
	for _, id := range p.seatAt(p.linkEpoch()).neighbours {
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
}

// judge moves the epoch on when it may, and says how long the list is good for.
func (p *Peer) judge() {
	s, k := &p.standing, p.kit
	s.recovery.Step(k, func() bool {
		return slices.ContainsFunc(p.terms, func(t *term) bool { return t.editions.Spread.Pull.Backlog() })
	})
	s.Gaps = !s.recovery.Finished() || slices.ContainsFunc(p.terms, func(t *term) bool {
		return t.editions.Spread.Pull.Lacks(len(s.heard)/2, gapPatience)
	})

	epoch := p.current()
	// A slow clock lowers both the floor and the current epoch, so the first answer also waits for the newest beacon's epoch.
	if s.Epoch == 0 && (s.Gaps || epoch < max(s.floor, p.newest())) || p.term(epoch) == nil {
		return
	}
	if epoch > s.logged {
		if _, ok := k.Disk.Append(epoch, &wire.Record_AnsweredEpoch{AnsweredEpoch: epoch}); ok {
			s.logged, s.mark = epoch, k.Disk.Appended()
		}
	}
	if k.Disk.Want(s.mark) && s.logged > s.Epoch {
		s.Epoch = s.logged
		k.List.Expire(s.Epoch - min(s.Epoch, uint64(k.Genesis.Retain)))
	}
	s.CurrentUntil = k.Now.Mono + k.Genesis.StartOf(s.Epoch+1).Add(clock.Skew).Sub(k.Now.Wall)
}
