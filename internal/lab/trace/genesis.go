package trace

import (
	"cmp"
	"time"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Genesis returns the parameters that the header asks for.
func (h Header) Genesis(start time.Time) *genesis.Genesis {
	g := genesis.Defaults()
	g.Start, g.Epoch, g.Schemes = start, h.EpochLength(), []string{"stamp"}
	if len(h.Schemes) > 0 {
		g.Schemes = h.Schemes
	}
	return g
}

// Sizes returns those of the first roster.
func (h Header) Sizes() roster.Sizes {
	s := roster.DefaultSizes(h.Nodes, h.Popular, h.Rare)
	s.Hops, s.Links = cmp.Or(h.Hops, s.Hops), cmp.Or(h.Links, s.Links)
	s.Sample = max(s.Need, cmp.Or(h.Sample, s.Sample))
	return s
}
