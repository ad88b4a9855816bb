package jury

import (
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxUnreadBytes bounds the urgent proofs that wait for a later tick. Past it they are read as they come, so that liars crowd none out.
const maxUnreadBytes = 2 << 20

type unread struct {
	bytes int
	read  func()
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
	e.schedule(len(w.Proofs), func() {
		if e.Router.Closed(f) {
			return
		}
		news, ok := e.admit(w.Proofs)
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
	e.schedule(len(w.Proofs), func() {
		if !e.convicted[from] {
			_, ok := e.admit(w.Proofs)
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

// schedule reads proofs now, unless that has already taken its half of the tick.
func (e *Editor) schedule(bytes int, read func()) {
	if len(e.unread) == 0 && !e.spent(tickChecks/2) || e.unreadBytes+bytes > maxUnreadBytes {
		read()
		return
	}
	bytes += post.WrappingBytes
	e.unread, e.unreadBytes = append(e.unread, unread{bytes, read}), e.unreadBytes+bytes
}

func (e *Editor) readOn() {
	for len(e.unread) > 0 && !e.spent(tickChecks/2) {
		next := e.unread[0]
		e.unread[0], e.unread, e.unreadBytes = unread{}, e.unread[1:], e.unreadBytes-next.bytes
		next.read()
	}
}
