// Package fingerprint gives the copies of one mailing one name.
//
// The name depends on a message's words, links and attachments. It does not
// depend on how they were encoded or laid out, nor on the recipient's name and
// address, nor on the tokens that track clicks. Where a difference could be
// what a message is about, such as a number or the link that resets a password,
// it is kept: missing a campaign costs less than merging people's receipts.
//
// Relays count together only if they agree on every rule here, so a change to
// one needs a new version. A sender who sets out to vary each copy succeeds.
package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"strings"

	"github.com/emersion/go-message"
)

// Size is the length of a fingerprint. In hex it fits one DNS label.
const Size = 20

const (
	version = "tallyfold mail 1"

	// minLetterBytes is the least text that tells one message from another. It
	// is above what phones and virus scanners add to an empty one.
	minLetterBytes = 64
	// minAttachmentBytes is the least that makes up for having no text.
	minAttachmentBytes = 1 << 10
)

// Sketch is what a message's keys are made from. The zero value gives none.
type Sketch struct{ marks [][]byte }

// Read sketches a message, given with its header. Any input is safe.
func Read(raw []byte) Sketch {
	in := &source{raw: bytes.NewReader(raw), framingLeft: maxFramingBytes}
	top, err := in.frame(func() (*message.Entity, error) { return message.Read(in) })
	if err != nil {
		return ofMalformed(raw)
	}
	d := newDigest(top.Header)
	if d.entity(in, top, 0) != nil {
		return ofMalformed(raw)
	}
	return d.sum()
}

// ofMalformed takes the whole body as text. To stop where the parser did would
// merge all the messages that begin alike.
func ofMalformed(raw []byte) Sketch {
	for line := range bytes.Lines(raw) {
		if raw = raw[len(line):]; len(bytes.TrimRight(line, "\r\n")) == 0 {
			break
		}
	}
	d := newDigest(message.Header{})
	_ = d.text(bytes.NewReader(raw), false) // Reading memory does not fail.
	return d.sum()
}

// digest sums a message in two ways, since only its end shows which one applies.
type digest struct {
	withTokens, withoutTokens hash.Hash
	// personal says that the tokens in links may be the point of the message.
	personal bool
	// substantial says that there is enough to tell it from other messages.
	substantial bool

	recipientNames map[string]bool
	partsLeft      int
	textBytesLeft  int64
}

func newDigest(h message.Header) *digest {
	automatic := h.Get("Auto-Submitted")
	d := &digest{
		withTokens: sha256.New(), withoutTokens: sha256.New(),
		personal:       automatic != "" && !strings.EqualFold(automatic, "no"),
		recipientNames: recipientNames(h), partsLeft: maxParts, textBytesLeft: maxTextBytes,
	}
	d.write([]byte(version))
	return d
}

func (d *digest) write(b []byte) {
	d.withTokens.Write(b)
	d.withoutTokens.Write(b)
}

func (d *digest) sum() Sketch {
	switch {
	case !d.substantial:
		return Sketch{}
	case d.personal:
		return Sketch{[][]byte{d.withTokens.Sum(nil)}}
	}
	return Sketch{[][]byte{d.withoutTokens.Sum(nil)}}
}
