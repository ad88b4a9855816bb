package roster

import "math"

// Odds is how often the luck of the sample gets one item wrong, when a third of
// the peers lie. Where every holder reports, all are zero.
type Odds struct {
	MissPopular float64 // an item that is only just popular is not listed
	ListRare    float64 // an item that is only just rare is listed
	// ListRareWithLiars is ListRare if the same share of the liars receive the item too.
	ListRareWithLiars float64
}

// Odds returns the odds among n peers.
func (s Sizes) Odds(n int) Odds {
	honestRareHolders := max(0, ceilDiv(2*int64(n)*int64(s.RarePPM), 3*Million)-1)
	return Odds{
		MissPopular:       s.chanceMissed(s.popularHolders(n)),
		ListRare:          s.ChanceListed(honestRareHolders),
		ListRareWithLiars: s.ChanceListed(s.rareHolders(n)),
	}
}

// ChanceListed returns the chance that at least Need of that many holders report.
func (s Sizes) ChanceListed(holders int) float64 {
	return s.chanceOfReports(holders, s.Need, holders)
}

func (s Sizes) chanceMissed(holders int) float64 { return s.chanceOfReports(holders, 0, s.Need-1) }

// chanceOfReports returns the binomial chance that from least to most of the holders report.
func (s Sizes) chanceOfReports(holders, least, most int) float64 {
	if s.RatePPM >= Million {
		if least <= holders && holders <= most {
			return 1
		}
		return 0
	}
	rate, sum := share(s.RatePPM), 0.0
	for k := least; k <= min(most, holders); k++ {
		logWays := logFactorial(holders) - logFactorial(k) - logFactorial(holders-k)
		sum += math.Exp(logWays + float64(k)*math.Log(rate) + float64(holders-k)*math.Log1p(-rate))
	}
	return min(1, sum)
}

func logFactorial(n int) float64 {
	value, _ := math.Lgamma(float64(n) + 1)
	return value
}
