package juror

// Liars who hold a real item too can prove it in their own names, with as high a count or a higher. If those are loud,
// the item would wait with the junk, and hold no checkpoint up. So a case keeps a first proof beside its highest.
//
// Only a first proof can make a juror stuck. Mates do not fetch longer ones, so liars could make
// the names in those loud at some jurors alone, and leave the others waiting for ever.

import (
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// plain says whether some holders are ordinary, and as many as a first proof has.
func (j *Juror) plain(now role.Moment, holders []roster.ID) bool {
	firsts := j.firsts.ration
	return len(holders) == j.seat.Sizes().Need && firsts.Ordinary(now.Mono, firsts.Price(now.Mono, holders))
}

func (j *Juror) hasPlainFirst(now role.Moment, c *openCase) bool {
	return c.first != nil && !c.first.doubtful && j.plain(now, c.first.holders)
}

// isOwed says whether a case is one that every honest juror would have listed.
func (j *Juror) isOwed(now role.Moment, c *openCase) bool {
	return !c.closed && c.class == listing && !j.isSettled(c.exhibit) && j.hasPlainFirst(now, c)
}

// prefersFirst says whether an unlisted item is better proposed with the lowest count: its longer proof may be junk, or has not got it listed.
func (j *Juror) prefersFirst(now role.Moment, c *openCase) bool {
	if c.first == c.highest || !j.hasPlainFirst(now, c) {
		return false
	}
	return c.proposed > 0 || c.coveredBy != 0 || j.loudness(now, c.highest) != listing
}

// outbid says whether an unlisted item has a case that is no plain listing, or lacks a plain first proof.
func (j *Juror) outbid(now role.Moment, k key) bool {
	c := j.cases[k]
	return c != nil && c.class&recount == 0 && (c.class != listing || !j.hasPlainFirst(now, c))
}

// undercuts says whether a proof with these holders would mend that.
func (j *Juror) undercuts(now role.Moment, k key, holders []roster.ID) bool {
	return j.outbid(now, k) && j.plain(now, holders)
}

// Ordinary says whether some holders are so, both by their first proofs and by their recounts.
func (j *Juror) Ordinary(now role.Moment, holders []roster.ID) bool {
	recounts := j.recounts.ration
	return j.plain(now, holders) && recounts.Quiet(now.Mono, recounts.Price(now.Mono, holders))
}
