package jury

import (
	"hash/maphash"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// overlooked is the chance that one honest juror passes a count that is over a quarter too high. A certificate takes dozens.
	overlooked = 1.0 / 200
	// maxRemembered bounds each of two generations of reports known to be true.
	maxRemembered = 1 << 15
)

// checker is what a juror needs to check evidence cheaply.
type checker struct {
	seed          maphash.Seed
	known, before map[uint64]struct{}
	// counted has the unstamped reports that are in judged. Once it is full, others count each time.
	counted map[uint64]bool
	// checked is how many reports it has checked.
	checked int
}

func newChecker() checker {
	return checker{seed: maphash.MakeSeed(), known: map[uint64]struct{}{}, counted: map[uint64]bool{}}
}

// checks returns how many of a proof's reports a juror checks: never over 24, unless the threshold is.
// They are no fewer than that, so a listing is certain.
func checks(reports, threshold int) (n int) {
	padding := reports/5 + 1
	for missed := 1.0; missed > overlooked; n++ {
		missed *= float64(reports-padding-n) / float64(reports-n)
	}
	return min(max(n, threshold), reports)
}

// sample thins each proof to the reports that this juror checks. It draws them anew
// each time: votes show what a juror let pass, so editors could learn any order that lasted.
// An estimate can hang on a few tickets, so where there are any all are checked.
func (r *Juror) sample(proofs []proof.Proof) []proof.Proof {
	for i, p := range proofs {
		if v := r.views(p.CountedIn); v != nil && !v.Sampled() && len(p.Reports) > v.Threshold {
			r.Random.Shuffle(len(p.Reports), func(a, b int) { p.Reports[a], p.Reports[b] = p.Reports[b], p.Reports[a] })
			proofs[i].Reports = p.Reports[:checks(len(p.Reports), v.Threshold)]
			r.addQuietest(&proofs[i], p.Reports[len(proofs[i].Reports):])
		}
	}
	return proofs
}

// addQuietest adds one of the rest to a sample of loud holders. Only a report that is checked
// adds to its holder's load, so one who is never in the sample could keep any number of fakes quiet.
func (r *Juror) addQuietest(sample *proof.Proof, rest []evidence.Report) {
	if len(rest) > 0 && sample.Item.Scheme() != evidence.Stamp && r.judged.Loud(sample.Item, sample.Holders(), proof.LoudAt(r.Genesis.Epoch)/2) {
		quietest := slices.MinFunc(rest, func(a, b evidence.Report) int { return r.judged[a.Holder] - r.judged[b.Holder] })
		sample.Reports = append(sample.Reports, quietest)
	}
}

// sound says whether all the evidence holds, of proofs that have an entry. A growing
// item is proved several times over, so it remembers reports by a secret hash.
func (r *Juror) sound(proofs ...proof.Proof) bool {
	var keys []uint64
	doubted := map[uint64][]evidence.Report{}
	for _, p := range proofs {
		v := r.views(p.CountedIn)
		if v == nil {
			return false // A roster version has come since the proof did.
		}
		rules := v.Rules
		for _, report := range p.Reports {
			if !rules.Live(report.Evidence) {
				return false
			}
			if key := maphash.Comparable(r.seed, report.Digest()); !r.knows(key) {
				keys, doubted[p.CountedIn] = append(keys, key), append(doubted[p.CountedIn], report)
			}
		}
	}
	r.checked += len(keys)
	for _, epoch := range slices.Sorted(maps.Keys(doubted)) {
		if !r.views(epoch).Rules.CheckAll(doubted[epoch]) {
			return false
		}
	}
	for _, key := range keys {
		if len(r.known) >= maxRemembered {
			r.known, r.before = map[uint64]struct{}{}, r.known
		}
		r.known[key] = struct{}{}
	}
	return true
}

// meter adds to a sum the reports that some work checks.
func (c *checker) meter(sum *int, work func()) {
	before := c.checked
	work()
	*sum += c.checked - before
}

// countChecked adds a true proposal's checked reports to their holders' loads, once each.
// An item is proposed several times over, and large relays' real mail would seem loud.
func (r *Juror) countChecked(proofs []proof.Proof) {
	for _, p := range proofs {
		if p.Item.Scheme() == evidence.Stamp {
			continue
		}
		for _, report := range p.Reports {
			if key := maphash.Comparable(r.seed, counting{p.Item, report.Holder}); !r.counted[key] {
				if r.judged.Count(report); len(r.counted) < 4*maxRemembered {
					r.counted[key] = true
				}
			}
		}
	}
}

type counting struct {
	item   evidence.Item
	holder roster.ID
}

func (r *Juror) knows(key uint64) bool {
	_, ok := r.known[key]
	if !ok {
		_, ok = r.before[key]
	}
	return ok
}
