package roster_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/network/roster"
)

func TestDefaultSizes(t *testing.T) {
	for n, want := range map[int]string{
		5:       "committee 5, hops 1, paths 5, 1 of 5, rate 1000000, need 4, sample 5, threshold 4",
		1000:    "committee 21, hops 1, paths 12, 1 of 201, rate 1000000, need 4, sample 1000, threshold 4",
		10_000:  "committee 28, hops 2, paths 12, 3 of 249, rate 1000000, need 31, sample 384, threshold 31",
		100_000: "committee 35, hops 3, paths 16, 6 of 318, rate 500000, need 128, sample 384, threshold 256",
		400_000: "committee 40, hops 3, paths 16, 8 of 360, rate 200000, need 206, sample 384, threshold 1030",
	} {
		s := roster.DefaultSizes(n, 0, 0)
		got := fmt.Sprintf("committee %d, hops %d, paths %d, %d of %d, rate %d, need %d, sample %d, threshold %d",
			s.CommitteeSize, s.Hops, s.Paths, s.Juries, s.JurySize, s.RatePPM, s.Need, s.Sample, s.Threshold())
		if got != want {
			t.Errorf("%d peers:\n got %s\nwant %s", n, got, want)
		}
	}
}

func TestDefaultsAreSoundAtEverySize(t *testing.T) {
	for n := 5; n <= 1_000_000; n += 1 + n/200 {
		for _, popular := range []float64{0, min(1, max(0.3, 5/float64(n))), 1} {
			if popular != 0 && n > 10_000 {
				continue
			}
			s := roster.DefaultSizes(n, popular, 0)
			odds := s.Odds(n)
			if err := s.Validate(n); err != nil || odds.MissPopular > 1e-5 || odds.ListRare > 1e-15 || odds.ListRareWithLiars > 1e-3 {
				t.Fatalf("%d peers: %+v: %+v: %v", n, s, odds, err)
			}
			if s.Juries > 1 && 4*s.Juries*s.JurySize > n {
				t.Fatalf("%d peers have %d juries of %d", n, s.Juries, s.JurySize)
			}
			if popular == 0 && n <= 1000 && (s.Threshold() != 4 || odds != roster.Odds{}) {
				t.Fatalf("%d peers: threshold %d, %+v", n, s.Threshold(), odds)
			}
		}
	}
}

func TestHighThresholdsMakeASmallNetworkSample(t *testing.T) {
	small, large := roster.DefaultSizes(1000, 0.5, 0), roster.DefaultSizes(100_000, 0, 0)
	if small.RatePPM != large.RatePPM || small.Need != large.Need || small.Sample != large.Sample {
		t.Errorf("as many holders gave %+v and %+v", small, large)
	}
	fifth := roster.DefaultSizes(1000, 1, 0.2).WithRate(1000, 200_000)
	if err := fifth.Validate(1000); err != nil || fifth.Odds(1000).MissPopular > 1e-5 {
		t.Errorf("%+v: %v", fifth, err)
	}
}

