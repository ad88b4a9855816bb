package juror

// The quickest majority sets the rate at which loud items are listed. A slower juror would fetch their proofs too late for its vote
// to count, and fill its line or its core with them. So it is a reserve: it sends for a loud proof only once a ballot waits for it.

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// reserveWait is how long a reserve leaves a ballot to the others. As long again is left for its own vote.
const reserveWait = params.BallotLife / 2

type reserve struct{ reserveUntil time.Duration }

func (r *reserve) inReserve(now role.Moment) bool { return now.Mono < r.reserveUntil }

// noteOutrun makes a pressed juror a reserve, and keeps it one, while loud proposals are certified before it has their proofs.
func (j *Juror) noteOutrun(now role.Moment, u rules.VerifiedUpdate) {
	outrun := func(h *hearing) bool { return h.loud && h.digest == u.Digest() }
	if (now.Pressed || j.inReserve(now)) && slices.ContainsFunc(j.heard, outrun) {
		j.reserveUntil = now.Mono + params.PressedFor
	}
}

// sendFor demands a proposal's proofs, once.
func (j *Juror) sendFor(now role.Moment, h *hearing) {
	if h.demanded || h.loud && j.inReserve(now) && now.Mono < h.began+reserveWait {
		return
	}
	h.demanded = true
	for _, p := range h.points {
		j.demand(now, p, h.rank, h.loud)
	}
}
