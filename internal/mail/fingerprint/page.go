package fingerprint

// This file splits HTML into the text that a reader sees and the layout around it.

import (
	"bytes"
	"hash/fnv"
	"io"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

const (
	// maxElements is how many elements make up a layout.
	maxElements = 2000
	// formLabels is the fewest fields that make a table a form, which each sender fills in with other words.
	formLabels = 3
	// captionWords is the most that a field's name has, where no colon marks it.
	captionWords = 3
)

// page is what has been gathered from HTML.
type page struct {
	text text
	// elements has a hash of each element's name and of the names of its styles. Their values are left out.
	elements []uint64
	// Pages without a table or a picture are mostly typed by hand, and alike.
	hasTableOrPicture bool
	// typed counts the words that stand where a letter's do: in no table, link, heading or centred block.
	typed int
	// picturesFirst says that a picture comes before all of them. A note comes before its signature's.
	picturesFirst, hasPicture bool
	// labels counts the cells that end in a colon, as "Name:" does. The last text ended in one if afterColon is set.
	labels     int
	afterColon bool
	// captions counts the rows whose first cell has only a few words, and another beside it. The last row began at the word rowAt, and has had so many cells.
	captions, rowAt, cells int
	// linked says that the open anchor is a link. Outlook puts typed words in one that is only a bookmark.
	linked bool

	hiding hiding
}

// isDesigned says whether there is layout enough to tell the page from others, and it is no form.
func (p *page) isDesigned() bool {
	return p.hasTableOrPicture && p.labels < formLabels && distinctPairs(p.elements) >= leastElementPairs
}

func (p *page) write(shown []byte) {
	if trimmed := bytes.TrimSpace(shown); len(trimmed) > 0 {
		p.afterColon = bytes.HasSuffix(trimmed, []byte(":")) || bytes.HasSuffix(trimmed, []byte("："))
	}
	p.text.write(shown)
}

// inDesign says whether an element is open that nobody types a letter in.
func (p *page) inDesign() bool {
	open := p.hiding.around
	return p.linked && open[atom.A] > 0 || open[atom.Table]+open[atom.Center]+open[atom.H1]+open[atom.H2]+open[atom.H3]+open[atom.H4] > 0
}

func (p *page) read(r io.Reader) {
	tokens := html.NewTokenizer(r)
	for !p.text.full() {
		before, inDesign := len(p.text.words), p.inDesign()
		kind := tokens.Next()
		switch kind {
		case html.ErrorToken:
			p.text.endToken()
		case html.TextToken:
			if !p.hiding.hidden {
				p.write(tokens.Text())
			}
		case html.StartTagToken, html.SelfClosingTagToken:
			p.open(tokens, kind == html.SelfClosingTagToken)
		case html.EndTagToken:
			name, _ := tokens.TagName()
			p.close(atom.Lookup(name))
		}
		if !inDesign {
			p.typed += len(p.text.words) - before
		}
		if kind == html.ErrorToken {
			return
		}
	}
}

func (p *page) open(tokens *html.Tokenizer, selfClosing bool) {
	name, _ := tokens.TagName()
	tag := atom.Lookup(name)
	encloses := !selfClosing && !isVoid(tag)
	code := tag == atom.Style || tag == atom.Script || tag == atom.Title
	if !code || selfClosing {
		tokens.NextIsNotRawText() // Or the markup inside a <noscript> or <textarea> would pass for words.
	}
	if p.hiding.start(tag); p.hiding.hidden {
		if encloses {
			p.hiding.enter(tag, false)
		}
		return
	}
	styles, hidden, linked := stylesOf(tokens)
	if encloses {
		p.hiding.enter(tag, code || hidden)
	}
	if code || hidden {
		return
	}
	if separatesWords(tag) {
		p.text.endToken()
	}
	p.countCaptions(tag)
	if tag == atom.A {
		p.linked = linked
	}
	if (tag == atom.Hr || tag == atom.Blockquote) && !p.inDesign() {
		p.text.rule()
	}
	if isLayout(tag, len(styles) > 0) && len(p.elements) < maxElements {
		p.elements = append(p.elements, hash(append(styles, tag.String()...)))
		isPicture := tag == atom.Img || tag == atom.Image
		if p.hasTableOrPicture = p.hasTableOrPicture || isPicture || tag == atom.Table; isPicture && !p.hasPicture {
			p.hasPicture, p.picturesFirst = true, p.typed <= 0 && (p.inDesign() || len(p.text.phrase) == 0)
		}
	}
}

func (p *page) countCaptions(opened atom.Atom) {
	switch opened {
	case atom.Tr:
		p.rowAt, p.cells = len(p.text.words), 0
	case atom.Td, atom.Th:
		words := len(p.text.words) - p.rowAt
		if p.cells++; p.cells == 2 && words > 0 && words <= captionWords {
			p.captions++
		}
	}
}

func (p *page) close(tag atom.Atom) {
	if !p.hiding.end(tag) || !separatesWords(tag) {
		return
	}
	p.text.endToken()
	p.linked = p.linked && tag != atom.A
	if p.afterColon && (tag == atom.Th || tag == atom.Td) {
		p.labels++
		p.afterColon = false
	}
}

// stylesOf returns the names of the attributes and CSS properties that style an element, whether they hide it, and whether it links.
func stylesOf(element *html.Tokenizer) (names []byte, hidden, linked bool) {
	for more := true; more; {
		var name, value []byte
		name, value, more = element.TagAttr()
		switch string(name) {
		case "align", "valign", "width", "height", "color", "bgcolor", "size", "face", "border", "cellpadding", "cellspacing":
			names = append(append(names, name...), ' ')
		case "href":
			linked = true
		case "style":
			for declaration := range bytes.SplitSeq(bytes.ToLower(value), []byte(";")) {
				if property, setting, ok := bytes.Cut(declaration, []byte(":")); ok {
					property = bytes.TrimSpace(property)
					names = append(append(names, property...), ' ')
					hidden = hidden || hides(property, setting)
				}
			}
		}
	}
	return names, hidden, linked
}

func hides(property, setting []byte) bool {
	setting, _, _ = bytes.Cut(setting, []byte("!")) // As in "none !important".
	setting = bytes.TrimSpace(setting)
	switch string(property) {
	case "display":
		return string(setting) == "none"
	case "visibility":
		return string(setting) == "hidden"
	case "opacity":
		return string(setting) == "0"
	}
	return false
}

// isLayout leaves out what a mail server may add, made-up elements, and those that only break text into lines.
func isLayout(tag atom.Atom, styled bool) bool {
	switch tag {
	case 0, atom.Html, atom.Head, atom.Meta, atom.Body, atom.Tbody, atom.Br:
		return false
	case atom.P, atom.Div, atom.Span:
		return styled
	}
	return true
}

func isVoid(tag atom.Atom) bool {
	switch tag {
	case atom.Area, atom.Base, atom.Br, atom.Col, atom.Embed, atom.Hr, atom.Image, atom.Img, atom.Input, atom.Link, atom.Meta, atom.Source, atom.Wbr:
		return true
	}
	return false
}

func separatesWords(tag atom.Atom) bool {
	switch tag {
	case atom.A, atom.Br, atom.Hr, atom.P, atom.Div, atom.Center, atom.Blockquote, atom.Li,
		atom.Table, atom.Tr, atom.Td, atom.Th, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6:
		return true
	}
	return false
}

func hash(b []byte) uint64 {
	h := fnv.New64a()
	h.Write(b)
	return h.Sum64()
}
