package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A peer ticks twice a second, so it checks certificates together. A liar sends it a forgery, and a true update with a false
// certificate. Right behind those come the true copy and two more, which nobody will send again.
func TestAFalseCertificateAmongTrueOnesListsNothingAndHidesNothing(t *testing.T) {
	a := newArena(t, 34, time.Minute)
	slow := a.honest[0]
	crawl := func(ticks int) {
		for range ticks {
			a.tick()
			a.peers[slow].paused = true
			a.run(450 * time.Millisecond)
			a.peers[slow].paused = false
		}
	}
	crawl(8)
	a.mute(slow)
	var updates []rules.Update
	for range 4 {
		updates = append(updates, a.Update(a.Proposal(a.wall(), rules.Entry{Item: a.item(evidence.Stamp), CountedIn: 1, Count: 4})).Update())
	}
	for _, u := range updates[:2] {
		u.Signature = updates[3].Signature
		a.say(a.liars[0], u.Message(), slow)
	}
	for _, u := range updates[1:] {
		a.say(a.honest[1], u.Message(), slow)
	}
	crawl(4)
	for i, u := range updates {
		if _, listed := a.peers[slow].List().Lookup(u.Entries[0].Item); listed != (i > 0) {
			t.Errorf("update %d is listed: %v", i, listed)
		}
	}
}
