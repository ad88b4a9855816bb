package tick

import "time"

// shortestTurn is how long a tick works before it looks for waiting clients.
const shortestTurn = 400 * time.Microsecond

// A Turn lets a long tick share its thread with clients. It is for one goroutine.
type Turn struct{ ends time.Time }

// Begin starts a turn.
func (t *Turn) Begin() { t.ends = time.Now().Add(shortestTurn) }

// Offer lets clients be served, if the turn is over. The next one lasts at
// least as long as they took, so that they cannot starve the tick.
func (t *Turn) Offer() {
	if left := time.Now(); left.After(t.ends) {
		stepAside()
		back := time.Now()
		t.ends = back.Add(max(shortestTurn, back.Sub(left)))
	}
}
