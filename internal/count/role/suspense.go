package role

import "time"

// suspense follows a wide cut that links outlast. What is sent into one is held up and not lost,
// so sending it again or another way would only make work for the moment when the cut ends.
type suspense struct {
	from, last time.Duration // last is 0 if there has been none, or the links did not outlast it
	spent      time.Duration // in suspense, and forgiven at half speed
}

// watchLinks starts or prolongs a suspense. Silent liars cannot bring one on by themselves, as the jury
// must have stalled too. Short epochs have no time for one.
func (k *Kit) watchLinks(elapsed time.Duration, neighbours int) {
	s, now, allowed := &k.suspense, k.Now.Mono, longestTear
	if k.Suspended() {
		s.spent += elapsed
	} else { // A link that came up after the cut began has lost what was sent before.
		s.from, s.spent, allowed = now-stallAfter, max(0, s.spent-elapsed/2), longestTear/3
	}
	switch {
	case !most(k.Office.Lasting(s.from), neighbours):
		s.last = 0
	case s.spent >= allowed || k.Hurried():
	case !most(k.Office.Pulsing(), neighbours) && (k.Stalled() || now-k.ResumedAt <= stallAfter):
		s.last = now
	}
}

// Suspended says whether the peer is in such a cut, or just out of one.
func (k *Kit) Suspended() bool { return k.HeldUp(mendFor) }

// HeldUp says whether an answer that takes so long may still be on its way, for having waited out such a cut.
func (k *Kit) HeldUp(timeout time.Duration) bool {
	return k.suspense.last != 0 && k.Now.Mono < k.suspense.last+timeout
}
