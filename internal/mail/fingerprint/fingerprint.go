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

// Of returns the fingerprint of a message, given with its header. A message
// that is empty or nearly so has none, and must not be counted: many people
// send the same one. Any input is safe, and costs time in proportion to its size.
func Of(raw []byte) (fingerprint []byte, ok bool) {
	t := Read(raw)
	return t.Fingerprint, t.Fingerprint != nil
}

// Text is what a message's words show.
type Text struct {
	// Fingerprint is nil if the message has none.
	Fingerprint []byte
	// HasCode says that it seems to bring a one-time code. Then no hash of it may be shown
	// to other peers: whoever knows the rest of the text could try every code in a second.
	HasCode bool
}

// Read is Of, for a caller that is to report the message.
func Read(raw []byte) Text {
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
func ofMalformed(raw []byte) Text {
	for line := range bytes.Lines(raw) {
		if raw = raw[len(line):]; len(bytes.TrimRight(line, "\r\n")) == 0 {
			break
		}
	}
	d := newDigest(message.Header{})
	_ = d.text(bytes.NewReader(raw), false) // Reading memory does not fail.
	return d.sum()
}

// WithSender returns the name of the same text from one authenticated sender,
// so that nobody can get a newsletter listed by mailing out its text.
func WithSender(fingerprint []byte, sender string) []byte {
	sum := sha256.Sum256([]byte(version + " from " + strings.ToLower(sender) + "\x00" + string(fingerprint)))
	return sum[:Size]
}

// digest sums a message in two ways, since only its end shows which one applies.
type digest struct {
	withTokens, withoutTokens hash.Hash
	// personal says that the tokens in links may be the point of the message.
	personal bool
	// substantial says that there is enough to tell it from other messages.
	substantial bool
	hasCode     bool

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

func (d *digest) sum() Text {
	switch {
	case !d.substantial:
		return Text{}
	case d.personal:
		return Text{d.withTokens.Sum(nil)[:Size], d.hasCode}
	}
	return Text{d.withoutTokens.Sum(nil)[:Size], d.hasCode}
}
