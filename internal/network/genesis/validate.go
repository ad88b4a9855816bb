package genesis

import (
	"errors"
	"fmt"
	"math"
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
	return g.Policy.Validate()
}

// Validate reports the first reason why no network could have this policy.
func (p *Policy) Validate() error {
	for _, bound := range []struct {
		name             string
		value, low, high int
	}{
		{"the number of sources", len(p.Sources), 0, MaxSources},
		{"the number of authorities", len(p.Authorities), 1, MaxAuthorities},
		{"the protocol version", p.Protocol, 0, math.MaxUint16},
		{"the set of distrusted parties", int(p.Distrusts), 0, int(Anyone)},
		// Any two quorums share an authority, who signs one roster of a version.
		{"quorum", p.Quorum, len(p.Authorities)/2 + 1, len(p.Authorities)},
	} {
		if bound.value < bound.low || bound.value > bound.high {
			return fmt.Errorf("%s is %d; it must be from %d to %d", bound.name, bound.value, bound.low, bound.high)
		}
	}
	if repeats(p.Authorities) || repeats(p.ActiveSources()) || repeats(p.Schemes) {
		return errors.New("an authority, source or scheme is named twice; name each once")
	}
	return p.validateSchemes()
}

func (p *Policy) validateSchemes() error {
	if len(p.Schemes) == 0 {
		return fmt.Errorf("no scheme is accepted; choose from %q", knownSchemes)
	}
	for _, scheme := range p.Schemes {
		if !slices.Contains(knownSchemes, scheme) {
			return fmt.Errorf("unknown scheme %q; choose from %q", scheme, knownSchemes)
		}
	}
	if slices.Contains(p.Schemes, "stamp") && len(p.ActiveSources()) == 0 {
		return errors.New("the stamp scheme needs a source to sign stamps; name at least one")
	}
	if slices.Contains(p.Schemes, "stamp") && len(p.ActiveSources()) == 1 && !p.Trusts(OneSource) {
		return fmt.Errorf("a listing by stamps needs two sources, and there would be one; add another, accept only claims, or choose to trust %v", OneSource)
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
