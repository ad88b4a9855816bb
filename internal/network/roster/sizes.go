package roster

import (
	"fmt"
	"math"
)

// Million is the whole, in the parts per million (PPM) that shares are given in.
const Million = 1_000_000

// Limits on Sizes.
const (
	MaxJurySize = 1024
	// MaxCommitteeSize lets a seat fit in a byte, though a committee can be nearly twice its least size.
	MaxCommitteeSize = 127
	maxHops          = 6
	maxJuries        = 64
	maxSample        = 1 << 16
)

// DefaultNarrowSize is about the least at which a lying third holds a narrow part more seldom than a jury of 180.
const DefaultNarrowSize = 100

// What DefaultSizes aims at.
const (
	// linkBudget is the most links that the number of hops leads to.
	linkBudget = 110
	// defaultLinks leaves under one peer in a hundred with liars, or peers that are down, for most of its neighbours.
	defaultLinks = 64
	// missOdds is the greatest chance that too few holders of a popular item are sampled.
	missOdds = 1e-5
	// rareOdds and rareWithLiarsOdds are the greatest chances that too many of a rare one are: see Odds.
	rareOdds, rareWithLiarsOdds = 1e-20, 1e-4
	// sampleSize reports put an estimated count within 25% in all but 3 cases in 100,000.
	sampleSize = 384
	// exactUpTo is the most peers among whom a proof may hold a report from each.
	exactUpTo = 1024
)

// Sizes is every number in the protocol that depends on how many peers there are.
// Each roster version has its own. A holder of an item is a peer that received it.
type Sizes struct {
	PopularPPM int // share of honest peers from which an item must be listed
	RarePPM    int // share below which it must not be

	CommitteeSize int // least members of a committee
	Hops          int // most steps of a path from one committee to another
	Links         int // least links of a peer, where there are that many peers
	Paths         int // paths that a report's first try takes

	JurySize int // members of a jury
	Juries   int // juries in an epoch
	// NarrowSize is the members of a jury's narrow part, which can certify by itself; or 0 for none.
	NarrowSize int

	RatePPM int // share of holders that report
	Need    int // reports that a listing takes
	Sample  int // most reports in a proof

	PlannedListings int // first listings a second, in the whole network
	PlannedMail     int // fingerprints a second, at the mean peer

	Window Window

	// Chosen has the authorities' thresholds where the sizes above do not show them: see Keeping.
	Chosen Thresholds
}

// SizeField is one of the Sizes, with its name in commands and its bounds.
type SizeField struct {
	Name      string
	Value     *int
	Low, High int
}

// Fields returns the sizes.
func (s *Sizes) Fields() []SizeField {
	return append(append(s.fixedFields(), SizeField{"narrow_size", &s.NarrowSize, 0, MaxJurySize}), s.Window.fields()...)
}

// fixedFields returns those that every version has, in the order of their encoding.
func (s *Sizes) fixedFields() []SizeField {
	return []SizeField{
		{"popular_ppm", &s.PopularPPM, 1, Million},
		{"rare_ppm", &s.RarePPM, 0, Million},
		{"committee_size", &s.CommitteeSize, 1, MaxCommitteeSize},
		{"hops", &s.Hops, 1, maxHops},
		{"links", &s.Links, 1, 1024},
		{"paths", &s.Paths, 1, MaxCommitteeSize},
		{"jury_size", &s.JurySize, 1, MaxJurySize},
		{"juries", &s.Juries, 1, maxJuries},
		{"rate_ppm", &s.RatePPM, 1, Million},
		{"need", &s.Need, 2, maxSample},
		{"sample", &s.Sample, 2, maxSample},
		{"planned_listings", &s.PlannedListings, 1, Million},
		{"planned_mail", &s.PlannedMail, 1, Million},
	}
}

// DefaultSizes returns the sizes for n peers, where an item is popular from the
// share popular of the honest peers and rare below the share rare.
//
// A zero popular means 0.5%, or 5/n below 1,000 peers, which is as many holders
// as at 1,000. A zero rare means two fifths of popular.
//
// A jury has a narrow part wherever one fits. That suits the lab: Choices gives a network one only if it has asked.
func DefaultSizes(n int, popular, rare float64) Sizes {
	// A narrow part halves the work of judging. It is one more way for liars to win, which one more committee makes up for.
	// Where there are several juries they are too few of the peers for it to matter: see journal/narrow-jury.md.
	s := plainSizes(n, popular, rare)
	wider := s
	if wider.JurySize, wider.NarrowSize = s.JurySize+s.CommitteeSize, DefaultNarrowSize; s.Juries == 1 && wider.juriesFit(max(n, 1), 2) {
		return wider
	}
	return s
}

