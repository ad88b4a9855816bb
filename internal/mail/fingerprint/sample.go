package fingerprint

// This file draws samples of a text's words, in such a way that near copies draw the same.

import (
	"cmp"
	"iter"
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

	// endWords at each end of a text may be a greeting, a banner or a footer, which unrelated letters have too.
	endWords = 30
	// In a script without spaces each character ends a word, and so many of those count as one in a text's ends and its opening.
	overlapsPerWord = 3
	// Words with fewer letters than this together are common ones. In Vietnamese, which writes each syllable apart, all are.
	leastSampleLetters = 20
	// A sample's one word that is not at the ends is a common one if it has fewer letters.
	leastInnerLetters = 7
	// thirdSampleSize members of each third of a text are added to a sample that says too little.
	thirdSampleSize = 2
)

// draw is one way to sample a text.
type draw struct {
	kind     string
	members  func(words []word, repeated map[uint64]bool) weighted
	repeated map[uint64]bool
	// A sample says enough if so many of its members are not at the text's ends, and its words have so many letters.
	leastInner, leastLetters int
}

func endsOf(words []word) [2][]word {
	first, last := span(slices.All(words), endWords), span(slices.Backward(words), endWords)
	return [2][]word{words[:first], words[len(words)-last:]}
}

// span returns how many of the words make up so many spaced ones.
func span(words iter.Seq2[int, word], spaced int) (length int) {
	left := spaced * overlapsPerWord
	for _, w := range words {
		if w.overlaps {
			left--
		} else {
			left -= overlapsPerWord
		}
		if left < 0 {
			break
		}
		length++
	}
	return length
}

// from returns the members that are drawn, sorted, or nil if there are too few to draw from.
func (d draw) from(words []word, ends [2][]word) []uint64 {
	set, seed := d.members(words, d.repeated), hash([]byte(d.kind))
	if len(set) < leastMembers {
		return nil
	}
	drawn := set.sample(seed, sampleSize)
	inner := d.innerAmong(drawn, ends)
	common := d.leastLetters > 0 && d.isCommon(drawn, inner, words, ends)
	if common || len(inner) < d.leastInner || d.restsOnEnds(drawn, words, ends) {
		for i, third := range thirdsOf(words) {
			// A footer can reach into so short a middle third, and its long or repeated words would be drawn there too.
			shortMiddle := i == 1 && len(third) < endWords
			if set = d.members(third, d.repeated); common || shortMiddle || len(set) < sampleSize || d.hasShortWords(third) {
				set = allPairs(third)
			}
			drawn = append(drawn, set.sample(seed, thirdSampleSize)...)
		}
	}
	slices.Sort(drawn) // A change of weight must not matter if the same members are drawn.
	return slices.Compact(drawn)
}

func thirdsOf(words []word) [3][]word {
	n := len(words)
	return [3][]word{words[:n/3], words[n/3 : 2*n/3], words[2*n/3:]}
}

// isCommon says whether a sample's words are too short to tell texts apart. The long words
// of a footer must not make up for that, so the text between the ends is judged alone too.
func (d draw) isCommon(drawn, inner []uint64, words []word, ends [2][]word) bool {
	if lettersOf(drawn, words) < d.leastLetters || inner != nil && lettersOf(inner, words) < leastInnerLetters {
		return true
	}
	return d.hasShortWords(middleOf(words, ends))
}

// hasShortWords judges a stretch of a text by its own sample.
func (d draw) hasShortWords(words []word) bool {
	if d.leastLetters == 0 {
		return false
	}
	own := d.members(words, d.repeated).sample(hash([]byte(d.kind)), sampleSize)
	return len(own) == sampleSize && lettersOf(own, words) < d.leastLetters
}

func middleOf(words []word, ends [2][]word) []word {
	start := len(ends[0])
	return words[start:max(start, len(words)-len(ends[1]))]
}

// restsOnEnds says whether two members each occur at one end, and nowhere else. A footer repeats its words, and so
// wins a weighed sample. One more member, however long, may be one that unrelated letters repeat too.
func (d draw) restsOnEnds(drawn []uint64, words []word, ends [2][]word) bool {
	if d.repeated == nil {
		return false
	}
	first, middle, last := d.members(ends[0], nil), d.members(middleOf(words, ends), nil), d.members(ends[1], nil)
	stock := 0
	for _, member := range drawn {
		if middle[member] == 0 && (first[member] > 0) != (last[member] > 0) {
			stock++
		}
	}
	return stock >= sampleSize-1
}

func (d draw) innerAmong(drawn []uint64, ends [2][]word) (inner []uint64) {
	first, last := d.members(ends[0], nil), d.members(ends[1], nil)
	for _, member := range drawn {
		if first[member] == 0 && last[member] == 0 {
			inner = append(inner, member)
		}
	}
	return inner
}

// lettersOf counts the letters of those members that are words.
func lettersOf(drawn []uint64, words []word) (letters int) {
	for _, member := range drawn {
		if i := slices.IndexFunc(words, func(w word) bool { return w.hash == member }); i >= 0 {
			letters += words[i].letters
		}
	}
	return letters
}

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

// allPairs has the short pairs too, since some scripts have few others.
func allPairs(words []word) weighted {
	set := make(weighted, len(words))
	for i := 1; i < len(words); i++ {
		set[pairOf(words[i-1].hash, words[i].hash)] = 1
	}
	return set
}

// sample is a priority sample. The seed gives each member a random number, which is divided by its weight,
// and the least are drawn. The more of their weight two sets have in common, the likelier they draw the same.
func (set weighted) sample(seed uint64, size int) []uint64 {
	type candidate struct{ member, rank uint64 }
	byRank := func(a, b candidate) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.member, b.member)) }
	least := make([]candidate, 0, size+1)
	for member, weight := range set {
		c := candidate{member, scramble(member^seed) / weight}
		at, _ := slices.BinarySearchFunc(least, c, byRank)
		least = slices.Insert(least, at, c)
		least = least[:min(len(least), size)]
	}
	var drawn []uint64
	for _, c := range least {
		drawn = append(drawn, c.member)
	}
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
