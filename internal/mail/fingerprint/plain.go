package fingerprint

// This file is a short cut through words.go for what most text is made of. It must give just what the long way does.

import "unicode/utf8"

const (
	lowerCase = 'a' - 'A'
	// vowels has a bit for each, by its place in the alphabet.
	vowels = 1<<('a'&31) | 1<<('e'&31) | 1<<('i'&31) | 1<<('o'&31) | 1<<('u'&31) | 1<<('y'&31)
)

// expect makes room for the words of a part of some size.
func (t *text) expect(bytes int, html bool) {
	const wordBytes, markupShare = 6, 4
	if html {
		bytes /= markupShare
	}
	t.words, t.start = make([]word, 0, min(bytes/wordBytes, maxWords)), make([]byte, 0, min(bytes, maxStartBytes+utf8.UTFMax))
}

// writePlain reads one space, or some ASCII letters and a space, and returns their length, or else 0.
// A space must have come last, outside armour.
func (t *text) writePlain(b []byte) (size int) {
	for size < len(b) && size <= maxWordLetters && isASCIILetter(b[size]) {
		size++
	}
	if size == len(b) || !isASCIISpace(b[size]) {
		return 0
	}
	if size == 0 {
		return 1 // It changes nothing after another.
	}
	t.start = append(t.start, b[:min(size, max(0, maxStartBytes-len(t.start)))]...)
	t.keep(' ')
	k := &t.token
	k.letterCount, k.signs, k.capital = size, size, b[0] <= 'Z'
	// These have a bit for each letter. A branch for each would be guessed wrongly half of the time.
	var capitals, consonants uint32
	k.letters = append(k.letters, b[:size]...)
	for i, c := range k.letters {
		k.letters[i] = c | lowerCase
		capitals |= uint32(^c&lowerCase) / lowerCase << (i & 31)
		consonants |= ^uint32(vowels) >> (c & 31) & 1 << (i & 31)
	}
	runs := consonants
	for range gibberishConsonants - 1 {
		runs &= runs >> 1
	}
	k.lateCapital, k.ignored = capitals > 1, runs != 0
	t.takeToken()
	return size + 1
}

func isASCIISpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
