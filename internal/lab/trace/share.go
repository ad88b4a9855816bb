package trace

import (
	"fmt"
	"slices"
)

// Share is one machine's part of a network across machines: the peers whose number leaves Machine when divided by Of.
type Share struct {
	Machine int `json:"machine"`
	Of      int `json:"of"`
}

// ParseShare reads one that is spelt as "3/8".
func ParseShare(text string) (s Share, err error) {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Machine, &s.Of); err != nil || !s.valid() {
		return s, fmt.Errorf("the share is %q; give a machine's index, from 0, and the number of machines, as in 3/8", text)
	}
	return s, nil
}

func (s Share) valid() bool { return 0 <= s.Machine && s.Machine < s.Of }

// Part returns what the machine needs of a line, and whether it needs any. It needs no other's mail, and not
// to know who else buries an item: those two are nearly all of a trace. The zero Share needs everything.
func (s Share) Part(l Line) (_ Line, needed bool) {
	switch {
	case s.Of == 0:
	case l.Deliver != "":
		l.To = s.own(l.To)
		return l, len(l.To) > 0
	case l.Attack == Bury:
		l.By = s.own(l.By)
		return l, len(l.By) > 0
	}
	return l, true
}

func (s Share) own(peers []int) (own []int) {
	for _, peer := range peers {
		if peer%s.Of == s.Machine {
			own = append(own, peer)
		}
	}
	return slices.Clip(own)
}

// Serves returns an error unless the trace has all that a share needs. The zero Share asks for a whole trace.
func (h Header) Serves(s Share) error {
	if h.Share != (Share{}) && h.Share != s {
		return fmt.Errorf("this trace has only the share %d/%d; it is for that --host-index, among so many --hosts", h.Share.Machine, h.Share.Of)
	}
	return nil
}
