package scan

import (
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/exposition"
)

// tally is what has become of the messages since the scanner was made.
type tally struct {
	mu       sync.Mutex
	byStatus map[string]uint64
	spent    time.Duration
}

// newTally has the series that an alert uses, since Prometheus misses the first rise of one that comes late.
func newTally() *tally {
	return &tally{byStatus: map[string]uint64{client.NotPopular: 0, client.Unavailable: 0}}
}

func (t *tally) add(r *Result, began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byStatus[r.Status]++
	t.spent += time.Since(began)
}

// Describe adds the scanner's metrics.
func (s *Scanner) Describe(text *exposition.Text) {
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	text.AddEach("counter", "milter_messages_total", "By the first word of their header.", "status", s.tally.byStatus)
	text.Add("counter", "milter_scan_seconds_total", "For how long they have waited for that, in all.", s.tally.spent.Seconds())
	text.Add("gauge", "milter_late_messages", "Those that wait for the node.", s.late.len())
}
