package fingerprint

// This file splits a text into words.

import (
	"math/bits"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

const (
	// A longer run of letters is encoded data.
	maxWordLetters = 20
	// A shorter word in capitals is an abbreviation, not a code.
	leastCodeLetters = 4
	// So many consonants in a row are more often random letters than a word.
	gibberishConsonants = 4
	// In a script without spaces, a word is any run of characters that counts for so many letters.
	unspacedWordLetters, hanLetters = 8, 3
	// A longer run of such characters may be a sentence, even if it touches a link or an address.
	maxNameRunes = 40
	// So many such characters are read, which only filler can reach. Each costs as much as a word.
	maxUnspacedRunes = 32 << 10
	// A longer phrase is split as it stands, which bounds the work.
	maxPhraseRunes = 2048
	// One Arabic ligature would fold to four words, and multiply the work.
	maxFoldedBytes = 9
	// So many words in a row, with so few different ones, are filler. No language is that poor, and no key could be made of them.
	fillerWords, fillerVocabulary = 24, leastMembers - 1
	// maxArmourPhrases has room for the comments in PGP's armour. What follows them is encoded data, and has no words.
	maxArmourPhrases = 48
	// So much noise between two words may be a letter in an encoding that was not taken off.
	// Noise is the letters and digits that are in no word, number, link or address.
	maxNoise = 40
	// So many bytes that are no characters may be a letter too.
	maxUndecoded = 8
	// maxStartBytes of a text are kept.
	maxStartBytes = 8 << 10
)

// text gathers hashes of a text's first words, in order.
type text struct {
	words []word

	// phrase is what has been read since the last space or Chinese or Japanese stop, and is not yet split.
	phrase []rune
	token  token
	// shouting says that the last word had capitals after its first letter.
	shouting bool
	// unspaced are the latest characters of scripts without spaces.
	unspaced []rune
	// unspacedRead counts them all.
	unspacedRead int
	// filler has the words of the run that is being skipped, if one is.
	filler []uint64
	// armourLeft is how many phrases are still to be skipped.
	armourLeft int

	// noise has been read since the last word.
	noise     int
	undecoded int
	// illegible says that something was skipped that may be a letter.
	illegible bool
	// presents says that the words may only go with something else: a link, a picture or a quotation that comes before
	// any letter could have ended, or a sentence that is in a link or in armour. opensRuled says that a ruled line comes so soon.
	presents, opensRuled bool
	// showsSoon says that a link or a picture has come within briefWords.
	showsSoon bool
	// ruledAt is the number of words before the latest ruled line.
	ruledAt int
	// skipped and capitals count the tokens that are no words, and the capitalised words, since the last other word.
	skipped, capitals int
	// keyless says that an earlier such run could be a letter, of which nothing reaches the copy key.
	keyless bool
	// figures is a hash of its tokens that have a digit, but for links and addresses. It is 0 if there are none.
	figures uint64
	// start is the text as it was written. It decides only whether the message is spared, and reaches no key.
	start []byte
}

type word struct {
	hash uint64
	// capital says that it begins with one.
	capital bool
}

// token is what has been read since the last space.
type token struct {
	letters     []byte
	letterCount int
	last        rune
	capital     bool
	lateCapital bool
	consonants  int // At its end.
	// ignored says that it has a digit, or is a link, an address or gibberish.
	ignored             bool
	link, path, address bool
	// signs are its characters, other than digits, that could be encoded text.
	signs, digits int
	figures       uint64
}

// full says that nothing which follows can change the keys.
func (t *text) full() bool { return len(t.words) >= maxWords || t.unspacedRead >= maxUnspacedRunes }

func (t *text) isOpening() bool { return len(t.words) < letterWords }

// hasKeylessLetter says that enough tokens in a row for a letter are all names, numbers or codes.
// They must come as soon as a letter below a banner does: later ones are an address.
func (t *text) hasKeylessLetter() bool {
	leftOut := t.skipped
	if t.capitals <= nameWords {
		leftOut += t.capitals
	}
	return t.keyless || leftOut >= letterWords && len(t.words)-t.capitals < briefWords
}

// show notes a link or a picture, and says whether it comes before any letter could have ended.
func (t *text) show() (first bool) {
	t.showsSoon = t.showsSoon || len(t.words) < briefWords
	return t.isOpening() || len(t.words) == t.ruledAt && t.ruledAt < briefWords
}

// rule notes a line across the text. With nothing above it, it may begin a footer.
func (t *text) rule() {
	t.presents = t.presents || len(t.words) == 0
	t.opensRuled, t.ruledAt = t.opensRuled || t.isOpening(), len(t.words)
}

// keep leaves out accents, and all but the first of a run of spaces.
func (t *text) keep(r rune) {
	n := len(t.start)
	if n < maxStartBytes && (r != ' ' || n > 0 && t.start[n-1] != ' ') && (r < utf8.RuneSelf || !unicode.Is(unseenOrAccent, r)) {
		t.start = utf8.AppendRune(t.start, r)
	}
}

func (t *text) addNoise(noise int) {
	t.noise += noise
	t.illegible = t.illegible || t.noise >= maxNoise
}

// write reads on in UTF-8. It folds accented, styled and full-width letters to plain ones.
func (t *text) write(b []byte) {
	for afterSpace := false; len(b) > 0 && !t.full(); {
		if afterSpace && t.armourLeft == 0 {
			if size := t.writePlain(b); size > 0 {
				b = b[size:]
				continue
			}
		}
		whole, size := utf8.DecodeRune(b)
		if whole >= '、' && strings.ContainsRune("，。、；！？（）「」【】", whole) || len(t.phrase) >= maxPhraseRunes {
			t.endPhrase()
		}
		var plain []byte
		if size > 1 {
			plain = norm.NFKD.Properties(b).Decomposition()
		}
		if plain == nil || len(plain) > maxFoldedBytes {
			plain = b[:size]
		}
		for _, r := range string(plain) {
			if afterSpace = unicode.IsSpace(r); afterSpace {
				t.keep(' ')
				t.endToken()
				continue
			}
			t.keep(r)
			if endsClause(t.phrase, r) {
				t.endPhrase()
			}
			t.phrase = append(t.phrase, r)
		}
		b = b[size:]
	}
}

// endsClause says whether a phrase ends in a narrow stop that serves a script without spaces.
func endsClause(phrase []rune, next rune) bool {
	last := len(phrase) - 1
	if last < 1 {
		return false
	}
	switch phrase[last] {
	case ',', ';', '!', '。', '、':
		return isUnspaced(phrase[last-1]) || isUnspaced(next) && !endsInPath(phrase)
	case '.', '?', ':', '~': // Links have these too, so they must follow a clause, and no name of a host or a file.
		if !isUnspaced(next) {
			return false
		}
		for last > 0 && phrase[last-1] == phrase[last] {
			last--
		}
		first := last
		for first > 0 && isUnspaced(phrase[first-1]) {
			first--
		}
		return first < last && (first == 0 || phrase[first-1] != '/' && phrase[first-1] != '@')
	}
	return false
}

// endsInPath says that a slash has come since the last character of a script without spaces.
func endsInPath(phrase []rune) bool {
	for _, r := range slices.Backward(phrase) {
		if r == '/' || isUnspaced(r) {
			return r == '/'
		}
	}
	return false
}

func (t *text) add(r rune) {
	const escape, shiftOut = 0x1b, 0x0e
	switch {
	case r == escape || r == shiftOut || r == '{' && t.token.last == '~': // What follows is in another character set.
		t.illegible = true
	case r == utf8.RuneError || r < ' ' && r != 0:
		t.undecoded++
		t.illegible = t.illegible || t.undecoded >= maxUndecoded
	case r < utf8.RuneSelf:
		t.token.add(r)
	case unicode.Is(unseenOrAccent, r):
	case isUnspaced(r):
		t.takeToken()
		t.addUnspaced(r)
	default:
		t.token.add(r)
	}
}

var (
	unseenOrAccent  = rangetable.Merge(unicode.Cf, unicode.M)
	unspacedScripts = rangetable.Merge(unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan)
)

func isUnspaced(r rune) bool {
	const first = '\u0e00' // Thai comes first.
	return r >= first && unicode.Is(unspacedScripts, r) && !unicode.IsDigit(r)
}

// endPhrase splits the phrase into words.
func (t *text) endPhrase() {
	if len(t.phrase) == 0 || t.isArmour() {
		t.phrase = t.phrase[:0]
		return
	}
	if t.phrase[0] == '>' || slices.Equal(t.phrase, []rune("--")) {
		t.presents = t.presents || t.isOpening()
	} else if len(t.phrase) > 2 && t.phrase[0] == t.phrase[2] && strings.ContainsRune("-_=*", t.phrase[0]) {
		t.rule()
	}
	if slices.ContainsFunc(t.phrase, isUnspaced) && blankLinks(t.phrase) > maxNameRunes {
		t.presents = true
	}
	for i := 0; i < len(t.phrase) && !t.full(); i++ {
		t.add(t.phrase[i])
	}
	t.phrase = t.phrase[:0]
}

// isArmour says whether the phrase belongs to PGP's armour, whose words are the same in all that one program encrypts or signs.
func (t *text) isArmour() bool {
	if t.armourLeft == 0 && t.phrase[0] != '-' {
		return false
	}
	switch phrase := string(t.phrase); {
	case phrase == "-----BEGIN":
		t.armourLeft = maxArmourPhrases
	case phrase == "-----END":
		t.armourLeft = 2 // As in "PGP MESSAGE-----".
	case t.armourLeft == 0:
		return false
	case phrase == "SIGNED":
		t.armourLeft = 1 // The letter follows this line.
	case t.armourLeft == maxArmourPhrases-1 && phrase != "SIGNATURE-----":
		t.presents = true // It is the letter that is armoured.
		fallthrough
	default:
		t.armourLeft--
	}
	return true
}

// linkStart returns the first place that is in a link, at its start or before its path, or else the phrase's length.
func linkStart(phrase []rune) int {
	for i, r := range phrase {
		switch rest := phrase[i+1:]; {
		case r == ':' && len(rest) >= 2 && rest[0] == '/' && rest[1] == '/':
			return i
		case r != '.':
		case i >= 3 && strings.EqualFold(string(phrase[i-3:i]), "www"):
			return i
		default:
			n := slices.IndexFunc(rest, func(r rune) bool { return r >= utf8.RuneSelf || !unicode.IsLetter(r) })
			if n >= 2 && (rest[n] == '/' || rest[n] == '?') {
				return i
			}
		}
	}
	return len(phrase)
}

// hasAddress looks for an @ with something before it, and a name and a dot after it.
func hasAddress(phrase []rune) bool {
	for i := 1; i+1 < len(phrase); i++ {
		if phrase[i] == '@' && phrase[i+1] != '.' {
			return slices.Contains(phrase[i:], '.')
		}
	}
	return false
}

// blankLinks puts an @ for each character without spaces that may belong to a link or an address, and counts them.
// Nothing shows where that ends and a sentence goes on.
func blankLinks(phrase []rune) (blanked int) {
	if !hasAddress(phrase) {
		phrase = phrase[linkStart(phrase):]
	}
	for i, r := range phrase {
		if isUnspaced(r) {
			phrase[i] = '@'
			blanked++
		}
	}
	return blanked
}

// note keeps what tells a link, an address, a number and encoded text apart.
func (k *token) note(r rune) {
	k.figures = scramble(k.figures) + uint64(r)
	switch {
	case unicode.IsDigit(r):
		k.digits++
	case r == '@':
		k.address = !k.path
	case r == '/':
		k.path, k.link = true, k.link || k.last == ':'
	case k.last == '.' && k.signs > 1 && unicode.IsLetter(r):
		k.link = true
	case r == '?' || unicode.IsLetter(r): // A mail program writes ? for a character that it cannot encode.
		k.signs++
	}
}

func (k *token) add(r rune) {
	k.note(r)
	switch {
	case k.ignored:
	case unicode.IsLetter(r):
		k.ignored = k.last == '.' && k.letterCount > 0 // As in shop.example.
		k.capital = k.capital || k.letterCount == 0 && unicode.IsUpper(r)
		k.lateCapital = k.lateCapital || k.letterCount > 0 && unicode.IsUpper(r)
		k.addLetter(unicode.ToLower(r))
	case unicode.IsDigit(r), r == '@', r == '/' && k.last == ':':
		k.ignored = true
	}
	k.last = r
}

func (k *token) addLetter(r rune) {
	k.letters = utf8.AppendRune(k.letters, r)
	k.letterCount++
	if k.consonants++; r > 'z' || r >= 'a' && uint32(vowels)>>(r&31)&1 != 0 {
		k.consonants = 0
	}
	k.ignored = k.ignored || k.consonants >= gibberishConsonants
}

func (t *text) endToken() {
	t.endPhrase()
	t.takeToken()
}

func (t *text) takeToken() {
	k := t.token
	t.token = token{letters: k.letters[:0]}
	if k.ignored || k.letterCount == 0 || k.letterCount > maxWordLetters {
		t.skip(k)
		return
	}
	// A word such as KQWZ or kQwz among ordinary ones may be a one-time code that happens to have no digit.
	code := k.lateCapital && !t.shouting && k.letterCount >= leastCodeLetters
	if t.shouting = k.lateCapital; code {
		t.skipped++
	} else {
		t.addWord(word{hash: hash(k.letters), capital: k.capital})
	}
}

// skip notes a token that is no word.
func (t *text) skip(k token) {
	if k.letterCount+k.digits > 0 {
		t.skipped++
	}
	if k.digits > 0 && !k.link && !k.address {
		t.figures = pairOf(t.figures, k.figures)
	}
	switch {
	case k.link && !k.address:
		t.presents = t.show() || t.presents
	case !k.link && k.signs > 0:
		t.addNoise(k.signs + k.digits)
	}
}

// addUnspaced adds the word that ends with this character: the shortest that is long enough.
func (t *text) addUnspaced(r rune) {
	t.unspaced = append(t.unspaced, r)
	t.unspacedRead++
	letters := 0
	for i, r := range slices.Backward(t.unspaced) {
		if unicode.Is(unicode.Han, r) {
			letters += hanLetters
		} else {
			letters++
		}
		if letters >= unspacedWordLetters {
			t.unspaced = t.unspaced[i:]
			t.addWord(word{hash: hash([]byte(string(t.unspaced)))})
			return
		}
	}
}

func (t *text) addWord(w word) {
	t.noise = 0
	if w.capital {
		t.capitals++
	} else {
		t.keyless, t.skipped, t.capitals = t.hasKeylessLetter(), 0, 0
	}
	if t.full() || slices.Contains(t.filler, w.hash) {
		return
	}
	t.words = append(t.words, w)
	t.filler = repeatedInFiller(t.words)
	for n := len(t.words); n > 0 && slices.Contains(t.filler, t.words[n-1].hash); n-- {
		t.words = t.words[:n-1]
	}
}

// repeatedInFiller returns the words that a text's end repeats, if that end is filler. The others there are the text's own.
func repeatedInFiller(words []word) (repeated []uint64) {
	if len(words) < fillerWords {
		return nil
	}
	// Most texts are told from filler by a few bits of each word.
	var kinds uint64
	for _, w := range words[len(words)-fillerWords:] {
		kinds |= 1 << (w.hash % 64)
	}
	if bits.OnesCount64(kinds) > fillerVocabulary {
		return nil
	}
	seen := make([]uint64, 0, fillerVocabulary)
	for _, w := range words[len(words)-fillerWords:] {
		switch {
		case slices.Contains(repeated, w.hash):
		case slices.Contains(seen, w.hash):
			repeated = append(repeated, w.hash)
		case len(seen) == fillerVocabulary:
			return nil
		default:
			seen = append(seen, w.hash)
		}
	}
	return repeated
}
