// Package fingerprint gives a message one key that can mark it, and traits that can only hint.
//
// The copy key is made of all the words that a reader sees, so no banner, footer or template gives it to two different
// letters. Traits are what near copies tend to share. Nothing depends on how the text was encoded, on a number in it,
// or on a link's path, so no key can give away a one-time code.
//
// Relays count together only if they agree on every rule here, so a change to one needs a new Version.
// docs/keys.md explains the recipe, and what a sender who knows it can do.
package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
)

const (
	// Version names the recipe, and is hashed into every key. It ends in a digest of what the recipe makes of the
	// test vectors, which a test checks: so their keys cannot change while it stays the same.
	Version = "tallyfold mail 6.a9ec05b2"
	// Size is the length of a key. In hex it fits one DNS label.
	Size = 20
	// markBytes end each key, and are the same in all those of one Version.
	markBytes = 2
)

const (
	// maxWords of each part are read.
	maxWords = 5000
	// nameWords is the longest run of capitalised words that is taken for a name.
	nameWords = 3
	// leastMembers is above what a phone adds to an empty message.
	leastMembers = 7
)

// marks has that of each version.
var marks = map[string][sha256.Size]byte{
	Version:       sha256.Sum256([]byte(Version)),
	WholeVersion:  sha256.Sum256([]byte(WholeVersion)),
	OriginVersion: sha256.Sum256([]byte(OriginVersion)),
}

func markOf(version string) []byte {
	digest := marks[version]
	return digest[:markBytes]
}

// Outdated says that a fingerprint is as long as a key, but was not made by this recipe.
func Outdated(fingerprint []byte) bool {
	return len(fingerprint) == Size && !OfContents(fingerprint) && !bytes.HasSuffix(fingerprint, markOf(OriginVersion))
}

// OfContents says that a fingerprint is a key that this recipe made of what a message says, so that a saved copy has it too.
func OfContents(fingerprint []byte) bool {
	return len(fingerprint) == Size && (bytes.HasSuffix(fingerprint, markOf(Version)) || bytes.HasSuffix(fingerprint, markOf(WholeVersion)))
}

// Sketch is what a message's keys are made from. The zero value gives none.
type Sketch struct {
	// Spared says why no count marks the message, whoever sent it. It is empty if the message can be.
	Spared string

	// copies has a digest of all its words, and one of those of a message that it returns.
	copies                   [][]byte
	traits                   []client.Trait
	outline, whole, template []byte
	mailer, answers          []byte
	reply, bare              bool
	automatic, byList        bool
	// sources are the text parts that were read, decoded but with their markup.
	sources [][]byte
}

// Read sketches a message, given with its header. Any input is safe, and its cost is bounded whatever its size.
func Read(raw []byte) Sketch {
	b := readBody(bytes.TrimPrefix(raw, []byte("\ufeff")), new(work))
	written := b.written()
	personal := b.isPersonal(written)
	s := Sketch{Spared: b.spared(written, personal), copies: b.copies(), traits: b.traits(), sources: b.sources}
	s.automatic, s.byList = s.Spared == sparedAsAutomatic || personal && b.opensWithCode(written), isByList(b.header)
	s.mailer, s.answers = b.mailer(), MessageID(field(b.header, "In-Reply-To"))
	s.outline = outlineOf(s.copies, s.traits)
	s.whole, s.template, s.bare = b.whole(s, personal)
	// A bounce names the message that it answers too, and must not escape the hints by that.
	s.reply = isReply(b.header) && !isAutomatic(b.header)
	if b.enclosed != nil && isAutomatic(b.header) {
		returned := readBody(b.enclosed, b.work)
		s.copies = append(s.copies, returned.copies()...)
		s.traits = append(s.traits, returned.passages(false)...) // It may be a letter of the relay's own user.
	}
	if s.copies == nil && !b.unread {
		s.Spared = "it is empty or nearly so"
	}
	return s
}

// Describe fills in a message's keys and traits. Its From and Aligned must have been set.
func (s Sketch) Describe(m *client.Message) {
	domain := domainOf(m.From)
	m.Named = m.Aligned && s.names(domain)
	m.Spared, m.Reply, m.Traits, m.Whole = s.Spared != "", s.reply, slices.Clone(s.traits), s.whole
	m.Outline, m.Template, m.Bare = s.outline, s.template, s.bare
	m.Tailored, m.ByList = m.Spared && !s.automatic, s.byList
	m.Mailer, m.Answers = s.mailer, s.answers
	for _, digest := range s.copies {
		m.Keys = append(m.Keys, client.Key{Fingerprint: keyOf(ScopeOf(*m), "copy", digest)})
		if m.Aligned { // Only the node can tell whether the sender is familiar.
			m.FamiliarKeys = append(m.FamiliarKeys, client.Key{Fingerprint: keyOf(ownScope(domain), "copy", digest)})
		}
	}
}

func domainOf(address string) string { return address[strings.LastIndexByte(address, '@')+1:] }

// copies returns a digest of the triples of every part, without names.
// There is none if some text was not read, since that may be the letter.
func (b *body) copies() [][]byte {
	var triples []uint64
	for _, p := range b.pages {
		triples = appendTriples(triples, withoutNames(p.text.words))
	}
	if triples = distinct(triples); b.unread || len(triples) < leastMembers {
		return nil
	}
	digest := sha256.New()
	_ = binary.Write(digest, binary.BigEndian, triples) // A hash takes any write.
	return [][]byte{digest.Sum(nil)}
}

func withoutNames(words []word) []word {
	kept := make([]word, 0, len(words))
	for len(words) > 0 {
		run := 1
		for run < len(words) && words[run].capital == words[0].capital {
			run++
		}
		if !words[0].capital || run > nameWords {
			kept = append(kept, words[:run]...)
		}
		words = words[run:]
	}
	return kept
}

// appendTriples adds a hash of every three words in a row. A shorter text gives a hash for each word.
func appendTriples(hashes []uint64, words []word) []uint64 {
	hashes = slices.Grow(hashes, len(words))
	for i, w := range words {
		if len(words) < 3 {
			hashes = append(hashes, w.hash)
		} else if i >= 2 {
			hashes = append(hashes, pairOf(pairOf(words[i-2].hash, words[i-1].hash), w.hash))
		}
	}
	return hashes
}

func keyOf(scope Scope, kind string, value []byte) []byte {
	return keyUnder(Version, scope, kind, value)
}

func keyUnder(version string, scope Scope, kind string, value []byte) []byte {
	return appendKey(make([]byte, 0, Size), append(keyPrefix(version, scope, kind), value...), markOf(version))
}

// keyPrefix is what comes before a value in the text that is hashed. It has room for any trait's.
func keyPrefix(version string, scope Scope, kind string) []byte {
	text := make([]byte, 0, 128)
	for _, name := range []string{version, string(scope), kind} {
		text = append(append(text, name...), 0)
	}
	return text
}

func appendKey(keys, text, mark []byte) []byte {
	sum := sha256.Sum256(text)
	return append(append(keys, sum[:Size-markBytes]...), mark...)
}

func pairOf(a, b uint64) uint64 { return scramble(scramble(a) + b) }

// scramble is the permutation that ends SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
