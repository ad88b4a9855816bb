package roster

// A longer window must bring back no report that had expired. So a version names the shorter ones before it.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// maxOutgrown bounds how many a version names. The oldest go first.
const maxOutgrown = 8

// An Outgrown window is one that a longer has replaced. Nodes take the authorities' word for those.
type Outgrown struct {
	Seconds uint32
	// Until is as in a FormerKey.
	Until uint64
}

// FirstDate returns the first epoch whose reports can count under this version.
func (r *Roster) FirstDate(epoch time.Duration) uint64 {
	first := r.FromEpoch - min(r.FromEpoch, r.WindowEpochs(epoch))
	for _, o := range r.Outgrown {
		until := cmp.Or(o.Until, r.FromEpoch)
		first = max(first, until-min(until, epochsIn(time.Duration(o.Seconds)*time.Second, epoch)))
	}
	return max(1, first)
}

// outgrownAfter returns those of the version after r, which has these sizes.
func (r *Roster) outgrownAfter(sizes Sizes) (outgrown []Outgrown) {
	if sizes.Window.Seconds == 0 {
		return nil
	}
	for _, o := range r.Outgrown {
		outgrown = append(outgrown, Outgrown{o.Seconds, cmp.Or(o.Until, r.FromEpoch)})
	}
	if was := r.Sizes.Window.Chosen(); sizes.Window.Chosen() > was {
		last := Outgrown{Seconds: uint32(was / time.Second)}
		saysLess := func(earlier Outgrown) bool { return earlier.Seconds >= last.Seconds }
		outgrown = append(slices.DeleteFunc(outgrown, saysLess), last)
	}
	return outgrown[max(0, len(outgrown)-maxOutgrown):]
}

func appendOutgrown(b []byte, outgrown []Outgrown) []byte {
	b = append(b, byte(len(outgrown)))
	for _, o := range outgrown {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, o.Seconds), o.Until)
	}
	return b
}

func (r *Roster) readOutgrown(in *reader) error {
	n := in.number(1)
	if n == 0 || n > maxOutgrown {
		return fmt.Errorf("it names %d outgrown windows, and must name from 1 to %d", n, maxOutgrown)
	}
	for range n {
		r.Outgrown = append(r.Outgrown, Outgrown{uint32(in.number(4)), in.number(8)})
	}
	return nil
}
