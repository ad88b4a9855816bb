package fingerprint

// This file splits a text into words and punctuation.

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// A longer run of letters is encoded data.
	maxWordLetters = 20
	// A shorter word in capitals is an abbreviation, not a code.
	leastCodeLetters = 4
	// So many consonants in a row are more often random letters than a word.
	gibberishConsonants = 4
	// So many words without punctuation are filler, not prose.
	fillerWords = 50
	// With this many words, a part has a text of its own, and not just a heading.
	ownWords = 10
	// One Arabic ligature would fold to four words, and multiply the work.
	maxFoldedBytes = 9
)

// text gathers hashes of a text's first words and punctuation marks, in order.
type text struct {
	words []word
	marks []uint64

	token token
	// shouting says that the last word had capitals after its first letter.
	shouting bool
	// unpunctuated is how many words have come since the last mark.
	unpunctuated int
}

type word struct {
	hash    uint64
	letters int
}

// token is what has been read since the last space.
type token struct {
	letters, marks []byte
	letterCount    int
	last           rune
	lateCapital    bool
	consonants     int // At its end.
	// ignored says that it has a digit, or is a link, an address or gibberish.
	ignored bool
}

// full says that nothing which follows can change the keys.
func (t *text) full() bool {
	return len(t.words)-t.unpunctuated >= manyWords && len(t.marks) >= longTextMarks
}

// readPlain leaves out quotations, a signature, and what follows a ruled line,
// since that is where mailing lists and replies put text that many messages share.
func (t *text) readPlain(r io.Reader) {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxTextBytes+1)
	for !t.full() && lines.Scan() {
		line := bytes.TrimSpace(lines.Bytes())
		ruled := bytes.HasPrefix(line, []byte("-----")) || bytes.HasPrefix(line, []byte("_____"))
		if string(line) == "--" || ruled && len(t.words) >= ownWords {
			return
		}
		if !bytes.HasPrefix(line, []byte(">")) {
			t.write(line)
			t.endToken()
		}
	}
}

// write reads on in UTF-8. It folds accented, styled and full-width letters to plain ones.
func (t *text) write(b []byte) {
	for len(b) > 0 && !t.full() {
		_, size := utf8.DecodeRune(b)
		var plain []byte
		if size > 1 {
			plain = norm.NFKD.Properties(b).Decomposition()
		}
		if plain == nil || len(plain) > maxFoldedBytes {
			plain = b[:size]
		}
		for _, r := range string(plain) {
			t.add(r)
		}
		b = b[size:]
	}
}

func (t *text) add(r rune) {
	switch {
	case unicode.IsSpace(r):
		t.endToken()
	case r < utf8.RuneSelf:
		t.token.add(r)
	case r == utf8.RuneError || unicode.In(r, unicode.Cf, unicode.M): // Unseen characters, and accents.
	case unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai):
		// These scripts have no spaces, so each character is taken as a word, and not as a short one.
		t.endToken()
		t.token.add(r)
		t.token.letterCount *= leastWordLetters
		t.endToken()
		t.unpunctuated = 0 // Thai has no punctuation either.
	default:
		t.token.add(r)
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
	case r != k.last:
		k.marks = utf8.AppendRune(k.marks, r)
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
	k := t.token
	t.token = token{letters: k.letters[:0], marks: k.marks[:0]}
	if k.ignored || k.letterCount > maxWordLetters {
		return
	}
	if k.letterCount > 0 {
		// A word such as KQWZ or kQwz among ordinary ones may be a one-time code that happens to have no digit.
		code := k.lateCapital && !t.shouting && k.letterCount >= leastCodeLetters
		if t.shouting = k.lateCapital; code {
			return
		}
		t.addWord(word{hash(k.letters), k.letterCount})
	}
	if len(k.marks) > 0 {
		t.unpunctuated = 0
		if len(t.marks) < longTextMarks {
			t.marks = append(t.marks, hash(k.marks))
		}
	}
}

// addWord takes the words since the last mark back once they prove to be filler.
func (t *text) addWord(w word) {
	if t.unpunctuated == 0 && len(t.words) >= manyWords {
		return
	}
	switch t.unpunctuated++; {
	case t.unpunctuated < fillerWords:
		t.words = append(t.words, w)
	case t.unpunctuated == fillerWords:
		t.words = t.words[:len(t.words)-(fillerWords-1)]
	}
}
