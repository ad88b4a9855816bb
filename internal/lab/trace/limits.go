package trace

import (
	"errors"
	"fmt"
)

// Limit is the value of Line.Fault that replaces the limits of the named peers,
// and of the machines that they are on. Without Line.Limits it lifts them.
// Only the simulator can impose it, so it is not among Faults.
const Limit = "limit"

// Limits describes simulated hardware. Zero means no limit. If Cores and Speed
// are both zero, computing takes no time.
type Limits struct {
	Cores       int     `json:"cores,omitempty"`       // Of a machine. A node uses one at a time.
	Speed       float64 `json:"speed,omitempty"`       // Of a core, where 1 is the simulator's price list.
	SyncsPerS   float64 `json:"syncs_per_s,omitempty"` // Of a machine's disk, as is DiskMiBPerS.
	DiskMiBPerS float64 `json:"disk_mib_s,omitempty"`
	MbitPerS    float64 `json:"mbit_s,omitempty"` // Of a node, each way.
}

// Validate says what is wrong with the limits, if anything.
func (l Limits) Validate() error {
	const least, most = 0.001, 1e6
	for _, value := range []float64{float64(l.Cores), l.Speed, l.SyncsPerS, l.DiskMiBPerS, l.MbitPerS} {
		inRange := least <= value && value <= most
		if value != 0 && !inRange {
			return fmt.Errorf(`"limits" has the value %v; each must be 0, for no limit, or from %v to %.0f`, value, least, most)
		}
	}
	return nil
}

func (v *validator) checkLimit(l Line) error {
	if l.Sides != nil {
		return errors.New(`a limit takes no "sides"`)
	}
	if err := l.Limits.Validate(); err != nil {
		return err
	}
	return requiredPeers("peers", l.Peers, v.nodes)
}
