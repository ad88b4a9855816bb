package score

// This file changes messages as a spammer does who wants each copy to differ.

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/textproto"
	"regexp"
	"slices"
	"strings"

	mime "github.com/emersion/go-message"
	"golang.org/x/net/html"
)

// maxEdited bounds how many spams of a corpus are edited, since Pyzor is slow.
const maxEdited = 1000

// draft is a text part, in its own character set.
type draft struct {
	*rand.Rand
	text   []byte
	isHTML bool
	// passages are 100 words each, from wanted mail.
	passages [][][]byte
}

// edits begins with a copy that is only encoded anew. The others are judged where that one is listed.
var edits = []struct {
	name  string
	apply func(*draft)
}{
	{"no change", func(*draft) {}},
	{"one random word", (*draft).insertWord},
	{"5% of words replaced", func(d *draft) { d.replaceWords(d.randomWord) }},
	{"5% of words replaced by real ones", func(d *draft) { d.replaceWords(d.realWord) }},
	{"5% of words replaced by random letters", func(d *draft) { d.replaceWords(d.randomLetters) }},
	{"100 words appended", func(d *draft) { d.addParagraph(d.randomWords(), true) }},
	{"100 words prepended", func(d *draft) { d.addParagraph(d.randomWords(), false) }},
	{"100 words with punctuation prepended", func(d *draft) { d.addParagraph(d.punctuatedWords(), false) }},
	{"100 words of real prose appended", func(d *draft) { d.addParagraph(d.realProse(), true) }},
	{"100 words of real prose prepended", func(d *draft) { d.addParagraph(d.realProse(), false) }},
}

// Edit gives a sample of each corpus's spam its edited copies. Real words come from the ham of any corpus.
// If there is none, those edits use made-up words.
func Edit(corpora []*Corpus) {
	var passages [][][]byte
	for _, c := range corpora {
		passages = append(passages, passagesOf(c.ham)...)
	}
	for _, c := range corpora {
		addEditedCopies(c.spam, passages)
	}
}

var plainWord = regexp.MustCompile(`^[A-Za-z']+[.,?!]?$`)

func passagesOf(ham []*message) (passages [][][]byte) {
	for _, m := range ham {
		_, body, _ := bytes.Cut(bytes.ReplaceAll(m.raw, []byte("\r"), nil), []byte("\n\n"))
		if bytes.Contains(body, []byte("</")) {
			continue
		}
		words := slices.DeleteFunc(bytes.Fields(body), func(w []byte) bool { return !plainWord.Match(w) })
		if len(words) >= 100 {
			passages = append(passages, words[:100])
		}
	}
	return passages
}

func addEditedCopies(spam []*message, passages [][][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	scored := slices.DeleteFunc(slices.Clone(spam), func(m *message) bool { return !m.scored })
	for _, i := range random.Perm(len(scored))[:min(len(scored), maxEdited)] {
		m := scored[i]
		for _, e := range edits {
			raw, err := rewrite(m.raw, draft{Rand: random, passages: passages}, e.apply)
			if err != nil { // It is too malformed to be taken apart.
				m.edited = nil
				break
			}
			m.edited = append(m.edited, &message{Envelope: m.Envelope, raw: raw})
		}
	}
}

// rewrite applies an edit to every text part, and keeps the other parts as they are.
func rewrite(raw []byte, d draft, apply func(*draft)) ([]byte, error) {
	top, err := mime.Read(bytes.NewReader(raw))
	if top == nil {
		return nil, err
	}
	var out bytes.Buffer
	parts := multipart.NewWriter(&out)
	whole := "multipart/mixed"
	err = top.Walk(func(_ []int, e *mime.Entity, _ error) error {
		kind, _, _ := e.Header.ContentType()
		if kind = strings.ToLower(kind); strings.HasPrefix(kind, "multipart/") {
			if kind == "multipart/alternative" { // Or its HTML would pass for a footer to its plain text.
				whole = kind
			}
			return nil
		}
		text, _ := io.ReadAll(e.Body) // Of a badly encoded part, what comes before the fault.
		d.text, d.isHTML = text, strings.HasPrefix(kind, "text/html")
		if strings.HasPrefix(kind, "text/") {
			apply(&d)
		}
		return writePart(parts, e.Header.Get("Content-Type"), d.text)
	})
	if err != nil {
		return nil, err
	}
	err = parts.Close()
	return fmt.Appendf(nil, "MIME-Version: 1.0\r\nContent-Type: %s; boundary=%s\r\n\r\n%s", whole, parts.Boundary(), &out), err
}

func writePart(parts *multipart.Writer, kind string, contents []byte) error {
	w, err := parts.CreatePart(textproto.MIMEHeader{
		"Content-Type":              {cmp.Or(kind, "text/plain")},
		"Content-Transfer-Encoding": {"base64"},
	})
	if err != nil {
		return err
	}
	lines := slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, contents), 76))
	_, err = w.Write(bytes.Join(lines, []byte("\r\n")))
	return err
}

