package health

import (
	"fmt"

	"tallyfold.org/tallyfold/client"
)

func (f Facts) overload() *client.Trouble {
	s := f.Status
	if s.HeldBack == 0 && !s.Refusing {
		return nil
	}
	fix := "a burst passes by itself; if this lasts, most of the network's nodes need more CPU or bandwidth"
	why := fmt.Sprintf("the network is slow to carry them, and this node takes %g a second", s.Pace)
	if 2*s.Heard < len(s.Neighbours) {
		fix, why = "mend its links; the reports are then sent by themselves", "this node hears too few of its neighbours"
	}
	if s.Refusing {
		return finding("overload", fix, "this node refuses to count new mail, which is still delivered: %d reports are held back, since %s", s.HeldBack, why)
	}
	return finding("overload", fix, "%d reports are held back, since %s", s.HeldBack, why)
}
