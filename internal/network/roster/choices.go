package roster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Choices is what the authorities say about a version's sizes. The rest follows from its length.
type Choices struct {
	Popular, Rare float64        // as for DefaultSizes
	Overrides     map[string]int // by the names of Sizes.Fields
	// Window is that of the version before. Unlike one among the Overrides, it need not fit.
	Window Window
	// Narrow says that the version before has a narrow part. That halves the work of judging among 420 to 1,800 peers. It is off because
	// an attacker then needs 63 chosen members of 1,000, and not 106. Choose narrow_size if jurors lack CPU. See journal/narrow-jury.md.
	Narrow bool
	// Lean says that the jury of the version before has a committee less than it could, as in networks from before there were narrow parts.
	Lean bool
	// Trial allows a small jury.
	Trial bool
	// LowRate samples only as many as popular items need, as releases up to 32c8f12 did.
	LowRate bool
}

// Following returns c with what a version takes from the sizes of the one before.
func (c Choices) Following(previous *Roster) Choices {
	s, n := previous.Sizes, previous.Len()
	c.Window, c.Narrow, c.Trial = s.Window, s.NarrowSize > 0, s.HasSmallJury(n)
	c.Lean = s.JurySize == SafeJury(n) && s.JurySize < DefaultSizes(n, 0, 0).JurySize
	return c
}

// Usual returns the sizes of n peers, before the Overrides.
func (c Choices) Usual(n int) Sizes {
	s := DefaultSizes(n, c.Popular, c.Rare)
	if !c.Narrow && c.Overrides["narrow_size"] == 0 {
		if s.NarrowSize = 0; c.Lean {
			s.JurySize = SafeJury(n)
		}
	}
	if c.LowRate {
		s = s.withLowRate(n)
	}
	s.Window = c.Window
	return s
}

// SizeNames returns the names of Sizes.Fields.
func SizeNames() (names []string) {
	for _, f := range new(Sizes).Fields() {
		names = append(names, f.Name)
	}
	return names
}

// Override returns c with one more size chosen.
func (c Choices) Override(name string, value int) Choices {
	overrides := map[string]int{}
	maps.Copy(overrides, c.Overrides)
	overrides[name], c.Overrides = value, overrides
	return c
}

// Sizes returns the sizes for n peers, if they are valid.
func (c Choices) Sizes(n int) (Sizes, error) {
	for _, name := range slices.Sorted(maps.Keys(c.Overrides)) {
		if !slices.Contains(SizeNames(), name) {
			return Sizes{}, fmt.Errorf("there is no size %q; choose from %s", name, strings.Join(SizeNames(), ", "))
		}
	}
	for _, share := range []float64{c.Popular, c.Rare} {
		if !(share >= 0 && share <= 1) {
			return Sizes{}, fmt.Errorf("popular and rare are shares, from 0 to 1; %v is not", share)
		}
	}
	s := c.Usual(n)
	if rate := c.Overrides["rate_ppm"]; rate > 0 && rate <= Million {
		s = s.WithRate(n, rate)
	}
	s = s.With(c.Overrides)
	if err := s.Validate(n); err != nil {
		return Sizes{}, err
	}
	if err := s.CheckWindow(n); err != nil && c.Overrides["window"] != 0 {
		return Sizes{}, err
	}
	if s.HasSmallJury(n) && !c.Trial {
		return Sizes{}, fmt.Errorf("liars could hold so small a jury by luck, and list anything; %d peers need a jury_size of %d, and a narrow_size of 0 or %d; only `init --local` takes less",
			n, min(SafeJury(n), 2*(n/3)), DefaultNarrowSize)
	}
	return s.Keeping(n, c.Popular, c.Rare), s.CheckSafe(n)
}

// Thresholds are those that the authorities have chosen. A zero follows the default.
type Thresholds struct{ PopularPPM, RarePPM uint32 }

// ThresholdsOf returns the choice that DefaultSizes makes of these shares.
func ThresholdsOf(popular, rare float64) (t Thresholds) {
	s := DefaultSizes(1, popular, rare)
	if popular != 0 {
		t.PopularPPM = uint32(s.PopularPPM)
	}
	if rare != 0 && (popular == 0 || s.RarePPM != DefaultSizes(1, popular, 0).RarePPM) {
		t.RarePPM = uint32(s.RarePPM)
	}
	return t
}

// Thresholds returns the choice behind the sizes of n peers.
func (s Sizes) Thresholds(n int) Thresholds {
	if s.Chosen != (Thresholds{}) {
		return s.Chosen
	}
	var popular, rare float64
	if s.PopularPPM != DefaultSizes(n, 0, 0).PopularPPM {
		popular = share(s.PopularPPM)
	}
	if s.RarePPM != DefaultSizes(n, popular, 0).RarePPM {
		rare = share(s.RarePPM)
	}
	return ThresholdsOf(popular, rare)
}

// Keeping returns s such that later versions can tell these thresholds from it. They must be written
// down if they happen to be the default for n peers, or if they do not suit n peers and s has others.
func (s Sizes) Keeping(n int, popular, rare float64) Sizes {
	s.Chosen = Thresholds{}
	if chosen := ThresholdsOf(popular, rare); s.Thresholds(n) != chosen {
		s.Chosen = chosen
	}
	return s
}
