// Package mailing stands in for the domains that sign mail, on a dkim network.
//
// A mailing's name decides all of it, so whoever plays a trace and whoever lies
// in it agree on the item. The keys are no secret: liars are trusted to sign only their own.
package mailing

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/excerpt"
)

const (
	// UsualPadding makes an excerpt as long as OpenDKIM's with 2,048 bits. Checking it costs about as much, too.
	UsualPadding = 440
	// usualEnding is how much of that padding is the same at the end of every copy. A proof then leaves out as much as it does of
	// OpenDKIM's: a key of 258 bytes, and some 110 of body hash and names of fields. The liars' copies have nothing of that in common.
	usualEnding = 330
	// MostPadding makes it as long as one with this kind of key can be.
	MostPadding = 870

	// resignEvery is well within the time for which a signature counts.
	resignEvery = 30 * time.Minute
)

type signer struct {
	domain string
	key    ed25519.PrivateKey
}

func (s signer) public() excerpt.Key { return excerpt.Key(s.key[ed25519.SeedSize:]) }

func newSigner(domain string) func() signer {
	return sync.OnceValue(func() signer {
		seed := sha256.Sum256([]byte(domain))
		return signer{domain, ed25519.NewKeyFromSeed(seed[:])}
	})
}

var sender, liars = newSigner("news.example"), newSigner("liar.example")

// Mailing is one body, of which a domain signs a copy for each subscriber.
type Mailing struct {
	Item evidence.Item
	// Padding makes its excerpts longer by so many bytes.
	Padding int

	signer
	ending   int
	bodyHash [sha256.Size]byte
}

// New returns the mailing that a trace names, which an outsider signs.
func New(name []byte) Mailing { return sender().mailing(name, UsualPadding, usualEnding) }

// MadeUp returns one that the liars sign.
func MadeUp(name []byte) Mailing { return liars().mailing(name, MostPadding, 0) }

func (s signer) mailing(name []byte, padding, ending int) Mailing {
	m := Mailing{Padding: padding, signer: s, ending: ending, bodyHash: sha256.Sum256(name)}
	m.Item = evidence.Item(append([]byte{byte(evidence.DKIM)}, excerpt.Fingerprint(s.domain, s.public(), m.bodyHash[:])...))
	return m
}

// Excerpt returns that of a subscriber's copy.
func (m Mailing) Excerpt(subscriber int, signedAt time.Time) []byte {
	signed := fmt.Appendf(nil, "from:<editor@%s>\r\nto:<%010d@relay.example>\r\n"+
		"dkim-signature:v=1; a=ed25519-sha256; c=relaxed/relaxed; d=%[1]s; s=a; t=%[3]d; bh=%s; h=from:to%s; b=",
		m.domain, subscriber, signedAt.Unix(), base64.StdEncoding.EncodeToString(m.bodyHash[:]), m.padding(subscriber))
	hash := sha256.Sum256(signed)
	cut, _, err := excerpt.Cut(m.public(), ed25519.Sign(m.key, hash[:]), signed)
	if err != nil {
		panic(err) // The tags are ours.
	}
	return cut
}

// padding returns names of fields, of which the last before the ending is the subscriber's own.
func (m Mailing) padding(subscriber int) string {
	own := fmt.Sprintf(":%011d", subscriber)
	if m.Padding < len(own)+m.ending {
		return strings.Repeat(":x", m.Padding/2)
	}
	return strings.Repeat(":x", (m.Padding-len(own)-m.ending)/2) + own + strings.Repeat(":x", m.ending/2)
}

// Delivered returns the excerpt that a peer is shown now, on a network that began
// at start. A second try brings the same copy, as a mail queue's does.
func (m Mailing) Delivered(peer int, start, now time.Time) []byte {
	return m.Excerpt(peer, start.Add(now.Sub(start).Truncate(resignEvery)))
}
