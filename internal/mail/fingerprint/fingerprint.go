// Package fingerprint gives a message up to three keys, such that near copies of it share one.
//
// A key is a small sample of the words that a reader sees, or else the message's HTML layout. None depends on
// the header, on attachments, on how the text was encoded, or on any digit, link or address in it, so a key
// cannot give away a one-time code or a recipient.
//
// Relays count together only if they agree on every rule here, so a change to one needs a new Version.
// docs/keys.md has the recipe in full, and what a sender who knows it can do.
package fingerprint

import (
	"encoding/binary"
	"slices"
)

const (
	// Version names the recipe, and is hashed into every key.
	Version = "tallyfold mail 5"
	// Size is the length of a key. In hex it fits one DNS label.
	Size = 20
	// MaxKeys is the most keys that a message has.
	MaxKeys = 3
)

const (
	// maxWords are read. A text that has so many is long, and its layout is a template that other texts are sent in too.
	maxWords = 500
	// openingWords make a key of their own, which nothing that is added at the end can change.
	openingWords = 100
	// A layout has so many different pairs of elements. A richer one is told from others even without its repeats.
	leastElementPairs, richElementPairs = 6, 8
)

// Sketch is what a message's keys are made from. The zero value gives none.
type Sketch struct {
	features []feature
	// sources are the text parts that were read, decoded but with their markup.
	sources [][]byte
}

// feature is one trait that near copies tend to share, as a list of hashes.
type feature struct {
	kind   string
	hashes []uint64
}

// Read sketches a message, given with its header. Any input is safe, and its cost is bounded whatever its size.
func Read(raw []byte) Sketch {
	body := readBody(raw)
	shown, others := divide(body.pieces)
	words := shown.text.legible()
	repeated, ends := repeatedAmong(words), endsOf(words)

	s := Sketch{sources: body.sources}
	s.add(draw{kind: "words", members: longWords, repeated: repeated, leastInner: 1, leastLetters: leastSampleLetters}, words, ends)
	// These members are not weighed, so one of them may be a pair that many texts have.
	s.add(draw{kind: "opening", members: pairs, leastInner: 2}, words[:span(slices.All(words), openingWords)], ends)
	// If any word may have been typed, the layout may be that of a signature, a banner or a mail program, which unrelated letters have too.
	designed := shown.isDesigned()
	// Captions may be a form's labels, or only buttons. So they rule out the layout alone, and not with all the words.
	if designed && shown.captions < formLabels && shown.typed <= 0 && len(shown.text.words) < maxWords {
		s.features = append(s.features, feature{"layout", layoutOf(shown.elements)})
	} else {
		s.add(draw{kind: "pairs", members: pairs, repeated: repeated, leastInner: 1}, words, ends)
	}
	// Pictures with too few words to sample are still counted, with copies that have the very same words.
	if designed && len(s.features) == 0 && len(words) > 0 && shown.picturesFirst {
		s.features = []feature{{"layout", appendHashes(layoutOf(shown.elements), words)}}
	}
	for i := range s.features {
		s.features[i].hashes = append(s.features[i].hashes, others...)
	}
	return s
}

// layoutOf takes an element that comes several times in a row once, if enough is left.
func layoutOf(elements []uint64) []uint64 {
	if merged := slices.Compact(slices.Clone(elements)); distinctPairs(merged) >= richElementPairs {
		return merged
	}
	return elements
}

func appendHashes(hashes []uint64, words []word) []uint64 {
	for _, w := range words {
		hashes = append(hashes, w.hash)
	}
	return hashes
}

func (s *Sketch) add(d draw, words []word, ends [2][]word) {
	if drawn := d.from(words, ends); drawn != nil {
		s.features = append(s.features, feature{d.kind, drawn})
	}
}

func (f feature) appendTo(b []byte) []byte {
	b = append(append(b, f.kind...), 0)
	for _, h := range f.hashes {
		b = binary.BigEndian.AppendUint64(b, h)
	}
	return b
}

// distinctPairs counts the different pairs of neighbours.
func distinctPairs(hashes []uint64) int {
	var all []uint64
	for i := 1; i < len(hashes); i++ {
		all = append(all, pairOf(hashes[i-1], hashes[i]))
	}
	slices.Sort(all)
	return len(slices.Compact(all))
}
