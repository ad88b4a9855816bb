package pull

import (
	"time"

	"tallyfold.org/tallyfold/internal/count/role"
)

// Recovery follows a peer's fetching of what it missed while it was down or cut off.
type Recovery struct {
	done     bool
	progress time.Duration
}

// recoveryStall is for how long offers that nobody honours can hold a recovery up.
const recoveryStall = 2 * time.Second

// Done returns a recovery that has nothing to do.
func Done() Recovery { return Recovery{done: true} }

// Progress notes that something missed has come.
func (r *Recovery) Progress(now time.Duration) { r.progress = now }

// Step ends the recovery once the peer is in touch and waits for nothing, or waits in vain.
func (r *Recovery) Step(k *role.Kit, waiting func() bool) {
	switch {
	case r.done:
	case !k.InTouch:
		r.progress = k.Now.Mono
	default:
		r.done = !waiting() || k.Now.Mono-r.progress > recoveryStall
	}
}

// Finished says whether the recovery has ended.
func (r *Recovery) Finished() bool { return r.done }
