package fingerprint

// This file decides what a key rests on, when a message has several texts.
//
// Nothing shows which of them is the letter, and which a banner or a footer that unrelated letters have too.
// So the longest is sampled, and the others are hashed whole into every key. A wrong choice then only keeps near copies apart.

import (
	"cmp"
	"slices"
)

// letterWords is more than most banners have. So many words, beside a shorter aside, are the letter.
const letterWords = 100

// noteWords is enough for a note and its signature, or for a gateway's banners. A longer section below a label may be a mail merge, with the reader's name in it.
const noteWords = 2 * endWords

// piece is one text part. A plain one has no elements.
type piece struct {
	page
	html bool
	// aside has a plain part's quotations and signature.
	aside text
	// rest follows a ruled line or a MIME field. It may be the letter, however much stands above it.
	rest text
}

func (p *piece) isPlain() bool   { return !p.html }
func (p *piece) isHTML() bool    { return p.html }
func (p *piece) showsHTML() bool { return p.html && len(p.text.words) > 0 }

// shownOf returns what counts among alternatives: the HTML, which takes the plain text's words if it has none.
func shownOf(alternatives []*piece) []*piece {
	html, plain := slices.IndexFunc(alternatives, (*piece).isHTML), slices.IndexFunc(alternatives, (*piece).isPlain)
	if html < 0 || plain < 0 {
		return alternatives
	}
	if shown := slices.IndexFunc(alternatives, (*piece).showsHTML); shown >= 0 {
		for _, p := range alternatives {
			if p.isPlain() {
				alternatives[shown].keepUnshown(p)
			}
		}
		return slices.DeleteFunc(alternatives, (*piece).isPlain)
	}
	to, from := alternatives[html], alternatives[plain]
	to.text, to.aside, to.rest, to.typed = from.text, from.aside, from.rest, len(from.text.words)
	return slices.Delete(alternatives, plain, plain+1)
}

// keepUnshown adds to the rest those words of a plain alternative that p lacks, if they may be a letter and p its banner.
func (p *piece) keepUnshown(plain *piece) {
	shown := make(map[uint64]bool, len(p.text.words))
	for _, w := range p.text.words {
		shown[w.hash] = true
	}
	all := slices.Concat(plain.text.words, plain.aside.words, plain.rest.words)
	count := len(all)
	lacked := slices.DeleteFunc(all, func(w word) bool { return shown[w.hash] })
	if 2*len(lacked) > count || len(lacked) >= leastMembers && len(p.text.words) < letterWords {
		p.rest.words = append(p.rest.words, lacked...)
	}
}

// divide returns the page to sample, and the hashes of all the other words. Bytes that are no characters count against that page wherever they are.
func divide(pieces []*piece) (sampled page, others []uint64) {
	if len(pieces) == 0 {
		return page{}, nil
	}
	longest := slices.MaxFunc(pieces, func(a, b *piece) int {
		return cmp.Or(cmp.Compare(len(a.text.words), len(b.text.words)), cmp.Compare(len(a.elements), len(b.elements)))
	})
	sampled, others = longest.page, longest.text.aboveRules()
	bind := func(t *text) {
		sampled.text.undecoded += t.undecoded
		others = appendHashes(others, t.words)
	}
	for _, p := range pieces {
		if p != longest {
			bind(&p.text)
		}
		if len(p.text.words) < max(letterWords, len(p.aside.words)) {
			bind(&p.aside)
		}
		bind(&p.rest)
	}
	return sampled, others
}

// aboveRules returns something of each section that has a rule and more words below it. Any of them may be the letter,
// above a disclaimer or what it answers. A short one is taken whole, and of another a pair from each third.
func (t *text) aboveRules() (hashes []uint64) {
	start := 0
	for _, end := range t.rules {
		below := len(t.words) - end
		if below <= 0 {
			break
		}
		section := t.words[start:end]
		note := start > 0 && start <= noteWords && len(section) <= noteWords // below a label or a banner
		switch {
		case below <= min(end, endWords) && !note:
			// So short a footer is one of the text's ends. With a banner, it could outweigh a note.
		case len(section) < leastMembers, end < below && (start == 0 || note):
			hashes = appendHashes(hashes, section)
		default:
			for _, third := range thirdsOf(section) {
				hashes = append(hashes, allPairs(third).sample(hash([]byte("section")), 1)...)
			}
		}
		start = end
	}
	return hashes
}
