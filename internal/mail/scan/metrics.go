package scan

import (
	"log/slog"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/exposition"
)

// tally is what has become of the messages since the scanner was made.
type tally struct {
	mu       sync.Mutex
	byStatus map[string]uint64
	skipped  map[string]uint64
	spent    time.Duration
}

// newTally has the series that an alert uses, since Prometheus misses the first rise of one that comes late.
func newTally() *tally {
	return &tally{byStatus: map[string]uint64{client.NotPopular: 0, client.Unavailable: 0}, skipped: map[string]uint64{string(Own): 0, string(Passed): 0}}
}

func (t *tally) add(r *Result, began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byStatus[r.Status]++
	t.spent += time.Since(began)
}

// Exemption is why a message is not judged.
type Exemption string

// The exemptions.
const (
	Own    Exemption = "own"    // An authenticated or local user has sent it.
	Passed Exemption = "passed" // The site has accepted it before.
)

// Skip logs and counts a message that is not judged, so that it shows if strangers' mail is taken for such.
func (s *Scanner) Skip(log *slog.Logger, why Exemption, client string) {
	log.Info("message not judged", "reason", why, "client", client)
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	s.tally.skipped[string(why)]++
}

// Describe adds the scanner's metrics.
func (s *Scanner) Describe(text *exposition.Text) {
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	text.AddEach("counter", "milter_messages_total", "By the first word of their header.", "status", s.tally.byStatus)
	text.AddEach("counter", "milter_skipped_total", "Messages that were not judged: users' own, and those that had passed before.", "reason", s.tally.skipped)
	text.Add("counter", "milter_scan_seconds_total", "For how long they have waited for that, in all.", s.tally.spent.Seconds())
	text.Add("gauge", "milter_late_messages", "Those that wait for the node.", s.late.len())
}
