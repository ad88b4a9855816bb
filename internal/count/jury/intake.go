package jury

import (
	"bytes"
	"slices"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxUnreadBytes bounds the urgent proofs that wait for a later tick. Past it they are read as they come, so that liars crowd none out.
const maxUnreadBytes = 2 << 20

// unread is a fair queue: each sender's proofs take turns with others', byte for byte.
type unread struct {
	waiting []deferred
	bytes   int
	turn    int               // of the last that was read
	turns   map[roster.ID]int // of each sender's last
	checks  int               // of reports that were read as they came, in this tick
}

type deferred struct {
	packed []byte
	read   func(packed []byte)
	turn   int
}

// TakeProofs takes proofs from the end of a lane.
func (e *Editor) TakeProofs(f post.Flow, w *wire.Proofs) {
	if e.Findings != nil || e.swamped(w) {
		return
	}
	if !w.Urgent && e.Panel == 0 { // A panel proposes too seldom for one editor to keep a proof to itself.
		e.offer(f, w.Proofs)
		return
	}
	e.schedule(f.Origin, w.Proofs, func(packed []byte) {
		if e.Router.Closed(f) {
			return
		}
		news, ok := e.admit(packed)
		if !ok {
			e.Router.Close(f)
		}
		if news != nil && e.Panel > 0 {
			e.shareAhead(news)
		} else if news != nil {
			e.Router.Tell(e.message(news, true), post.Now)
		}
	})
}

// TakeShared takes the urgent proofs that another editor has checked.
func (e *Editor) TakeShared(from roster.ID, w *wire.Proofs) {
	if e.Findings != nil || !e.Router.IsMate(from) || e.convicted[from] || e.swamped(w) {
		return
	}
	e.schedule(from, w.Proofs, func(packed []byte) {
		if !e.convicted[from] {
			_, ok := e.admit(packed)
			e.convicted[from] = !ok
		}
	})
}

// swamped turns proofs away unread once a jury that is behind has more than it can
// certify. Everything unlisted is then urgent, and reading it all would leave the
// desk no time to propose. Their senders try again. What a cut has held up comes only once.
func (e *Editor) swamped(w *wire.Proofs) bool {
	e.intake.PerSecond = 2 * e.Ration(e.fullBytes())
	return (e.Stalled() && !e.Suspended() || e.Strained() || e.Torn()) && !e.intake.Allow(e.Now.Mono, w.Urgent, len(w.Proofs))
}

// schedule reads proofs now, unless that has taken its share of this tick.
func (e *Editor) schedule(from roster.ID, packed []byte, read func([]byte)) {
	q, size := &e.unread, len(packed)+post.WrappingBytes
	if len(q.waiting) == 0 && !e.spent(2*q.checks) || q.bytes+size > maxUnreadBytes {
		e.meter(&q.checks, func() { read(packed) })
		return
	}
	if len(q.waiting) == 0 {
		q.turns = map[roster.ID]int{}
	}
	q.turns[from], q.bytes = max(q.turns[from], q.turn)+size, q.bytes+size
	q.waiting = append(q.waiting, deferred{bytes.Clone(packed), read, q.turns[from]}) // It is part of a frame.
}

// readOn reads a tick's share of what waits. That is apart from the juror's, or junk could keep an editor from voting.
func (e *Editor) readOn() {
	q, checks := &e.unread, 0
	slices.SortStableFunc(q.waiting, func(a, b deferred) int { return a.turn - b.turn })
	for q.checks = 0; len(q.waiting) > 0 && !e.spent(2*checks); {
		next := q.waiting[0]
		q.waiting[0], q.waiting = deferred{}, q.waiting[1:]
		q.turn, q.bytes = next.turn, q.bytes-len(next.packed)-post.WrappingBytes
		e.meter(&checks, func() { next.read(next.packed) })
	}
}
