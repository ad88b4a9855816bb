package ambush

import (
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// A careful operator restarts one node, waits until it gives every answer again, and goes on to the next. One of five is away.
func TestRestartsThatEachAwaitTheLastAreNoOutage(t *testing.T) {
	for ms := 0; ms < 2000; ms += 250 {
		t.Run("", func(t *testing.T) {
			w := newTown(t, 5, time.Minute)
			up, rare := w.Roster.IDs()[1:], w.claimAt(0)
			denying := func() bool { return !w.someSay("stale", rare, up) }
			w.kill(0)
			w.run(10*time.Second + time.Duration(ms)*time.Millisecond)
			for _, id := range up {
				w.restart(id)
				w.await("all to deny again", 20*time.Second, denying)
			}
			w.run(10 * time.Second)
			w.await("all to deny in the end", 20*time.Second, denying)
		})
	}
}

// Nobody has restarted, and all who could make a majority without the rest are there again. One of five is away.
// They would see the same if a roster version had dropped them meanwhile, and that one had gone on with newcomers. No authority answers.
func TestALongCutEndsWithItsHeal(t *testing.T) {
	if knownbug.Open(t, "A60", `waited 20s for denials`) {
		return
	}
	w := newTown(t, 5, 20*time.Second)
	up, rare := w.Roster.IDs()[1:], w.claimAt(0)
	w.kill(0)
	w.parted = func(a, b roster.ID) bool { return a%2 != b%2 }
	w.relink()
	w.run(70 * time.Second)
	w.parted = nil
	w.relink()
	w.await("denials", 20*time.Second, func() bool { return !w.someSay("stale", rare, up) })
}

func TestClocksThatAreSetAreNoOutage(t *testing.T) {
	w := emptyTown(t, 5, time.Minute)
	up, rare := w.Roster.IDs()[1:], w.claimAt(0)
	w.peers[1].ahead, w.peers[2].ahead = -2*time.Second, -2*time.Second
	w.restart(up...)
	w.run(20 * time.Second)
	w.peers[1].ahead, w.peers[2].ahead = time.Second, time.Second
	w.run(10 * time.Second)
	w.await("denials", 20*time.Second, func() bool { return !w.someSay("stale", rare, up) })
}
