package check

import (
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// Attack is how hard the liars on real machines worked while the trace played. Rates are those of the mean liar. It judges nothing.
type Attack struct {
	TicksPerS float64 `json:"ticks_per_s"`
	// LateMS is how long after it was due the mean tick began.
	LateMS float64 `json:"late_ms"`
	// Sent is what went to honest neighbours, by kind of message.
	Sent map[string]Rate `json:"sent"`
}

// Rate is messages and their bytes, a second.
type Rate struct {
	PerS   float64 `json:"per_s"`
	KBPerS float64 `json:"kb_s"`
}

// attack returns nil if no liar was measured.
func (r *run) attack() *Attack {
	sum, spans := history.Deeds{Sent: map[string]history.Traffic{}}, map[int]Time{}
	for _, e := range r.Efforts {
		if e.At > Time(r.Header.Epochs)*r.Header.Epoch {
			continue
		}
		spans[e.Machine] = max(spans[e.Machine], e.At)
		sum.Ticks, sum.Late = sum.Ticks+e.Deeds.Ticks, sum.Late+e.Deeds.Late
		for kind, t := range e.Deeds.Sent {
			sum.Sent[kind] = history.Traffic{Messages: sum.Sent[kind].Messages + t.Messages, Bytes: sum.Sent[kind].Bytes + t.Bytes}
		}
	}
	if sum.Ticks == 0 {
		return nil
	}
	var seconds float64
	for _, liar := range r.Header.Liars {
		seconds += spans[liar%max(1, r.Header.Machines)].Seconds()
	}
	a := &Attack{
		TicksPerS: ratio(float64(sum.Ticks), seconds), Sent: map[string]Rate{},
		LateMS: ratio(float64(sum.Late)/float64(time.Millisecond), float64(sum.Ticks)),
	}
	for kind, t := range sum.Sent {
		a.Sent[kind] = Rate{ratio(float64(t.Messages), seconds), ratio(float64(t.Bytes)/1000, seconds)}
	}
	return a
}
