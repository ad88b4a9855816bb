package genesis

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits on the parameters.
const (
	MaxAuthorities = 64
	MaxSources     = 255
	MaxJurySize    = 1024
	maxPanels      = 256
	maxHops        = 6
	// A committee can be nearly twice its least size, and a tally keeps a seat in a byte.
	maxCommitteeSize = 127
)

var knownSchemes = []string{"stamp", "claim", "dkim"}

// Validate reports the first reason why a network of n peers could not keep its
// promises with these parameters.
func (g *Genesis) Validate(n int) error {
	if err := g.validateForm(); err != nil {
		return err
	}
	if n < g.CommitteeSize {
		return fmt.Errorf("%d peers cannot fill a committee of %d: enrol more peers", n, g.CommitteeSize)
	}
	return g.validateSeparation(n)
}

// validateSeparation follows section 3 of the design: a rare item stays under the
// threshold even if the liars, a third, are delivered twice their share of it.
func (g *Genesis) validateSeparation(n int) error {
	t := g.Threshold(n)
	if t < 2 {
		return fmt.Errorf("cannot separate popular from rare: among %d peers, popular = %g would list an item with one holder; raise it to %.3g or more",
			n, share(g.PopularPPM), 5/float64(n))
	}
	if g.RarePPM >= g.PopularPPM || 4*int64(n)*int64(g.RarePPM) > 3*million*int64(t) {
		return fmt.Errorf("cannot separate popular from rare: among %d peers a listing takes %d holders, which an item under rare = %g can have; lower it to %.3g or less",
			n, t, share(g.RarePPM), 0.4*share(g.PopularPPM))
	}
	return nil
}

// validateForm checks all that does not depend on the number of peers.
func (g *Genesis) validateForm() error {
	if year := g.Start.Year(); year < 1970 || year > 2200 {
		return fmt.Errorf("start is in the year %d; it must be from 1970 to 2200", year)
	}
	if g.Epoch < time.Second || g.Epoch > 24*time.Hour {
		return fmt.Errorf("epoch is %v; it must be from 1s to 24h", g.Epoch)
	}
	for _, p := range []struct {
		name             string
		value, low, high int
	}{
		{"popular_ppm", g.PopularPPM, 1, million},
		{"rare_ppm", g.RarePPM, 0, million},
		{"hold", g.Hold, 2, 3},
		{"retain", g.Retain, 1, 1000},
		{"committee_size", g.CommitteeSize, 1, maxCommitteeSize},
		{"hops", g.Hops, 1, maxHops},
		{"links", g.Links, 1, 1024},
		{"jury_size", g.JurySize, 1, MaxJurySize},
		{"panels", g.Panels, 0, maxPanels},
		{"sample", g.Sample, 1, 1 << 16},
		{"the number of sources", len(g.Sources), 0, MaxSources},
		{"the number of authorities", len(g.Authorities), 1, MaxAuthorities},
		// Any two quorums share an authority, who signs one roster of a version.
		{"quorum", g.Quorum, len(g.Authorities)/2 + 1, len(g.Authorities)},
	} {
		if p.value < p.low || p.value > p.high {
			return fmt.Errorf("%s is %d; it must be from %d to %d", p.name, p.value, p.low, p.high)
		}
	}
	if repeats(g.Authorities) || repeats(g.Sources) || repeats(g.Schemes) {
		return errors.New("an authority, source or scheme is named twice; name each once")
	}
	return g.validateSchemes()
}

func (g *Genesis) validateSchemes() error {
	if len(g.Schemes) == 0 {
		return fmt.Errorf("no scheme is accepted; choose from %q", knownSchemes)
	}
	for _, scheme := range g.Schemes {
		if !slices.Contains(knownSchemes, scheme) {
			return fmt.Errorf("unknown scheme %q; choose from %q", scheme, knownSchemes)
		}
	}
	if slices.Contains(g.Schemes, "stamp") && len(g.Sources) == 0 {
		return errors.New("the stamp scheme needs a source to sign stamps; name at least one")
	}
	return nil
}

func share(ppm int) float64 { return float64(ppm) / million }

func repeats[T comparable](values []T) bool {
	for i, v := range values {
		if slices.Contains(values[:i], v) {
			return true
		}
	}
	return false
}
