package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const maxFaultsBytes = 16 << 20

// outsideFault is a Fault by the wall clock.
type outsideFault struct {
	Began time.Time `json:"began"`
	Done  time.Time `json:"done"`
	Fault string    `json:"fault"`
	Peers []int     `json:"peers"`
	Sides [][]int   `json:"sides"`
}

// AddFaults reads faults that something other than the lab imposed, such as a
// cut between two sites. Each is a trace's fault line, with "began" and "done"
// in RFC 3339 in place of "t".
func (h *History) AddFaults(r io.Reader) error {
	lines := json.NewDecoder(io.LimitReader(r, maxFaultsBytes))
	lines.DisallowUnknownFields()
	for n := 1; ; n++ {
		var f outsideFault
		switch err := lines.Decode(&f); {
		case errors.Is(err, io.EOF):
			return h.Validate()
		case err != nil:
			return fmt.Errorf("fault %d: %w", n, err)
		case !slices.Contains([]string{Kill, Restart, Wipe, Pause, Resume, Partition, Heal}, f.Fault):
			return fmt.Errorf("fault %d is %q; name one that a trace can have", n, f.Fault)
		case f.Began.IsZero() || f.Done.Before(f.Began):
			return fmt.Errorf(`fault %d needs "began", and a "done" that is no earlier`, n)
		}
		zero := h.Header.Zero
		h.Faults = append(h.Faults, Fault{f.Began.Sub(zero), f.Done.Sub(zero), f.Fault, f.Peers, f.Sides})
	}
}