// plainSizes is DefaultSizes with no narrow part.
func plainSizes(n int, popular, rare float64) Sizes {
	n = max(n, 1)
	if popular == 0 {
		popular = min(1, max(0.005, 5/float64(n)))
	}
	if rare == 0 {
		rare = 0.4 * popular
	}
	const floatSlack = 1e-6
	s := Sizes{
		// Rounding down would take 5/n to a threshold of 3 for most n.
		PopularPPM:      int(math.Ceil(popular*Million - floatSlack)),
		RarePPM:         int(math.Floor(rare*Million + floatSlack)),
		CommitteeSize:   min(n, max(1, int(math.Ceil(2.1*math.Log2(float64(n)))))),
		Links:           defaultLinks,
		JurySize:        leastJury(n),
		PlannedListings: 167,
		PlannedMail:     14,
	}
	s.Hops = defaultHops(n, s.CommitteeSize)
	s.Paths = min(s.CommitteeSize, interpolate(n, point{10_000, 12}, point{100_000, 16}))
	s.Juries = interpolate(n, point{1000, 1}, point{10_000, 3}, point{100_000, 6}, point{400_000, 8})
	if !s.juriesFit(n, s.Juries+1) { // With no stand-by, knocking out half of the jury must take over 38% of the peers.
		s.JurySize = max(s.JurySize, 4*n/5)
	}
	s = s.withLowRate(n)
	// Thresholds that are closer than the default ones have the odds that they have.
	for s.RatePPM < Million && 5*s.RarePPM <= 2*s.PopularPPM && s.listsRareTooOften(n) {
		s = s.WithRate(n, min(Million, s.RatePPM+s.RatePPM/100+1))
	}
	return s
}

func (s Sizes) withLowRate(n int) Sizes {
	return s.WithRate(n, defaultRatePPM(float64(n)*share(s.PopularPPM)*2/3))
}

func (s Sizes) listsRareTooOften(n int) bool {
	odds := s.Odds(n)
	return odds.ListRare > rareOdds || odds.ListRareWithLiars > rareWithLiarsOdds
}

func leastJury(n int) int { return min(n, interpolate(n, point{1000, 180}, point{400_000, 360})) }

// SafeJury returns the jury_size for n peers, without the committee that pays for a narrow part.
func SafeJury(n int) int { return plainSizes(n, 0, 0).JurySize }

// HasSmallJury says whether a lying third of n peers would hold a jury, or its narrow part, more often than by default.
func (s Sizes) HasSmallJury(n int) bool {
	return s.JurySize < min(SafeJury(n), 2*(n/3)) || 0 < s.NarrowSize && s.NarrowSize < min(DefaultNarrowSize, 2*(n/3))
}

// With returns s with some sizes chosen by name. A jury whose size is chosen has the odds of that size, unless a narrow part is chosen too.
func (s Sizes) With(chosen map[string]int) Sizes {
	if _, isChosen := chosen["jury_size"]; isChosen {
		s.NarrowSize = 0
	}
	for _, f := range s.Fields() {
		if value, isChosen := chosen[f.Name]; isChosen {
			*f.Value = value
		}
	}
	return s
}

// WithRate returns s with this share of holders reporting, and with the Need and
// Sample that suit it among n peers.
func (s Sizes) WithRate(n, ratePPM int) Sizes {
	s.RatePPM = ratePPM
	// A tenth of a popular item's reports may be lost or late.
	popularReports := int64(n) * int64(s.PopularPPM) * int64(ratePPM) / Million // in millionths, if all peers were honest
	s.Need = int(popularReports*6/(10*Million)) + 1
	// A sample may also fall short by chance.
	for s.Need > 1 && s.chanceMissed(s.popularHolders(n)) > missOdds {
		s.Need--
	}
	s.Sample = sampleSize
	if n <= exactUpTo && ratePPM == Million {
		s.Sample = n
	}
	s.Sample = max(s.Sample, s.Need)
	return s
}

// defaultRatePPM returns the rate for a network in which an item that is just popular
// has this many honest holders. All report up to 117 holders, half at 333 and a fifth
// at 1,333. That sends 267 reports, which tell popular from rare at any greater size too.
func defaultRatePPM(holders float64) int {
	const half, fifth = 1000.0 / 3, 4000.0 / 3
	rate := 0.2 * fifth / holders
	if holders < fifth {
		exponent := math.Log(0.2/0.5) / math.Log(fifth/half)
		rate = min(1, 0.5*math.Pow(holders/half, exponent))
	}
	return int(math.Round(rate * Million))
}

// point says that a size is value among that many peers.
type point struct{ peers, value float64 }

// interpolate joins points by straight lines in log n, and is level beyond them.
func interpolate(n int, points ...point) int {
	value := points[0].value
	for i, to := range points[1:] {
		from := points[i]
		way := math.Log(float64(n)/from.peers) / math.Log(to.peers/from.peers)
		value += (to.value - from.value) * min(1, max(0, way))
	}
	return int(math.Round(value))
}

