package fingerprint

// This file takes the recipient out of a text.

import (
	"io"
	"net/mail"
	"slices"
	"strings"
	"unicode"

	"github.com/emersion/go-message"
	"golang.org/x/text/unicode/norm"
)

const (
	// A greeting begins within a text's first words, and names somebody in a few more.
	greetingWithinWords = 40
	maxNameWords        = 4
	// maxToBytes is the longest To header in which a recipient's name is looked for.
	maxToBytes = 512
	// maxPathWordBytes is the longest piece of a link that passes for a word.
	maxPathWordBytes = 15
)

var greetings = []string{
	"dear", "hi", "hello", "hey", "greetings", "hallo", "liebe", "lieber", "beste", "hej",
	"bonjour", "cher", "chère", "hola", "estimado", "estimada", "olá", "ciao", "gentile", "здравствуйте",
}

// personalStems mark a message whose links may open one person's account or
// documents. Links are mostly in English, whatever the language of the text.
var personalStems = []string{
	"passw", "reset", "verif", "confirm", "activat", "login", "signin", "sign-in", " sign in", " log in", "token=",
	"invit", "invoice", "receipt", "download", "parcel", "shipment", "your order",
	"kennwort", "bestätig", "contraseña", "vérif", "senha", "wachtwoord", "парол", "密码", "パスワード",
}

// words adds a text's letters and digits to the digest. Spaces and punctuation
// are left out, since wrapping, quoting styles and character sets change them.
func (d *digest) words(text string) {
	text = strings.Map(visible, norm.NFC.String(text))
	unwrapped := strings.Join(strings.Fields(strings.ToLower(text)), " ")
	d.personal = d.personal || isPersonal(unwrapped)
	var greeting greeting
	letterBytes, inSignature := 0, false
	for line := range strings.Lines(text) {
		inSignature = inSignature || strings.TrimSpace(line) == "--"
		for word := range strings.FieldsSeq(line) {
			word, link := cutLink(word)
			if kept := d.kept(word, &greeting); kept != "" {
				d.write([]byte(kept))
				if !inSignature {
					letterBytes += len(kept)
				}
			}
			d.link(link)
		}
		greeting.endLine()
	}
	d.substantial = d.substantial || letterBytes >= minLetterBytes
}

// kept returns what of a word, if anything, is the same for every recipient.
func (d *digest) kept(word string, g *greeting) string {
	letters := alphanumeric(word)
	lower := strings.ToLower(letters)
	if g.names(word, lower) || d.recipientNames[letters] || isAddress(word) {
		return ""
	}
	return lower
}

func isPersonal(unwrapped string) bool {
	return slices.ContainsFunc(personalStems, func(stem string) bool { return strings.Contains(unwrapped, stem) })
}

func visible(r rune) rune {
	if r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector) {
		return -1
	}
	return r
}

func isSeparator(r rune) bool {
	return !unicode.IsLetter(r) && !unicode.IsDigit(r) && (r <= unicode.MaxASCII || !unicode.IsMark(r))
}

func alphanumeric(word string) string {
	return strings.Map(func(r rune) rune {
		if isSeparator(r) {
			return -1
		}
		return r
	}, word)
}

// isAddress takes only ASCII, since in a script without spaces a "word" is a whole sentence.
func isAddress(word string) bool {
	local, domain, _ := strings.Cut(word, "@")
	return local != "" && strings.Contains(domain, ".") && !strings.ContainsFunc(word, isWide)
}

func isWide(r rune) bool { return r > unicode.MaxASCII }

// greeting finds the name in a text's first "Dear ...,".
type greeting struct {
	words     int
	found     bool
	nameWords int // How many of the next words may be a name.
}

func (g *greeting) names(word, lower string) bool {
	g.words++
	isName := g.nameWords > 0 && !strings.ContainsFunc(lower, unicode.IsDigit)
	switch {
	case g.nameWords > 0:
		g.nameWords--
	case !g.found && g.words <= greetingWithinWords && slices.Contains(greetings, lower) && (g.words == 1 || word != strings.ToLower(word)):
		g.found, g.nameWords = true, maxNameWords
	}
	if strings.ContainsAny(word, ",!:") {
		g.nameWords = 0
	}
	return isName
}

func (g *greeting) endLine() { g.nameWords = 0 }

// recipientNames returns the capitalised words of the one recipient's name, so
// that a Mark keeps "mark" in his copy.
func recipientNames(h message.Header) map[string]bool {
	to := h.Get("To")
	if len(to) > maxToBytes {
		return nil
	}
	address, err := mail.ParseAddress(to)
	if err != nil {
		return nil
	}
	names := map[string]bool{}
	for word := range strings.FieldsSeq(norm.NFC.String(address.Name)) {
		if name := alphanumeric(word); len(name) > 1 && name != strings.ToLower(name) {
			names[name] = true
		}
	}
	return names
}

// cutLink splits a word where a link begins.
func cutLink(word string) (before, link string) {
	for _, scheme := range []string{"https://", "http://"} {
		if before, link, ok := strings.Cut(word, scheme); ok {
			if end := strings.IndexFunc(link, isWide); end >= 0 {
				return before + link[end:], link[:end]
			}
			return before, link
		}
	}
	return word, ""
}

// link adds a link in two forms: whole but for addresses, and as its host and the words of its path.
func (d *digest) link(link string) {
	if link == "" {
		return
	}
	for piece := range strings.FieldsFuncSeq(link, func(r rune) bool { return strings.ContainsRune("/?#&=", r) }) {
		if !isAddress(strings.ReplaceAll(piece, "%40", "@")) {
			io.WriteString(d.withTokens, alphanumeric(piece))
		}
	}
	if query := strings.IndexAny(link, "?#"); query >= 0 {
		link = link[:query]
	}
	host, path, _ := strings.Cut(link, "/")
	io.WriteString(d.withoutTokens, strings.ToLower(alphanumeric(host)))
	for segment := range strings.SplitSeq(path, "/") {
		if !isToken(segment) {
			io.WriteString(d.withoutTokens, alphanumeric(segment))
		}
	}
}

func isToken(segment string) bool {
	return strings.ContainsAny(segment, "0123456789@%=") || segment != strings.ToLower(segment) ||
		slices.ContainsFunc(strings.FieldsFunc(segment, isSeparator), func(w string) bool { return len(w) > maxPathWordBytes })
}
