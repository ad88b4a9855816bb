package trace

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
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
	if h.Trust == DefaultTrust {
		g.Distrusts = genesis.Anyone
	}
	return g
}

// Sizes returns those of the first roster. A custom rate brings the need and
// the sample that suit it, unless those are custom too.
func (h Header) Sizes() roster.Sizes {
	s := roster.DefaultSizes(h.Nodes, h.Popular, h.Rare)
	if rate, custom := h.CustomSizes["rate_ppm"]; custom {
		s = s.WithRate(h.Nodes, rate)
	}
	s.Paths = min(s.Paths, cmp.Or(h.CustomSizes["committee_size"], s.Paths))
	if h.Window > h.Epoch {
		s.Window.Seconds = int(math.Ceil(h.Window))
	}
	return s.With(h.CustomSizes)
}

// checkSizes checks each custom size by itself, and the window. Whether the others fit together is checked when a network is founded.
func (h Header) checkSizes() error {
	var names []string
	for _, f := range new(roster.Sizes).Fields() {
		if f.Name == "popular_ppm" || f.Name == "rare_ppm" || f.Name == "window" {
			continue // The header has keys of its own for these, which the checker reads.
		}
		names = append(names, f.Name)
		if value, custom := h.CustomSizes[f.Name]; custom && (value < f.Low || value > f.High) {
			return fmt.Errorf("the size %q is %d; it must be from %d to %d", f.Name, value, f.Low, f.High)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(h.CustomSizes)) {
		if err := oneOf("sizes", name, names); err != nil {
			return err
		}
	}
	return h.Sizes().CheckWindow(h.Nodes)
}