// randomWord can be pronounced, so that only a dictionary can tell it from a real one.
func (d *draft) randomWord() []byte {
	word := make([]byte, 3+d.IntN(7))
	for i := range word {
		letters := []string{"bcdfghklmnprstvw", "aeiou"}[i%2]
		word[i] = letters[d.IntN(len(letters))]
	}
	return word
}

func (d *draft) randomLetters() []byte {
	letters := make([]byte, 3+d.IntN(7))
	for i := range letters {
		letters[i] = byte('a' + d.IntN(26))
	}
	return letters
}

var word = regexp.MustCompile(`\S+`)

// words returns where each word begins and ends, with its punctuation. In HTML, they are those outside the markup.
func (d *draft) words() (spans [][]int) {
	if !d.isHTML {
		return word.FindAllIndex(d.text, -1)
	}
	tokens, at, inCode := html.NewTokenizer(bytes.NewReader(d.text)), 0, false
	for kind := tokens.Next(); kind != html.ErrorToken; kind = tokens.Next() {
		raw := tokens.Raw()
		if kind == html.TextToken && !inCode {
			for _, span := range word.FindAllIndex(raw, -1) {
				spans = append(spans, []int{at + span[0], at + span[1]})
			}
		}
		at += len(raw)
		name, _ := tokens.TagName()
		inCode = kind == html.StartTagToken && slices.Contains([]string{"style", "script", "title"}, string(name))
	}
	return spans
}

func (d *draft) insertWord() {
	if spans := d.words(); len(spans) > 0 {
		d.text = slices.Insert(d.text, spans[d.IntN(len(spans))][0], append(d.randomWord(), ' ')...)
	}
}

func (d *draft) replaceWords(replacement func() []byte) {
	spans := d.words()
	chosen := d.Perm(len(spans))[:(len(spans)+19)/20]
	slices.Sort(chosen)
	for _, i := range slices.Backward(chosen) {
		d.text = slices.Replace(d.text, spans[i][0], spans[i][1], replacement()...)
	}
}

var bodyStart, bodyEnd = regexp.MustCompile(`(?i)<body[^>]*>`), regexp.MustCompile(`(?i)</body`)

func (d *draft) randomWords() (words []byte) {
	for range 100 {
		words = append(append(words, d.randomWord()...), ' ')
	}
	return words
}

func (d *draft) punctuatedWords() (words []byte) {
	for range 100 {
		words = append(words, d.randomWord()...)
		if d.IntN(8) == 0 {
			words = append(words, ",."[d.IntN(2)])
		}
		words = append(words, ' ')
	}
	return words
}

func (d *draft) realProse() []byte {
	if len(d.passages) == 0 {
		return d.punctuatedWords()
	}
	return bytes.Join(d.passages[d.IntN(len(d.passages))], []byte(" "))
}

func (d *draft) realWord() []byte {
	words := bytes.Fields(d.realProse())
	return words[d.IntN(len(words))]
}

// addParagraph adds one that a reader would see.
func (d *draft) addParagraph(words []byte, atEnd bool) {
	start, end := 0, len(d.text)
	paragraph := fmt.Appendf(nil, "\n%s\n", words)
	if d.isHTML {
		paragraph = fmt.Appendf(nil, "<p>%s</p>", words)
		if span := bodyStart.FindIndex(d.text); span != nil {
			start = span[1]
		}
		if span := bodyEnd.FindIndex(d.text); span != nil {
			end = span[0]
		}
	}
	if atEnd {
		start = end
	}
	d.text = slices.Insert(d.text, start, paragraph...)
}
