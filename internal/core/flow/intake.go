package flow

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
)

// Intake is what a peer's links have brought in one turn.
type Intake map[roster.ID]traffic

type traffic struct {
	served int
	waited time.Duration
}

// Served notes that a message has had its turn.
func (in Intake) Served(link roster.ID, waited time.Duration) {
	t := in[link]
	in[link] = traffic{t.served + 1, t.waited + waited}
}

// Wait returns the mean wait on the median link, of at least so many: on a quiet network only liars' bring anything.
// The queues are fair, so what liars send makes only their own messages wait.
func (in Intake) Wait(links int) time.Duration {
	means := make([]time.Duration, max(0, links-len(in)), max(links, len(in)))
	for _, t := range in {
		means = append(means, t.waited/time.Duration(max(1, t.served)))
	}
	slices.Sort(means)
	return means[(len(means)-1)/2]
}
