// Package fingerprint gives a message up to three keys, such that near copies of it share one.
//
// Two keys are made from the words that a reader sees first, and one from the message's form: its HTML
// layout, or else its punctuation. None depends on the header, on attachments, on how the text was encoded,
// or on any digit, link or address, so a key cannot give away a one-time code or a recipient.
//
// Relays count together only if they agree on every rule here, so a change to one needs a new Version.
// docs/keys.md has the recipe in full, and what a sender who knows it can do.
package fingerprint

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	// Version names the recipe, and is hashed into every key.
	Version = "tallyfold mail 2"
	// Size is the length of a key. In hex it fits one DNS label.
	Size = 20
	// MaxKeys is the most keys that a message has.
	MaxKeys = 3
)

const (
	// The two keys of words are made from this many. Later words are the easiest to add, and are often a footer.
	fewWords, manyWords = 100, 200
	// Short words, and pairs of them, are left out of these keys: unrelated texts have them in common.
	leastWordLetters, leastPairLetters = 5, 7
	// leastWordPairs is above what a phone adds to an empty message.
	leastWordPairs = 7

	// A text with this much punctuation is long. Its layout is a template that other texts are sent in too.
	longTextMarks = 100
	// The key of punctuation is made from the last marksKept of the first marksRead, so as to skip a masthead.
	marksKept, marksRead = 40, 60
	leastMarkTriples     = 10
	leastElementPairs    = 6
)

// Sketch is what a message's keys are made from. The zero value gives none.
type Sketch struct {
	features []feature
}

// feature is one trait that near copies tend to share, as a list of hashes.
type feature struct {
	kind   string
	hashes []uint64
}

// Read sketches a message, given with its header. Any input is safe, and its cost is bounded whatever its size.
func Read(raw []byte) Sketch {
	body := readBody(raw)
	text := &body.page.text
	if len(text.words) == 0 {
		text = &body.plain
	}

	var s Sketch
	s.addWords("few words", first(text.words, fewWords))
	s.addWords("many words", first(text.words, manyWords))

	marks := first(text.marks, marksRead)
	marks = marks[max(0, len(marks)-marksKept):]
	designed := body.page.designed && distinct(runs(body.page.elements, 2)) >= leastElementPairs
	switch {
	case designed && len(text.marks) < longTextMarks:
		s.features = append(s.features, feature{"layout", body.page.elements})
	case distinct(runs(marks, 3)) >= leastMarkTriples:
		s.features = append(s.features, feature{"punctuation", marks})
	}
	return s
}

// addWords adds four MinHashes: one of the text's pairs of words, and three of its single words.
func (s *Sketch) addWords(kind string, words []word) {
	var singles, pairs []uint64
	for i, w := range words {
		if w.letters >= leastWordLetters {
			singles = append(singles, w.hash)
		}
		if i > 0 && words[i-1].letters+w.letters >= leastPairLetters {
			pairs = append(pairs, scramble(scramble(words[i-1].hash)+w.hash))
		}
	}
	if distinct(pairs) < leastWordPairs {
		return
	}
	seed := hash([]byte(kind))
	s.features = append(s.features, feature{kind, []uint64{
		minHash(pairs, seed), minHash(singles, seed+1), minHash(singles, seed+2), minHash(singles, seed+3),
	}})
}

// minHash returns a set's least member, in an order that the seed picks at random.
// Two sets have the same one with a probability that is the share of their members that both have.
func minHash(set []uint64, seed uint64) uint64 {
	least, order := uint64(math.MaxUint64), scramble(seed)
	for _, member := range set {
		least = min(least, scramble(member^order))
	}
	return least
}

func (f feature) appendTo(b []byte) []byte {
	b = append(append(b, f.kind...), 0)
	for _, h := range f.hashes {
		b = binary.BigEndian.AppendUint64(b, h)
	}
	return b
}

// runs returns a hash of each run of so many neighbours.
func runs(hashes []uint64, length int) []uint64 {
	all := make([]uint64, max(0, len(hashes)-length+1))
	for i := range all {
		for _, h := range hashes[i : i+length] {
			all[i] = scramble(all[i] + h)
		}
	}
	return all
}

func distinct(hashes []uint64) int {
	return len(slices.Compact(slices.Sorted(slices.Values(hashes))))
}

func first[T any](all []T, n int) []T { return all[:min(n, len(all))] }

// scramble is the permutation that ends SplitMix64. It need not resist attack: a sender
// who wants another message's keys can simply copy its text.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
