package counttest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/excerpt"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Mailing is one body, of which a domain signs a copy for each subscriber.
type Mailing struct {
	Item evidence.Item
	// Padding makes its excerpts longer by so many bytes.
	Padding int

	key      ed25519.PrivateKey
	bodyHash [sha256.Size]byte
}

// NewMailing returns a different one for each number.
func NewMailing(n int) Mailing {
	m := Mailing{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), bodyHash: sha256.Sum256(fmt.Append(nil, n))}
	m.Item = Must(evidence.NewItem(evidence.DKIM, excerpt.Fingerprint("news.example", m.public(), m.bodyHash[:])))
	return m
}

func (m Mailing) public() excerpt.Key { return excerpt.Key(m.key.Public().(ed25519.PublicKey)) }

// Excerpt returns that of a subscriber's copy.
func (m Mailing) Excerpt(subscriber int, signedAt time.Time) []byte {
	signed := fmt.Appendf(nil, "from:<editor@news.example>\r\nto:<%d@relay.example>\r\n"+
		"dkim-signature:v=1; a=ed25519-sha256; c=relaxed/relaxed; d=news.example; s=a; t=%d; bh=%s; h=from:to%s; b=",
		subscriber, signedAt.Unix(), base64.StdEncoding.EncodeToString(m.bodyHash[:]), strings.Repeat(":x", m.Padding/2))
	hash := sha256.Sum256(signed)
	cut, _, err := excerpt.Cut(m.public(), ed25519.Sign(m.key, hash[:]), signed)
	return Must(cut, err)
}

// Copy returns a holder's true report of a subscriber's copy, signed and seen at the start of an epoch.
func (w *World) Copy(m Mailing, subscriber int, epoch uint64, holder roster.ID) evidence.Report {
	at := w.Genesis.StartOf(epoch)
	signed := evidence.NewDKIM(w.Net, w.Keys[holder], m.Item.Fingerprint(), m.Excerpt(subscriber, at), holder, at)
	return evidence.Report{Item: m.Item, Holder: holder, Evidence: signed}
}