// defaultHops returns the fewest hops that keep a peer within linkBudget.
func defaultHops(n, committeeSize int) int {
	for hops := 1; hops < maxHops; hops++ {
		radix := int(math.Ceil(math.Pow(float64(n/committeeSize), 1/float64(hops))))
		if committeeSize-1+hops*(radix-1) <= linkBudget {
			return hops
		}
	}
	return maxHops
}

// SafeLinks returns the fewest links with which n peers keep promise 1 while a third of them lie. A peer
// is stale if most of its neighbours are silent, and in a small network two such peers are over 5%.
// So there, a peer needs twice as many links as there are liars.
func SafeLinks(n int) int { return min(defaultLinks, 2*(n/3)) }

// CheckSafe refuses sizes with which a third of liars would often break promise 1, by luck alone.
// They are valid all the same, since tests need small, sparse networks.
func (s Sizes) CheckSafe(n int) error {
	if safe := SafeLinks(n); s.Links < safe {
		return fmt.Errorf("with %d links, liars would be most of too many peers' neighbours; %d peers need %d", s.Links, n, safe)
	}
	if safe := DefaultSizes(n, 0, 0).CommitteeSize; s.CommitteeSize < safe {
		return fmt.Errorf("with committees of %d, too many would have hardly an honest member; %d peers need %d", s.CommitteeSize, n, safe)
	}
	return nil
}

// Threshold returns the holders that a listing takes: exactly if all report, and otherwise on average.
func (s Sizes) Threshold() int {
	return ceilDiv(int64(s.Need)*Million, int64(s.RatePPM))
}

// popularHolders returns the fewest honest holders of a popular item, when a third of n peers lie.
func (s Sizes) popularHolders(n int) int {
	return ceilDiv(2*int64(n)*int64(s.PopularPPM), 3*Million)
}

// rareHolders returns the most holders of a rare item, if liars receive as large a share as honest peers.
func (s Sizes) rareHolders(n int) int {
	return int(int64(n) * int64(s.RarePPM) / Million)
}

// Validate reports the first reason why n peers could not keep their promises with
// these sizes. It uses whole numbers only, so that every peer agrees.
func (s Sizes) Validate(n int) error {
	if s.Need == 1 && int64(n)*int64(s.PopularPPM) >= int64(min(n, 5))*Million { // The share is not to blame.
		return fmt.Errorf("cannot separate popular from rare: among %d peers, need = 1 with rate_ppm = %d would list an item with one report; raise rate_ppm, or need", n, s.RatePPM)
	}
	if s.Need == 1 {
		return fmt.Errorf("cannot separate popular from rare: among %d peers, popular = %g would list an item with one report; raise it to %.3g or more",
			n, share(s.PopularPPM), min(1, 5/float64(n)))
	}
	for _, f := range s.Fields() {
		if *f.Value < f.Low || *f.Value > f.High {
			return fmt.Errorf("%s is %d; it must be from %d to %d", f.Name, *f.Value, f.Low, f.High)
		}
	}
	switch {
	case max(s.Chosen.PopularPPM, s.Chosen.RarePPM) > Million:
		return fmt.Errorf("the chosen thresholds, %d and %d millionths, are not shares", s.Chosen.PopularPPM, s.Chosen.RarePPM)
	case s.CommitteeSize > n:
		return fmt.Errorf("%d peers cannot fill a committee of %d", n, s.CommitteeSize)
	case !s.juriesFit(n, s.Juries):
		return fmt.Errorf("%d peers cannot fill the juries with whole committees: %d of %d each", n, s.Juries, s.JurySize)
	case s.Sample < s.Need:
		return fmt.Errorf("a listing takes %d reports, but a proof holds only %d; raise sample", s.Need, s.Sample)
	case s.Threshold() > s.popularHolders(n):
		return fmt.Errorf("a listing takes %d holders, but among %d peers a popular item may have only %d; lower need", s.Threshold(), n, s.popularHolders(n))
	case s.RarePPM >= s.PopularPPM, s.rareHolders(n) >= s.Threshold():
		return fmt.Errorf("cannot separate popular from rare: among %d peers a listing takes %d holders, which an item under rare = %g can have; lower it to %.3g or less",
			n, s.Threshold(), share(s.RarePPM), 0.4*share(s.PopularPPM))
	}
	return nil
}

// juriesFit says whether so many juries all reach their size, though each takes whole committees.
func (s Sizes) juriesFit(n, juries int) bool {
	if juries == 1 {
		return s.JurySize <= n
	}
	committees := n / s.CommitteeSize
	return juries*ceilDiv(int64(s.JurySize), int64(n/committees)) <= committees
}

func share[T int | uint32](ppm T) float64 { return float64(ppm) / Million }

func ceilDiv(a, b int64) int { return int((a + b - 1) / b) }