func TestThePublishedOdds(t *testing.T) {
	s := roster.DefaultSizes(400_000, 0, 0)
	odds := s.Odds(400_000)
	got := fmt.Sprintf("%.0e %.0e %.0e %.0e %.1f", odds.MissPopular, 1-s.ChanceListed(1468), odds.ListRare, odds.ListRareWithLiars, s.ChanceListed(1030))
	if want := "8e-06 1e-09 3e-23 5e-05 0.5"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestChanceListedAgreesWithDrawingTickets(t *testing.T) {
	const holders, trials = 980, 4000
	s, random, listed := roster.DefaultSizes(400_000, 0, 0), rand.New(rand.NewPCG(1, 2)), 0.0
	for range trials {
		reports := 0
		for range holders {
			if random.IntN(roster.Million) < s.RatePPM {
				reports++
			}
		}
		if reports >= s.Need {
			listed++
		}
	}
	if gap := listed/trials - s.ChanceListed(holders); gap < -0.02 || gap > 0.02 {
		t.Errorf("%v were listed, against odds of %v", listed/trials, s.ChanceListed(holders))
	}
}

func TestValidateRefuses(t *testing.T) {
	for want, change := range map[string]func(*roster.Sizes){
		"one report":    func(s *roster.Sizes) { *s = roster.DefaultSizes(100, 0.01, 0) },
		"lower it":      func(s *roster.Sizes) { s.RarePPM = 40_000 },
		"lower need":    func(s *roster.Sizes) { s.Need++ },
		"only 4;":       func(s *roster.Sizes) { s.RatePPM-- },
		"raise sample":  func(s *roster.Sizes) { s.Sample = 3 },
		"a committee":   func(s *roster.Sizes) { s.CommitteeSize = 101 },
		"the juries":    func(s *roster.Sizes) { s.Juries = 2 },
		"rate_ppm is 0": func(s *roster.Sizes) { s.RatePPM = 0 },
	} {
		s := roster.DefaultSizes(100, 0, 0)
		change(&s)
		if err := s.Validate(100); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Whoever knocks out half of a jury, and of its stand-by if it has one, stops its listings.
func TestWithNoStandByHalfOfAJuryIsMoreThanPromiseOneAllows(t *testing.T) {
	for n := 5; n <= 500; n++ {
		s := roster.DefaultSizes(n, 0, 0)
		committees := n / s.CommitteeSize
		least := n / committees
		if standBy := 2*((s.JurySize+least-1)/least) <= committees; !standBy && 100*((s.JurySize+1)/2) <= 38*n {
			t.Errorf("%d peers have a jury of %d", n, s.JurySize)
		}
	}
}

func TestARateThatIsTooLowIsNotBlamedOnTheShare(t *testing.T) {
	for _, n := range []int{4, 10} {
		if err := roster.DefaultSizes(n, 0, 0).WithRate(n, 900_000).Validate(n); err == nil || !strings.Contains(err.Error(), "raise rate_ppm") {
			t.Error(err)
		}
	}
}

// chanceOfLiars returns the chance that a lying third of n peers has at least so many of those drawn.
func chanceOfLiars(least, drawn, n int) (chance float64) {
	logChoose := func(n, k int) float64 {
		all, _ := math.Lgamma(float64(n + 1))
		in, _ := math.Lgamma(float64(k + 1))
		out, _ := math.Lgamma(float64(n - k + 1))
		return all - in - out
	}
	for liars := least; liars <= min(drawn, n/3); liars++ {
		chance += math.Exp(logChoose(n/3, liars) + logChoose(n-n/3, drawn-liars) - logChoose(n, drawn))
	}
	return chance
}

func TestANarrowPartMakesAJuryNoEasierToHold(t *testing.T) {
	narrow := 0
	for n := 5; n <= 3000; n++ {
		s := roster.DefaultSizes(n, 0, 0)
		if s.NarrowSize == 0 {
			continue
		}
		narrow++
		committee := float64(n) / float64(n/s.CommitteeSize)
		filled := func(size int) int { return int(math.Round(math.Ceil(float64(size)/committee) * committee)) }
		plain, whole, part := filled(roster.SafeJury(n)), filled(s.JurySize), filled(s.NarrowSize)
		without, with := chanceOfLiars(plain/2+1, plain, n), chanceOfLiars(whole/2+1, whole, n)+chanceOfLiars((3*part+4)/5, part, n)
		if with > without {
			t.Errorf("among %d peers the odds are %.1e with %d of %d, and %.1e with %d alone", n, with, part, whole, without, plain)
		}
	}
	if narrow < 1000 {
		t.Errorf("only %d sizes have a narrow part", narrow)
	}
}

func TestAJuryOfAChosenSizeHasNoNarrowPartUnasked(t *testing.T) {
	choices := roster.Choices{}.Override("jury_size", 240)
	for _, want := range []int{0, 120} {
		if s, err := choices.Sizes(1000); err != nil || s.NarrowSize != want {
			t.Errorf("%v: narrow_size is %d: %v", choices.Overrides, s.NarrowSize, err)
		}
		choices = choices.Override("narrow_size", 120)
	}
}
