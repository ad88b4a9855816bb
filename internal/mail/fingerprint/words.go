package fingerprint

// This file splits a text into words.

import (
	"bytes"
	"regexp"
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
	// A longer run of such characters is a sentence, even if it touches a link or an address.
	maxNameRunes = 40
	// So many such characters are read, which only filler can reach. Each costs as much as a word.
	maxUnspacedRunes = 32 << 10
	// A longer phrase is split as it stands, which bounds the work.
	maxPhraseRunes = 2048
	// With this many words, a part has a text of its own, and not just a heading.
	ownWords = 10
	// So many signs in a row are a rule.
	leastRowSigns = 10
	// One Arabic ligature would fold to four words, and multiply the work.
	maxFoldedBytes = 9
	// So many words in a row, with so few different ones, are filler. No language is that poor, and no key could be made of them.
	fillerWords, fillerVocabulary = 24, leastMembers - 1
	// maxArmourPhrases has room for the comments in PGP's armour. What follows them is encoded data, and has no words.
	maxArmourPhrases = 48
)

// text gathers hashes of a text's first words, in order.
type text struct {
	words []word
	// rules has the number of words before each rule that ends a section with any.
	rules []int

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
	// undecoded counts the bytes that are no character, as when a character set is not named.
	undecoded int
	// armourLeft is how many phrases are still to be skipped.
	armourLeft int
}

type word struct {
	hash    uint64
	letters int
	// overlaps says that it shares characters with the words beside it.
	overlaps bool
}

// token is what has been read since the last space.
type token struct {
	letters     []byte
	letterCount int
	last        rune
	lateCapital bool
	consonants  int // At its end.
	// ignored says that it has a digit, or is a link, an address or gibberish.
	ignored bool
}

// full says that nothing which follows can change the keys.
func (t *text) full() bool { return len(t.words) >= maxWords || t.unspacedRead >= maxUnspacedRunes }

// legible returns the words, unless much of the text could not be decoded. What is left of it is then mostly a footer.
func (t *text) legible() []word {
	letters := 0
	for _, w := range t.words {
		letters += w.letters
	}
	if t.undecoded > letters/2 {
		return nil
	}
	return t.words
}

// readPlain sets apart quotations, a signature, and what follows a ruled line,
// since that is where mailing lists and replies put text that many messages share.
func (t *text) readPlain(source []byte) (aside, rest []byte) {
	for whole := range bytes.Lines(source) {
		line := bytes.TrimSpace(whole)
		ruled := bytes.HasPrefix(line, []byte("-----")) || bytes.HasPrefix(line, []byte("_____"))
		switch {
		case t.full():
			return nil, nil
		case string(line) == "--":
			return append(aside, source...), nil
		case ruled && len(t.words) >= ownWords || beginsForward(line, source[len(whole):]):
			return aside, source
		case bytes.HasPrefix(line, []byte(">")):
			aside = append(aside, whole...)
		default:
			if ruled {
				t.rule()
			}
			t.write(line)
			t.endToken()
		}
		source = source[len(whole):]
	}
	return aside, nil
}

// rule notes a line across the text, or the start of a quotation in HTML.
func (t *text) rule() {
	if n := len(t.words); n > 0 && (t.rules == nil || n > t.rules[len(t.rules)-1]) {
		t.rules = append(t.rules, n)
	}
}

// twoFields begin the header of a forwarded message, in any language.
var twoFields = regexp.MustCompile(`^\s*\pL[\pL-]* ?[:：].*\n\s*\pL[\pL-]* ?[:：]`)

// beginsForward tells the line above a forward, before which even a few words are a letter of their own, from that under a heading.
func beginsForward(line, rest []byte) bool {
	const mostBytes = 512
	return isRuled(line) && !bytes.HasPrefix(line, []byte("-----BEGIN PGP")) && twoFields.Match(rest[:min(len(rest), mostBytes)])
}

// write reads on in UTF-8. It folds accented, styled and full-width letters to plain ones.
func (t *text) write(b []byte) {
	for len(b) > 0 && !t.full() {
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
			if unicode.IsSpace(r) {
				t.endToken()
				continue
			}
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
		return isUnspaced(phrase[last-1]) || isUnspaced(next)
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

func (t *text) add(r rune) {
	switch {
	case r < utf8.RuneSelf:
		t.token.add(r)
	case r == utf8.RuneError:
		t.undecoded++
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
	if len(t.phrase) >= leastRowSigns && !slices.ContainsFunc(t.phrase, func(r rune) bool { return !strings.ContainsRune("*=_-~#", r) }) {
		t.rule()
	}
	if slices.ContainsFunc(t.phrase, isUnspaced) {
		blankLinks(t.phrase)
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

// blankLinks puts digits for the characters without spaces that may belong to a link or an address. Nothing
// shows where that ends and a sentence goes on, so only a run that is too long for a name is left.
func blankLinks(phrase []rune) {
	if !hasAddress(phrase) {
		phrase = phrase[linkStart(phrase):]
	}
	for len(phrase) > 0 {
		n := slices.IndexFunc(phrase, func(r rune) bool { return !isUnspaced(r) })
		if n < 0 {
			n = len(phrase)
		}
		for i := 0; i < n && n <= maxNameRunes; i++ {
			phrase[i] = '0'
		}
		phrase = phrase[max(n, 1):]
	}
}

func (k *token) add(r rune) {
	switch {
	case k.ignored:
	case unicode.IsLetter(r):
		k.ignored = k.last == '.' && k.letterCount > 0 // As in shop.example.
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
	if k.consonants++; r > 'z' || strings.ContainsRune("aeiouy", r) {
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
		return
	}
	// A word such as KQWZ or kQwz among ordinary ones may be a one-time code that happens to have no digit.
	code := k.lateCapital && !t.shouting && k.letterCount >= leastCodeLetters
	if t.shouting = k.lateCapital; !code {
		t.addWord(word{hash: hash(k.letters), letters: k.letterCount})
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
			t.addWord(word{hash: hash([]byte(string(t.unspaced))), letters: letters, overlaps: true})
			return
		}
	}
}

func (t *text) addWord(w word) {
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
