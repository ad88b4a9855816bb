package pull

import "time"

// Recovery follows a peer's fetching of what it missed while it was down or cut off.
type Recovery struct {
	done            bool
	began, progress time.Duration
}

const (
	// recoveryStall is for how long offers that nobody honours can hold a recovery up.
	recoveryStall = 2 * time.Second
	// recoveryLimit is for how long any can, since one liar can always have a little more.
	// After that only what most neighbours offer is waited for: see Queue.Lacks.
	recoveryLimit = 5 * time.Second
)

// Begin returns a recovery that starts now.
func Begin(now time.Duration) Recovery { return Recovery{began: now, progress: now} }

// Done returns a recovery that has nothing to do.
func Done() Recovery { return Recovery{done: true} }

// Progress notes that something missed has come.
func (r *Recovery) Progress(now time.Duration) { r.progress = now }

// Step ends the recovery once the peer is in touch and waits for nothing, or waits in vain.
func (r *Recovery) Step(now time.Duration, inTouch bool, waiting func() bool) {
	switch {
	case r.done:
	case !inTouch:
		*r = Begin(now)
	default:
		r.done = !waiting() || now-r.progress > recoveryStall || now-r.began > recoveryLimit
	}
}

// Finished says whether the recovery has ended.
func (r *Recovery) Finished() bool { return r.done }
