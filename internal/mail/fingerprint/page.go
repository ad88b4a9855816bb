package fingerprint

// This file splits HTML into the text that a reader sees and the layout around it.

import (
	"bytes"
	"hash/fnv"
	"io"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// maxElements is how many elements make up a layout.
const maxElements = 2000

// page is what has been gathered from HTML.
type page struct {
	text text
	// elements has a hash of each element's name and of the names of its styles. Their values are left out.
	elements []uint64
	// Pages without a table or a picture are mostly typed by hand, and alike.
	hasTableOrPicture bool
	// typed counts the words that stand where a letter's do: in no table, link, heading or centred block.
	typed int

	hiding hiding
}

// ownsLayout is false if any word may have been typed. The layout may then be that of a signature,
// a banner or a mail program, which unrelated letters have too.
func (p *page) ownsLayout() bool { return p.hasTableOrPicture && p.typed <= 0 }

// inDesign says whether an element is open that nobody types a letter in.
func (p *page) inDesign() bool {
	open := p.hiding.around
	return open[atom.Table]+open[atom.A]+open[atom.Center]+open[atom.H1]+open[atom.H2]+open[atom.H3]+open[atom.H4] > 0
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
				p.text.write(tokens.Text())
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
	styles, hidden := stylesOf(tokens)
	if encloses {
		p.hiding.enter(tag, code || hidden)
	}
	if code || hidden {
		return
	}
	if separatesWords(tag) {
		p.text.endToken()
	}
	if (tag == atom.Hr || tag == atom.Blockquote) && !p.inDesign() {
		p.text.rule()
	}
	if isLayout(tag, len(styles) > 0) && len(p.elements) < maxElements {
		p.elements = append(p.elements, hash(append(styles, tag.String()...)))
		p.hasTableOrPicture = p.hasTableOrPicture || tag == atom.Table || tag == atom.Img || tag == atom.Image
	}
}

func (p *page) close(tag atom.Atom) {
	if p.hiding.end(tag) && separatesWords(tag) {
		p.text.endToken()
	}
}

// stylesOf returns the names of the attributes and CSS properties that style an element, and whether they hide it.
func stylesOf(element *html.Tokenizer) (names []byte, hidden bool) {
	for more := true; more; {
		var name, value []byte
		name, value, more = element.TagAttr()
		switch string(name) {
		case "align", "valign", "width", "height", "color", "bgcolor", "size", "face", "border", "cellpadding", "cellspacing":
			names = append(append(names, name...), ' ')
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
	return names, hidden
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
