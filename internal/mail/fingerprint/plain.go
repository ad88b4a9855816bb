package fingerprint

// This file is a short cut through words.go for what most text is made of. It must give just what the long way does.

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
	for i, c := range b[:size] {
		k.lateCapital = k.lateCapital || i > 0 && c <= 'Z'
		c |= 'a' - 'A'
		k.letters = append(k.letters, c)
		if k.consonants++; isVowel(c) {
			k.consonants = 0
		}
		k.ignored = k.ignored || k.consonants >= gibberishConsonants
	}
	t.takeToken()
	return size + 1
}

func isASCIISpace(c byte) bool { return c == ' ' || '\t' <= c && c <= '\r' }
