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
)

var knownSchemes = []string{"stamp", "claim"}

// Validate reports the first reason why no network could have these parameters.
func (g *Genesis) Validate() error {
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

func repeats[T comparable](values []T) bool {
	for i, v := range values {
		if slices.Contains(values[:i], v) {
			return true
		}
	}
	return false
}
