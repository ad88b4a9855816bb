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

// page is what has been gathered from one text part. A plain one has no elements.
type page struct {
	text text
	html bool
	// source is the part, decoded.
	source []byte
	// opensWithElement says that a picture or a link comes first, as a logo does.
	opensWithElement bool
	// linked says that it has a link.
	linked bool
	// elements has a hash of each element's name and of the names of its styles. Their values are left out.
	elements []uint64
	hiding   hiding
	// hiddenWords are hidden by an inline style. insists says that another style may overrule it.
	hiddenWords int
	insists     bool
	// conditional says that a comment has a letter's worth of words that only Outlook shows.
	conditional bool
}

func (p *page) read(r io.Reader) {
	tokens := html.NewTokenizer(r)
	for !p.text.full() {
		switch kind := tokens.Next(); kind {
		case html.ErrorToken:
			p.text.endToken()
			return
		case html.TextToken:
			p.write(tokens.Text())
		case html.CommentToken:
			p.conditional = p.conditional || showsWords(tokens.Raw())
		case html.StartTagToken, html.SelfClosingTagToken:
			p.open(tokens, kind == html.SelfClosingTagToken)
		case html.EndTagToken:
			name, _ := tokens.TagName()
			if tag := atom.Lookup(name); p.hiding.end(tag) && separatesWords(tag) {
				p.text.write([]byte(" "))
			}
		}
	}
}

func (p *page) write(text []byte) {
	switch {
	case !p.hiding.hidden:
		p.text.write(text)
	case p.hiding.hider == atom.Style:
		p.insists = p.insists || hasCue(string(text), overrulingCues)
	case !isCode(p.hiding.hider) && p.hiddenWords < letterWords:
		for range bytes.FieldsSeq(text) {
			p.hiddenWords++
		}
	}
}

// showsWords says whether a comment is a conditional one, with enough words for a letter between two of its tags.
func showsWords(comment []byte) bool {
	rest, conditional := bytes.CutPrefix(comment, []byte("<!--[if"))
	for conditional && len(rest) > 0 {
		var text []byte
		_, rest, _ = bytes.Cut(rest, []byte(">"))
		text, rest, _ = bytes.Cut(rest, []byte("<"))
		text = bytes.TrimSpace(text)
		if isStyle := bytes.IndexByte(text, '{') >= 0; !isStyle && len(bytes.Fields(text[:min(len(text), sentencesBytes)])) >= letterWords {
			return true
		}
	}
	return false
}

func isCode(tag atom.Atom) bool { return tag == atom.Style || tag == atom.Script || tag == atom.Title }

func (p *page) open(tokens *html.Tokenizer, selfClosing bool) {
	name, _ := tokens.TagName()
	tag := atom.Lookup(name)
	encloses := !selfClosing && !isVoid(tag)
	code := isCode(tag)
	if !code || selfClosing {
		tokens.NextIsNotRawText() // Or the markup inside a <noscript> or <textarea> would pass for words.
	}
	styles, hidden, shown := stylesOf(tokens)
	p.insists = p.insists || hidden && shown.itself
	if p.hiding.start(tag); p.hiding.hidden {
		p.insists = p.insists || shown.withinHidden
		if encloses {
			p.hiding.enter(tag, false)
		}
		return
	}
	if encloses {
		p.hiding.enter(tag, code || hidden)
	}
	if code || hidden {
		return
	}
	if separatesWords(tag) {
		p.text.write([]byte(" "))
	}
	switch tag {
	case atom.A, atom.Img, atom.Video:
		p.linked = p.linked || tag == atom.A
		p.opensWithElement = p.text.show() || p.opensWithElement
	case atom.Hr:
		p.text.rule()
	}
	if isLayout(tag, len(styles) > 0) && len(p.elements) < maxElements {
		p.elements = append(p.elements, hash(append(styles, tag.String()...)))
	}
}

// overrulingCues are in a style sheet that may show what an inline style hides.
var overrulingCues = cuesOf("important visibility animation")

// showing says how an element's style may show it: though that style also hides it, or though its parent's does.
type showing struct{ itself, withinHidden bool }

// stylesOf returns the names of the attributes and CSS properties that style an element, and whether they hide it.
func stylesOf(element *html.Tokenizer) (names []byte, hidden bool, shown showing) {
	var hider []byte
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
					if hides(property, setting) {
						hidden, hider = true, property
					} else {
						shown.itself = shown.itself || hidden && bytes.Equal(property, hider)
						shown.withinHidden = shown.withinHidden || string(property) == "visibility"
					}
				}
			}
		}
	}
	return names, hidden, shown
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
