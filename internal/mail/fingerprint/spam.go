package fingerprint

// This file has the keys under which reports of spam are counted, apart from sightings.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
)

// Spam is the scope of those keys. Signed and unsigned mail share it, since filing a message as junk often breaks its signature.
const Spam Scope = "spam"

// Of a message's first maxFiles files, those of these sizes have a digest. A smaller one may be a spacer, or hold only a code.
const maxFiles, leastFileBytes, maxFileBytes = 4, 1 << 10, 1 << 20

// SpamKeys returns the key of a message's whole, and the one that replaces it where its sender is familiar.
// Either may be nil.
func SpamKeys(m client.Message) (stranger, familiar []byte) {
	return spamKeys(WholeVersion, m, m.Whole)
}

// OutlineKeys are those that stood for a message's whole before [WholeVersion]. Relays report them only of bare mail,
// but stored listings, clearings and allow entries have them.
func OutlineKeys(m client.Message) (stranger, familiar []byte) {
	return spamKeys(Version, m, m.Outline)
}

// TemplateKeys are shared by copies that differ only in what their links say of the reader.
func TemplateKeys(m client.Message) (stranger, familiar []byte) {
	return spamKeys(WholeVersion, m, m.Template)
}

// SignedKeys are of a message's whole and its template, among all the strangers who sign mail that does not name them.
func SignedKeys(m client.Message) (keys [][]byte) {
	for _, digest := range [][]byte{m.Whole, m.Template} {
		if m.Aligned && !m.Named && len(digest) > 0 {
			keys = append(keys, keyUnder(WholeVersion, Spam+" "+ScopeOf(m), "whole", digest))
		}
	}
	return keys
}

func spamKeys(version string, m client.Message, digest []byte) (stranger, familiar []byte) {
	if len(digest) == 0 {
		return nil, nil
	}
	if m.Aligned {
		familiar = keyUnder(version, Spam+" "+ownScope(domainOf(m.From)), "whole", digest)
	}
	return keyUnder(version, Spam, "whole", digest), familiar
}

// NarrowKey is asked for beside a copy key to say that one message was meant, and not all that have its words.
func NarrowKey(copyKey []byte) []byte { return keyOf(Spam, "narrow", copyKey) }

// SpamKeyOfLinks is of all a message's linked domains together, since wanted mail often has one of those that a spam has.
func SpamKeyOfLinks(t client.Trait) []byte { return keyOf(Spam, t.Kind, slices.Concat(t.Members...)) }

// outlineOf joins a message's words with the traits of its links and files.
func outlineOf(copies [][]byte, traits []client.Trait) []byte {
	if len(copies) == 0 {
		return nil
	}
	digest := sha256.New()
	digest.Write(copies[0])
	for _, t := range traits {
		if t.Kind == client.Link || t.Kind == client.File {
			digest.Write(slices.Concat(t.Members...))
		}
	}
	return digest.Sum(nil)
}

// digestFile adds to the trait of a message's files.
func (b *body) digestFile(p part) {
	if len(b.files) > maxFiles || len(p.contents) > maxFileBytes || strings.HasPrefix(p.kind, "message/") {
		return
	}
	const leastLineBytes = 32 // On average, in the largest file. Base64 has over twice that, and each line costs time.
	if bytes.Count(p.contents, []byte("\n")) > maxFileBytes/leastLineBytes {
		return
	}
	if sum, size := digestLines(p.contents); size >= leastFileBytes {
		b.fileDigests = append(b.fileDigests, binary.BigEndian.Uint64(sum))
	}
}

// Unwrapped returns the message that SpamAssassin seems to have made an attachment of its own report, if there is one.
// Any sender can imitate that.
func Unwrapped(raw []byte) (inner []byte, wraps bool) {
	b := readBody(raw, new(work))
	return b.enclosed, b.wraps
}
