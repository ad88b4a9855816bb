package flow

import (
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Intake tells whether a peer keeps up with what its links bring.
// It goes by most links. The queues are fair, so what liars send makes only their own messages wait.
type Intake map[roster.ID]traffic

type traffic struct{ came, served, prompt, own int }

// Came notes a message.
func (in Intake) Came(link roster.ID) {
	t := in[link]
	t.came++
	in[link] = t
}

// Served notes that one has had its turn.
func (in Intake) Served(link roster.ID, waited time.Duration) {
	t := in[link]
	if t.served++; waited < params.LateMessage {
		t.prompt++
	}
	in[link] = t
}

// BackedUp says whether, on most links, over a third of the messages have been late or still wait.
func (in Intake) BackedUp() bool {
	late := 0
	for _, t := range in {
		if 3*t.prompt < 2*max(t.came, t.served) {
			late++
		}
	}
	return 2*late > len(in)
}

// TookOwn notes reports that a neighbour has sent of its own.
func (in Intake) TookOwn(link roster.ID, reports int) {
	t := in[link]
	t.own += reports
	in[link] = t
}

// Own returns how many those were in all, and from the neighbours that each sent over some number.
func (in Intake) Own(over float64) (all, loud int) {
	for _, t := range in {
		if all += t.own; float64(t.own) > over {
			loud += t.own
		}
	}
	return all, loud
}
