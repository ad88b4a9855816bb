package trace

import (
	"cmp"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
)

// Genesis returns the parameters that the header asks for.
func (h Header) Genesis(start time.Time) *genesis.Genesis {
	g := genesis.Defaults(h.Nodes, h.Popular, h.Rare)
	g.Start, g.Epoch = start, h.EpochLength()
	g.Hops, g.Sample, g.Panels = cmp.Or(h.Hops, g.Hops), cmp.Or(h.Sample, g.Sample), cmp.Or(h.Panels, g.Panels)
	g.Links = cmp.Or(h.Links, g.Links)
	if len(h.Schemes) > 0 {
		g.Schemes = h.Schemes
	}
	return g
}
