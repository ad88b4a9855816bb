package link

import (
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// crossings has when the handshakes that are under way began. Both ends of a link dial, and on a busy machine their dials cross.
// An end begins no handshake while its neighbour's is under way, and if both have begun, the lower id refuses the other's.
type crossings struct{ began sync.Map }

type crossing struct {
	with     roster.ID
	outgoing bool
}

func (cs *crossings) begin(c crossing) (end func()) {
	now := time.Now()
	cs.began.Store(c, now)
	return func() { cs.began.CompareAndDelete(c, now) }
}

// underWay leaves out a handshake that has lasted so long that a cut may have caught it.
func (cs *crossings) underWay(c crossing) bool {
	began, ok := cs.began.Load(c)
	return ok && time.Since(began.(time.Time)) < silenceTimeout
}
