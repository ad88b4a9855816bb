package fingerprint

// This file decides what a key rests on, when a message has several texts.
//
// Nothing shows which of them is the letter, and which a banner or a footer that unrelated letters have too.
// So the longest is sampled, and the others are hashed whole into every key. A wrong choice then only keeps near copies apart.

import (
	"cmp"
	"slices"
)

// letterWords is more than a banner has. So many words, above a shorter aside, are the letter.
const letterWords = 100

// piece is one text part. A plain one has no elements.
type piece struct {
	page
	html bool
	// aside is what a plain part has besides its text: quotations, a signature, and what follows a ruled line.
	aside text
}

func (p *piece) isPlain() bool   { return !p.html }
func (p *piece) isHTML() bool    { return p.html }
func (p *piece) showsHTML() bool { return p.html && len(p.text.words) > 0 }

// shownOf returns what counts among alternatives: the HTML, which takes the plain text's words if it has none.
func shownOf(alternatives []*piece) []*piece {
	if slices.ContainsFunc(alternatives, (*piece).showsHTML) {
		return slices.DeleteFunc(alternatives, (*piece).isPlain)
	}
	html, plain := slices.IndexFunc(alternatives, (*piece).isHTML), slices.IndexFunc(alternatives, (*piece).isPlain)
	if html < 0 || plain < 0 {
		return alternatives
	}
	alternatives[html].text, alternatives[html].aside = alternatives[plain].text, alternatives[plain].aside
	return slices.Delete(alternatives, plain, plain+1)
}

// divide returns the page to sample, and the hashes of all the other words. Bytes that are no characters count against that page wherever they are.
func divide(pieces []*piece) (sampled page, others []uint64) {
	if len(pieces) == 0 {
		return page{}, nil
	}
	longest := slices.MaxFunc(pieces, func(a, b *piece) int {
		return cmp.Or(cmp.Compare(len(a.text.words), len(b.text.words)), cmp.Compare(len(a.elements), len(b.elements)))
	})
	sampled = longest.page
	bind := func(t *text) {
		sampled.text.undecoded += t.undecoded
		for _, w := range t.words {
			others = append(others, w.hash)
		}
	}
	for _, p := range pieces {
		if p != longest {
			bind(&p.text)
		}
		if len(p.text.words) < max(letterWords, len(p.aside.words)) {
			bind(&p.aside)
		}
	}
	return sampled, others
}
