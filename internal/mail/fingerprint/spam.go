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
	if len(m.Whole) == 0 {
		return nil, nil
	}
	if m.Aligned {
		familiar = keyOf(Spam+" "+ownScope(domainOf(m)), "whole", m.Whole)
	}
	return keyOf(Spam, "whole", m.Whole), familiar
}

// SpamKeyOfLinks is of all a message's linked domains together, since wanted mail often has one of those that a spam has.
func SpamKeyOfLinks(t client.Trait) []byte { return keyOf(Spam, t.Kind, slices.Concat(t.Members...)) }

// wholeOf joins a message's words with its links' domains and its files. A phishing clone has only the words of its original.
func wholeOf(copies [][]byte, traits []client.Trait) []byte {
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

// digestFile takes a file as it is encoded, but for its line breaks. That spares decoding it.
func (b *body) digestFile(p part) {
	if len(b.files) > maxFiles || len(p.contents) > maxFileBytes || strings.HasPrefix(p.kind, "message/") {
		return
	}
	const leastLineBytes = 32 // On average, in the largest file. Base64 has over twice that, and each line costs time.
	if bytes.Count(p.contents, []byte("\n")) > maxFileBytes/leastLineBytes {
		return
	}
	digest, size := sha256.New(), 0
	for line := range bytes.Lines(p.contents) {
		written, _ := digest.Write(bytes.TrimSpace(line))
		size += written
	}
	if size >= leastFileBytes {
		b.fileDigests = append(b.fileDigests, binary.BigEndian.Uint64(digest.Sum(nil)))
	}
}

// Unwrapped returns the message that SpamAssassin has made an attachment of its own report, or else raw.
func Unwrapped(raw []byte) []byte {
	if b := readBody(raw, new(work)); b.wraps {
		return b.enclosed
	}
	return raw
}
