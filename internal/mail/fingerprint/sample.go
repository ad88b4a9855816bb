package fingerprint

// This file draws samples of a text's words, in such a way that near copies draw the same.

import (
	"cmp"
	"slices"
)

const (
	sampleSize = 3
	// leastMembers is above what a phone adds to an empty message.
	leastMembers = 7

	// Short words, and pairs of them, are left out: unrelated texts have them in common.
	leastWordLetters, leastPairLetters = 5, 7
	// A longer word is rarer, and weighs more, up to this length.
	mostWeighedLetters = 12
	// repeatWeight puts a word that the text repeats far ahead of the others. What is
	// added to make a copy differ is seldom repeated, so it is then seldom drawn.
	repeatWeight = 1 << 12
)

// weighted is a set of hashes, with the weight of each.
type weighted map[uint64]uint64

// repeatedAmong returns the hashes of the words that occur twice or more.
func repeatedAmong(words []word) map[uint64]bool {
	repeated := make(map[uint64]bool, len(words))
	for _, w := range words {
		_, seen := repeated[w.hash]
		// Words that overlap repeat together, so one stock phrase could fill a sample.
		repeated[w.hash] = seen && !w.overlaps
	}
	return repeated
}

func weightOf(w word, repeated map[uint64]bool) uint64 {
	if repeated[w.hash] {
		return repeatWeight
	}
	return 1
}

func longWords(words []word, repeated map[uint64]bool) weighted {
	set := make(weighted, len(words))
	for _, w := range words {
		if n := uint64(min(w.letters, mostWeighedLetters)); n >= leastWordLetters {
			set[w.hash] = n * n * n * n * weightOf(w, repeated)
		}
	}
	return set
}

func pairs(words []word, repeated map[uint64]bool) weighted {
	set := make(weighted, len(words))
	for i := 1; i < len(words); i++ {
		if a, b := words[i-1], words[i]; a.letters+b.letters >= leastPairLetters {
			set[pairOf(a.hash, b.hash)] = weightOf(a, repeated) * weightOf(b, repeated)
		}
	}
	return set
}

// sample is a priority sample. The seed gives each member a random number, which is divided by its weight,
// and the least are drawn. The more of their weight two sets have in common, the likelier they draw the same.
func (set weighted) sample(seed uint64) []uint64 {
	type candidate struct{ member, rank uint64 }
	byRank := func(a, b candidate) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.member, b.member)) }
	least := make([]candidate, 0, sampleSize+1)
	for member, weight := range set {
		c := candidate{member, scramble(member^seed) / weight}
		at, _ := slices.BinarySearchFunc(least, c, byRank)
		least = slices.Insert(least, at, c)
		least = least[:min(len(least), sampleSize)]
	}
	var drawn []uint64
	for _, c := range least {
		drawn = append(drawn, c.member)
	}
	slices.Sort(drawn) // A change of weight must not matter if the same members are drawn.
	return drawn
}

func pairOf(a, b uint64) uint64 { return scramble(scramble(a) + b) }

// scramble is the permutation that ends SplitMix64. It need not resist attack: a sender
// who wants another message's keys can simply copy its text.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
